"""An entity's `fetch` through a module-level client fails while an unrelated entity has an interactive transaction.

Trigger: a keyed call of a room creates a module-level API client lazily, and then waits for another call, as a long poll or a lock's waiter does.
  A libSQL client begins a transaction on that room. Another entity of the isolate fetches through the cached client.
Got: `fetch` throws "the request was not sent, because the key of the call that has queued it cannot be stored".
Cause: `try_store_key` in crates/runtime/src/queued_jobs.rs calls `record_queued_work`, which does nothing beside `exclusive_work`, so
  `WaitingCall::run_after_key` fails the request instead of waiting for the transaction.
Control: the same long polls without the transactions.
"""

# run: serial

import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Verdict, read_response, require_condition, retry_request, run_case, start_cluster

ROOM_COUNT = 64  # Twice the largest target size of the pool, so that each isolate has a room.
SOURCE = """
let client;
const getClient = () => (client ??= { getText: async (url) => (await fetch(url)).text() });
export class Room extends Entity {
  static migrations = ["CREATE TABLE notes (text)"];
  #resolvers = [];
  addNote() { this.ctx.storage.sql.exec("INSERT INTO notes VALUES ('a')"); }
  async waitForChange() { getClient(); await new Promise((resolve) => this.#resolvers.push(resolve)); }
  publishChange() { this.#resolvers.splice(0).forEach((resolve) => resolve()); }
}
export class Shop extends Entity {
  async getPrice(url) { return url ? await getClient().getText(url) : await scheduler.wait(1); }
}
"""


class PriceHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"42")

    def log_message(self, *_: object) -> None:
        pass


def count_prices(url: str, has_transactions: bool) -> Counter[str]:
    with start_cluster(SOURCE) as cluster:
        rooms, polls = [f"Room/site:site-1:{index}" for index in range(ROOM_COUNT)], []
        retry_request(lambda: cluster.call_method("Shop/site:site-1:first", "getPrice", "")).require_success()
        for room in rooms:
            retry_request(lambda: cluster.call_method(room, "addNote")).require_success()
        for room in rooms:
            polls.append(cluster.start_call(room, "waitForChange", headers={"Idempotency-Key": "poll"}, timeout_s=60))
            time.sleep(0.02)
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in ("BEGIN IMMEDIATE", "SELECT count(*) FROM notes")]
        paths = [f"/v1/entities/{room}/v2/pipeline" for room in rooms * has_transactions]
        for transaction in [cluster.start_request("POST", path, {"requests": requests}) for path in paths]:
            read_response(transaction).require_success()
        calls = [cluster.start_call(f"Shop/site:site-1:{index}", "getPrice", url) for index in range(4)]
        prices = Counter(read_response(call).get_result_or_error() for call in calls)
        for room, poll in zip(rooms, polls):
            cluster.call_method(room, "publishChange").require_success()
            read_response(poll).require_success()
        return prices


def check_case() -> Verdict:
    server = ThreadingHTTPServer(("127.0.0.1", 0), PriceHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}/"
    control = count_prices(url, has_transactions=False)
    require_condition(set(control) == {"42"}, f"{control=}")
    prices = count_prices(url, has_transactions=True)
    return Verdict(set(prices) == {"42"}, f"the shops got {dict(prices)}; control: {dict(control)}")


run_case(check_case)
