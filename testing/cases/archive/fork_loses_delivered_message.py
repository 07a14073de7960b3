"""In a fork, a committed message should either have run or still wait in its sender.

Input: a message is delivered. The sender's host then archives its log, as it may while a backup runs, and the
receiver's host does not. The backup uses `--archived-only`, which takes the place of that race.
Expected: the fork's receiver has the value, or its sender has the message.
Got: neither.
Cause: each log is copied at its own instant, so the copy has the sender's receipt without the receiver's run.
"""

import contextlib
import sqlite3

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, run_case, start_cluster, wait_until

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  sendValue(name, value) { this.ctx.send(this.env.Ledger.getByName(name), "appendValue", [value]); }
}
"""
SENDER, RECEIVER = "site:site-1:sender", "site:site-2:receiver"
SETTINGS = ["object_store.prefix=source", "cluster.group_partitions_per_host=1", "log.segment_interval_ms=100000"]


def run_bucket_command(cluster: Cluster, *arguments: str) -> str:
    exit_code, output = cluster.run_command(*arguments, reads_bucket=True)
    require_condition(exit_code == 0, f"{arguments} exited with {exit_code}: {output}")
    return output


def count_archived_messages(cluster: Cluster) -> int:
    run_bucket_command(cluster, "archive", "export", "Ledger", SENDER, "sender.sqlite")
    with contextlib.closing(sqlite3.connect(cluster.directory / "sender.sqlite")) as database:
        return int(database.execute("SELECT count(*) FROM _pindb_outbox").fetchone()[0])


def check_case() -> Verdict:
    with start_cluster(SOURCE, node_count=5, options=[f"--set={setting}" for setting in SETTINGS]) as cluster:
        cluster.environment["PINDB_OBJECT_STORE__PREFIX"] = "source"
        cluster.call_method(f"Ledger/{SENDER}", "sendValue", RECEIVER, "value").require_success()
        wait_until(lambda: cluster.run_command("message", "list", "Ledger", SENDER, "--json") == (0, ""), "the receipt")
        values = cluster.query_column(f"Ledger/{RECEIVER}", SELECT_ENTRIES)
        require_condition(values == ["value"], f"the receiver has {values}")
        cluster.move_entity(f"Ledger/{SENDER}", "node-3")
        run_bucket_command(cluster, "cluster", "backup", "--bucket=pindb", "--prefix=copy", "--archived-only")
        require_condition(RECEIVER not in run_bucket_command(cluster, "archive", "list"), "the run was archived")
        run_bucket_command(cluster, "cluster", "fork", "--bucket=pindb", "--prefix=copy")
        cluster.environment["PINDB_OBJECT_STORE__PREFIX"] = "copy"
        has_run = RECEIVER in run_bucket_command(cluster, "archive", "list")
        queued_count = count_archived_messages(cluster)
        return Verdict(has_run or queued_count > 0, f"in the fork, has_run={has_run} and queued_count={queued_count}")


if __name__ == "__main__":
    run_case(check_case)
