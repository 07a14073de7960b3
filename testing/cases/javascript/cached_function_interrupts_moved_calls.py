"""A planned move fails no call (PL1), and a keyed call that has committed and sent nothing gets a new attempt (runtime.md).

Input: two keyed bookings wait for a sale to open. One is the first in its isolate to use a lazily cached formatter, which only
computes. Other entities then format prices, and the bookings' entity is moved. In the control, top-level code creates the formatter.
Expected: both bookings succeed on the new owner.
Got: both get 422 call_interrupted, as do their retries, also the one that has never used the formatter. Nothing is booked.
Cause: any run of a foreign function counts as an effect, and report_foreign_effect stores the keys of all unanswered calls.
"""

import time
from http.client import HTTPConnection

from harness import SELECT_ENTRIES, Verdict, read_response, require_condition, retry_request, run_case, start_cluster

SOURCE = """
const createFormatter = (currency) => (amount) => currency + amount;
let formatter;
const formatPrice = (amount) => (formatter ??= createFormatter("$"))(amount);
export class Show extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  async bookSeat(formatsPrice) {
    const price = formatsPrice ? formatPrice(1) : "free";
    while (!this.ctx.storage.sql.exec("SELECT 1 FROM entries WHERE value = 'open'").toArray().length) await scheduler.wait(500);
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", price);
  }
  async getPrice() { const price = formatPrice(2); await scheduler.wait(1500); return price; }
}
"""


def book_during_move(top_level_code: str) -> Verdict:
    with start_cluster(SOURCE + top_level_code) as cluster:

        def move_entity(node_id: str) -> None:
            exit_code, output = cluster.run_command("entity", "move", "Show", "a", "--node", node_id)
            require_condition(exit_code == 0, output)

        def start_bookings() -> list[HTTPConnection]:
            return [
                cluster.start_call("Show/a", "bookSeat", flag, headers={"Idempotency-Key": f"key-{flag}"}, timeout_s=25)
                for flag in (True, False)
            ]

        cluster.execute_sql("Show/a", "INSERT INTO entries VALUES (0)").require_success()
        move_entity("node-2")
        bookings = start_bookings()
        time.sleep(1)
        for connection in [cluster.start_call(f"Show/site:site-2:{index}", "getPrice") for index in range(200)]:
            read_response(connection).require_success()
        move_entity("node-3")
        retry_request(lambda: cluster.execute_sql("Show/a", "INSERT INTO entries VALUES ('open')")).require_success()
        responses = [read_response(connection) for connection in bookings]
        retries = [read_response(connection) for connection in start_bookings()]
        rows = cluster.query_column("Show/a", SELECT_ENTRIES)
        return Verdict(all(retry.status == 200 for retry in retries), f"{responses=}, {retries=}, {rows=}")


def check_case() -> Verdict:
    control = book_during_move("formatPrice(0);")
    require_condition(control.is_correct, f"the control failed: {control.observation}")
    return book_during_move("")


if __name__ == "__main__":
    run_case(check_case)
