"""During a rolling upgrade, earlier deployments keep running, and new ones run on every node."""

import argparse
from pathlib import Path

from cluster import CheckError, Cluster, print_progress, require_condition, start_cluster, wait_until
from rolling_upgrade import CURRENT_VERSION

SOURCE = """
import { Entity } from "pindb:runtime";

const double = () => (value) => 2 * value;

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value); CREATE TABLE timers (value, due_time_ms)"];
  static durableMethods = ["run"];
  FIELD;
  run() { return RECEIVER.step("read", () => this.value); }
}

export class Seat extends Entity {
  #sql = this.ctx.storage.sql;
}
"""
GET_CALL_SOURCE = SOURCE.replace("FIELD", "value = 3").replace("RECEIVER", "this.ctx.getCall()")
PLAIN_STEP_SOURCE = SOURCE.replace("FIELD", "value = 1").replace("RECEIVER", "this.ctx")
DECORATOR_SOURCE = SOURCE.replace("FIELD", "@double value = 1").replace("RECEIVER", "({ step: (_, run) => run() })")
# Nodes of both releases have these methods, however the code names its `ctx`.
LOCAL_CONTEXT_SOURCE = SOURCE.replace(
    "FIELD", "value = 4; receive() { this.ctx.storage.sql.exec('INSERT INTO entries VALUES (1)'); }"
).replace(
    'return RECEIVER.step("read", () => this.value);',
    'const { ctx, env } = this; ctx.send(env.Ledger.getByName("b"), "receive", []); erase(ctx); return this.value;',
) + "function erase(ctx) { ctx.eraseResults(); }"
# The result is 6 if two calls have the same `ctx` at once, and 5 if each has its own instance.
ESCAPE_SOURCE = """
import { Entity } from "pindb:runtime";

const running = new Set();
const enter = (state) => { const result = running.has(state) ? 6 : 5; running.add(state); return result; };
const leave = (state) => running.delete(state);

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value); CREATE TABLE timers (value, due_time_ms)"];
  probe() { return enter(this.ctx); }
  async run() {
    enter(this.ctx);
    await scheduler.wait(1);
    try { return await this.env.Ledger.getByName(this.ctx.id.name).probe(); } finally { leave(this.ctx); }
  }
}

export class Seat extends Entity {}
"""


def deploy_source(cluster: Cluster, binary: Path, source: str, *options: str) -> str:
    """Return the command's output, also if it fails. The first node handles the request."""
    (cluster.directory / "source").mkdir(exist_ok=True)
    (cluster.directory / "source/pindb.toml").write_text('main = "index.js"')
    (cluster.directory / "source/index.js").write_text(source)
    try:
        return cluster.run_command(binary, "deploy", "source", *options)
    except CheckError as error:
        return str(error)


def check_deploy(cluster: Cluster, binary: Path, source: str, expected_output: str, expected_result: int) -> str:
    output = deploy_source(cluster, binary, source)
    require_condition(expected_output in output, f"expected {expected_output!r}, got {output}")
    check_results(cluster, expected_result)
    return output


def check_results(cluster: Cluster, expected_result: int) -> None:
    for index in range(50):
        response = cluster.send_with_retries("POST", f"/v1/entities/Ledger/{index}/call/run", []).require_success()
        require_condition(response["result"] == expected_result, f"expected {expected_result}, got {response}")


def check_deployments(cluster: Cluster, previous: Path, current: Path) -> None:
    check_deploy(cluster, previous, GET_CALL_SOURCE, "is live", 3)
    check_deploy(cluster, current, DECORATOR_SOURCE, "is live", 2)
    cluster.restart_node(cluster.nodes[0], current)
    check_results(cluster, 2)
    check_deploy(cluster, previous, GET_CALL_SOURCE, "is live", 3)
    check_deploy(cluster, current, LOCAL_CONTEXT_SOURCE, "is live", 4)
    query = {"statements": [{"sql": "SELECT count(*) FROM entries"}]}

    def count_messages() -> int:
        response = cluster.send_with_retries("POST", "/v1/entities/Ledger/b/query", query).require_success()
        return int(response["results"][0]["rows"][0][0])

    wait_until(lambda: count_messages() >= 50, "the messages of senders on both releases")
    require_condition(count_messages() == 50, f"expected 50 messages, got {count_messages()}")
    check_deploy(cluster, current, PLAIN_STEP_SOURCE, "Ledger uses ctx.step", 4)
    cluster.run_command(current, "rollback")
    check_results(cluster, 3)
    check_deploy(cluster, current, DECORATOR_SOURCE, "is live", 2)
    cluster.run_command(current, "deploy", "source", "--dry-run")
    output = deploy_source(cluster, current, DECORATOR_SOURCE + "// Changed.", "--percent=50")
    require_condition("is live on 50%" in output, f"expected a partial deployment, got {output}")
    check_results(cluster, 2)
    cluster.run_command(current, "deployments", "promote")
    check_deploy(cluster, current, ESCAPE_SOURCE, "is live", 5)
    for node in cluster.nodes[1:]:
        cluster.restart_node(node, current)
    wait_until(lambda: cluster.read_protocol_versions() == {CURRENT_VERSION}, "the new protocol version")
    check_results(cluster, 5)
    check_deploy(cluster, previous, ESCAPE_SOURCE, "because it passes ctx to", 6)
    output = check_deploy(cluster, current, DECORATOR_SOURCE, "The calls of Ledger share an instance", 2)
    require_condition("of Seat" not in output, f"expected Seat to be stateless, got {output}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_binary", type=Path)
    parser.add_argument("current_binary", type=Path)
    arguments = parser.parse_args()
    previous, current = arguments.previous_binary.resolve(), arguments.current_binary.resolve()
    with start_cluster(previous, store_binary=current, settings=[]) as cluster:
        check_deployments(cluster, previous, current)
    print_progress("the deployments have passed")


if __name__ == "__main__":
    main()
