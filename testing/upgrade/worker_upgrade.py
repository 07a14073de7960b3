#!/usr/bin/env python3
"""The Worker on an upgraded node must forward a GET request that has a body to an entity on the previous release."""

import argparse
from pathlib import Path

from cluster import Cluster, print_progress, require_condition, retry_request, start_cluster

WORKER_SOURCE = """
export class Room extends Entity { fetch() { return new Response("found"); } }
export default { fetch: (request, env) => env.Room.getByName("site:site-1:room").fetch(request) };
"""


def check_forwarded_get(cluster: Cluster, previous: Path, current: Path) -> None:
    application = cluster.directory / "application"
    with open(application / "index.js", "a") as module:
        module.write(WORKER_SOURCE)
    cluster.run_command(previous, "deploy", application)
    public_port = cluster.reserve_port()
    cluster.settings = [f"http.public_listen=127.0.0.1:{public_port}"]
    cluster.restart_node(cluster.nodes[1], current)
    response = retry_request(lambda: cluster.send_request(public_port, "GET", "/", b"{}"), "the GET request")
    require_condition(response.body == b"found", f"expected the entity's response, got {response}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_binary", type=Path)
    parser.add_argument("current_binary", type=Path)
    arguments = parser.parse_args()
    previous, current = arguments.previous_binary.resolve(), arguments.current_binary.resolve()
    with start_cluster(previous, store_binary=current, settings=[]) as cluster:
        check_forwarded_get(cluster, previous, current)
    print_progress("the previous release has answered the forwarded request")


if __name__ == "__main__":
    main()
