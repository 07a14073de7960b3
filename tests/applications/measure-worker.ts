// Measures what the Worker adds to a hold, what a flood of public requests costs a hold, and streams' throughput.
// Run it with `node --import tsx tests/applications/measure-worker.ts`. PINDB_BINARY selects the program.

import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, type IncomingMessage, request } from "node:http";
import { connect } from "node:http2";
import { text as readText } from "node:stream/consumers";

import { Cluster, stopProcess } from "./cluster.ts";

const HOLD_COUNT = 2000;
const ROUND_COUNT = 3;
const FLOOD_CONNECTION_COUNT = 16;
const FLOOD_STREAM_COUNT = 100;

const agent = new Agent({ keepAlive: true });
let seatCount = 0;

function flood(url: URL): void {
  for (let index = 0; index < FLOOD_CONNECTION_COUNT; index++) {
    const session = connect(url.origin);
    const sendRequest = (): void =>
      void session
        .request({ ":path": url.pathname + url.search })
        .resume()
        .on("close", sendRequest);
    for (let stream = 0; stream < FLOOD_STREAM_COUNT; stream++) sendRequest();
  }
}

function readCpuMs(pid: number): number {
  const [userTicks, systemTicks] = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13).map(Number);
  return (userTicks + systemTicks) * 10;
}

/** Each of `clientCount` clients holds seats one after another. */
async function measureHolds(
  label: string,
  url: string,
  token: string,
  pid: number,
  clientCount: number,
): Promise<void> {
  const [durations, startCpuMs] = [[] as number[], readCpuMs(pid)];
  const holdSeats = async (): Promise<void> => {
    while (durations.length < HOLD_COUNT) {
      const seat = ++seatCount;
      const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": `key-${seat}` };
      const startTime = performance.now();
      const call = request(url, { method: "POST", agent, headers }).end(
        JSON.stringify([seat, `${seat}`, "Ada"]),
      );
      const text = await readText(((await once(call, "response")) as [IncomingMessage])[0]);
      durations.push(performance.now() - startTime);
      assert.match(text, /"held":true/);
    }
  };
  await Promise.all(Array.from({ length: clientCount }, holdSeats));
  durations.sort((left, right) => left - right);
  const [median, tail] = [0.5, 0.99].map((share) => durations[Math.floor(share * HOLD_COUNT)].toFixed(2));
  const cpuMs = ((readCpuMs(pid) - startCpuMs) / HOLD_COUNT).toFixed(2);
  console.log(`${label}: p50 ${median} ms, p99 ${tail} ms, the owner's CPU time ${cpuMs} ms for each hold`);
}

async function measureStream(
  label: string,
  url: string,
  chunkCount: number,
  chunkBytes: number,
): Promise<void> {
  const startTime = performance.now();
  const call = request(`${url}/stream?chunks=${chunkCount}&bytes=${chunkBytes}`, { agent }).end();
  let byteCount = 0;
  for await (const chunk of ((await once(call, "response")) as [IncomingMessage])[0])
    byteCount += (chunk as Buffer).length;
  assert.equal(byteCount, chunkCount * chunkBytes);
  const durationMs = performance.now() - startTime;
  const rate = (byteCount / 1000 / durationMs).toFixed(1);
  console.log(
    `${label}, ${chunkCount} chunks of ${chunkBytes} bytes: ${durationMs.toFixed(1)} ms, ${rate} MB/s`,
  );
}

async function measureAll(cluster: Cluster): Promise<void> {
  await cluster.callMethod("Flight/a", "addSeats", 6 * ROUND_COUNT * HOLD_COUNT);
  const { owner } = await cluster.locateEntity("Flight/a");
  const apiUrl = `${owner.url}/v1/entities/Flight/a/call/holdSeat`;
  const measure = (label: string, url: string, clientCount = 1): Promise<void> =>
    measureHolds(`${label}, ${clientCount} at once`, url, cluster.getToken(), owner.pid, clientCount);
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const clientCount of [1, 32]) {
      await measure("API", apiUrl, clientCount);
      await measure("Hono", `${owner.public_url}/flights/a/holds`, clientCount);
    }
  }
  const source = (await cluster.locateEntity("Source/a")).owner;
  const other = cluster.listLiveNodes().find((node) => node !== source) ?? assert.fail();
  for (const [chunkCount, chunkBytes] of [
    [1, 100],
    [1, 100],
    [20_000, 100],
    [4000, 65_536],
  ]) {
    await measureStream("owner", source.public_url, chunkCount, chunkBytes);
    await measureStream("other node", other.public_url, chunkCount, chunkBytes);
  }
  for (const iterationCount of [0, 100_000]) {
    const floodUrl = `${owner.public_url}/busy?iterations=${iterationCount}`;
    const child = fork(import.meta.filename, [floodUrl]);
    await once(child, "message");
    await measure(`API during a flood of ${iterationCount} iterations`, apiUrl);
    await stopProcess(child, "SIGKILL");
  }
}

if (process.send === undefined) {
  const options = ["--set=node.io_threads=3", "--set=host.worker_threads=2"];
  const cluster = await Cluster.start("tests/applications/programs/worker-benchmark", ...options);
  await measureAll(cluster).finally(() => cluster.stop());
  agent.destroy();
} else {
  flood(new URL(process.argv[2]));
  process.send("started");
}
