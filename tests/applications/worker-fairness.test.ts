// The limit on the Worker's long turns applies to each client address.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type ClientRequest, get, type IncomingMessage } from "node:http";
import { join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { after, test } from "node:test";

import { BINARY_PATH, Cluster, waitUntil } from "./cluster.ts";

/** One turn runs on the only worker, and 16 are suspended. */
const MAX_LONG_TURN_COUNT = 17;

const cluster = await Cluster.startProgram(BINARY_PATH, [
  join(import.meta.dirname, "programs/public-fairness"),
  "--nodes=4",
  "--port=0",
  "--set=host.worker_threads=1",
  // No loop ends during the test.
  "--set=host.max_turn_cpu_ms=600000",
]);
after(() => cluster.stop());

function sendRequest(localAddress: string, path: string): ClientRequest {
  return get(cluster.listLiveNodes()[0].public_url + path, { localAddress, agent: false });
}

test(
  "an address at its limit of long turns does not block the requests of another",
  { timeout: 240_000 },
  async () => {
    for (let index = 0; index < 100; index++) sendRequest("127.0.0.1", "/loop").on("error", () => undefined);
    const countLoops = (): number => cluster.readLogs().split("the loop starts").length - 1;
    await waitUntil("the first address is at its limit", () => countLoops() >= MAX_LONG_TURN_COUNT);
    for (let index = 0; index < 20; index++) {
      const [response] = (await once(sendRequest("127.0.0.2", `/${index}`), "response")) as [IncomingMessage];
      assert.deepEqual([response.statusCode, await readText(response)], [200, `/${index}`]);
    }
    assert.ok(countLoops() < 100, "the limit does not apply to the first address");
  },
);
