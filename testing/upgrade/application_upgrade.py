"""During a rolling upgrade, earlier deployments keep running, and new ones run on every node or are refused."""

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
PLAIN_STEP_SOURCE = SOURCE.replace("FIELD", "value = 1").replace("RECEIVER", "this.ctx")
UNUSED_FEATURE_SOURCE = PLAIN_STEP_SOURCE + "const createBlob = () => new Blob();"
GET_CALL_SOURCE = SOURCE.replace("FIELD", "value = 3").replace("RECEIVER", "this.ctx.getCall()")
DECORATOR_SOURCE = SOURCE.replace("FIELD", "@double value = 1").replace("RECEIVER", "({ step: (_, run) => run() })")
MIGRATION_OBJECT_SOURCE = DECORATOR_SOURCE + 'Ledger.migrations.push({ sql: "SELECT 1", compatible: true });'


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
    check_deploy(cluster, previous, UNUSED_FEATURE_SOURCE, "is live", 1)
    check_deploy(cluster, previous, PLAIN_STEP_SOURCE, "is live", 1)
    check_deploy(cluster, current, GET_CALL_SOURCE, "uses getCall (index.js:10:18), which this node lacks", 1)
    cluster.restart_node(cluster.nodes[0], current)
    check_deploy(cluster, previous, UNUSED_FEATURE_SOURCE, "is live", 1)
    check_deploy(cluster, previous, PLAIN_STEP_SOURCE, "is live", 1)
    check_deploy(cluster, current, GET_CALL_SOURCE, "uses getCall (index.js:10:18), which the cluster's oldest", 1)
    check_deploy(cluster, current, DECORATOR_SOURCE, "is live", 2)
    check_deploy(cluster, current, MIGRATION_OBJECT_SOURCE, "uses an object as Ledger.migrations[1]", 2)
    for option in ("--dry-run", "--percent=10"):
        output = deploy_source(cluster, current, DECORATOR_SOURCE, option)
        require_condition("upgraded" in output, f"expected {option} to be refused, got {output}")
    cluster.run_command(current, "rollback")
    for node in cluster.nodes[1:]:
        cluster.restart_node(node, current)
    wait_until(lambda: cluster.read_protocol_versions() == {CURRENT_VERSION}, "the new protocol version")
    check_results(cluster, 1)
    output = check_deploy(cluster, current, PLAIN_STEP_SOURCE, "The calls of Ledger share an instance", 1)
    require_condition("of Seat" not in output, f"expected Seat to be stateless, got {output}")
    check_deploy(cluster, current, PLAIN_STEP_SOURCE + "// Changed.", "Ledger uses ctx.step", 1)
    check_deploy(cluster, current, GET_CALL_SOURCE, "is live", 3)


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
