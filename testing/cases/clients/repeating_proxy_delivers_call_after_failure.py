"""A call whose proxy still has a copy in transit must not get `not_applied`.

Input: the requests that a node gets from a proxy that repeats a delayed keyed call. The repetition arrives first, and
throws because the seat is taken. The seat is released, and then the delayed request arrives.
Expected: the repetition's outcome is `unknown`, or the seat stays free.
Got: `not_applied`, and the call holds the seat.
Cause: a node cannot tell a delayed request from a retry after `not_applied`, which must run.
"""

from harness import SELECT_ENTRIES, Verdict, run_case, start_cluster

SOURCE = """
export class Seat extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  holdSeat(passenger) {
    if (this.ctx.storage.sql.exec("SELECT 1 FROM entries").toArray().length) throw new Error("the seat is taken");
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", passenger);
  }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        cluster.call_method("Seat/a", "holdSeat", "first").require_success()
        response = cluster.call_method("Seat/a", "holdSeat", "second", headers={"Idempotency-Key": "a"})
        cluster.execute_sql("Seat/a", "DELETE FROM entries").require_success()
        cluster.call_method("Seat/a", "holdSeat", "second", headers={"Idempotency-Key": "a"})
        passengers = cluster.query_column("Seat/a", SELECT_ENTRIES)
    return Verdict(response.matches_effect(bool(passengers)), f"the repetition got {response}, and {passengers=}")


if __name__ == "__main__":
    run_case(check_case)
