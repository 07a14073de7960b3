"""After one burst of redirected fetches, no fetch of the node reuses a connection for three minutes, even to a server in constant use.

Trigger: plain use. An entity fetches 200 URLs at a time, each of which redirects to another server, as a link checker or a feed reader does.
Got: each later request to the application's main API opens a connection (and a TLS session), although an idle one exists.
Cause: `PoolQuota::reserve_connection` in crates/javascript/src/host/fetch/pool_quota.rs has no bound, so concurrent redirects take
  `connection_count` past `max_count + max_count_per_server`. `try_reserve_connection` then also refuses a server whose reservation it
  would only take over, which adds nothing to the count, until `RESERVATION_LIFETIME` has passed.
Control: a burst of the same size without redirects.
"""

# run: serial

import json
import subprocess

from harness import Verdict, require_condition, run_case, start_cluster

SERVER_SOURCE = """
const ports = [];
for (let index = 0; index < 601; index++) {
  const server = (await import("node:http")).createServer((request, response) => {
    if (request.url !== "/") response.writeHead(302, { location: `http://127.0.0.1:${request.url.slice(1)}/` });
    setTimeout(() => response.end(String(request.socket.remotePort)), index ? 100 : 0);
  });
  server.keepAliveTimeout = 600_000;
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  ports.push(server.address().port);
}
console.log(JSON.stringify(ports));
"""
SOURCE = """
const fetchText = async (path) => (await fetch(`http://127.0.0.1:${path}`)).text();
export class Crawler extends Entity {
  async countConnections(port) {
    const clientPorts = new Set();
    for (let index = 0; index < 100; index++) clientPorts.add(await fetchText(port));
    return clientPorts.size;
  }
  async fetchAll(paths) {
    for (let offset = 0; offset < paths.length; offset += 200) await Promise.all(paths.slice(offset, offset + 200).map(fetchText));
  }
}
"""


def count_connections_after_burst(has_redirects: bool) -> int:
    with start_cluster(SOURCE) as cluster:
        process = cluster.start_process(["/usr/bin/node", "--input-type=module", "-e", SERVER_SOURCE], "server.log", stdout=subprocess.PIPE)
        api_port, *ports = json.loads(process.stdout.readline())
        paths = [f"{first}/{second}" for first, second in zip(ports[::2], ports[1::2])] if has_redirects else ports
        cluster.call_method("Crawler/a", "countConnections", api_port).require_success()
        cluster.call_method("Crawler/a", "fetchAll", paths).require_success()
        return cluster.call_method("Crawler/a", "countConnections", api_port).require_success().result


def check_case() -> Verdict:
    control_count = count_connections_after_burst(False)
    require_condition(control_count < 10, f"control: 100 fetches used {control_count} connections")
    connection_count = count_connections_after_burst(True)
    return Verdict(connection_count < 10, f"100 sequential fetches used {connection_count} connections; control: {control_count}")


run_case(check_case)
