"""A complete chunked upload must stay readable after the Worker's response, also with an undeclared trailer.

Trigger: HTTP/1.1 keep-alive. The request ends with a trailer field, and has no `Trailer` header. The Worker answers 202 and
reads the body in `ctx.waitUntil`. The read never ends.
Cause: hyper keeps the body's sender after the trailers if the response is complete and the connection is kept alive.
Control: the same upload without the trailer, and with it if the Worker reads it before it responds.
"""

# run: serial

import socket
from urllib.parse import urlsplit

from harness import Verdict, poll_until, require_condition, run_case, start_cluster

BYTE_COUNT = 100_000
SOURCE = """
export class Store extends Entity {
  static migrations = ["CREATE TABLE results (value)"];
  recordResult(value) { this.ctx.storage.sql.exec("INSERT INTO results VALUES (?)", value); }
}
export default {
  async fetch(request, env, ctx) {
    const name = new URL(request.url).pathname.slice(1);
    const upload = scheduler.wait(300).then(() => request.arrayBuffer()).then((body) => body.byteLength, String)
      .then((result) => env.Store.getByName(name).recordResult(result));
    if (name === "awaited") await upload;
    else ctx.waitUntil(upload);
    return new Response("accepted", { status: 202 });
  },
};
"""


def send_upload(cluster, name, trailer):
    """Return what the Worker has recorded within 40 s."""
    url = urlsplit(cluster.nodes["node-1"]["public_url"])
    with socket.create_connection((url.hostname, url.port), timeout=10) as client:
        head = f"POST /{name} HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
        client.sendall(f"{head}{BYTE_COUNT:x}\r\n{'a' * BYTE_COUNT}\r\n0\r\n{trailer}\r\n".encode())
        require_condition(b" 202 " in client.recv(1000), "expected status 202")
        read_results = lambda: cluster.query_column(f"Store/{name}", "SELECT value FROM results")
        poll_until(read_results, 40)
        return read_results()


def check_case():
    with start_cluster(SOURCE) as cluster:
        controls = [send_upload(cluster, "plain", ""), send_upload(cluster, "awaited", "X-Checksum: 1\r\n")]
        require_condition(controls == [[BYTE_COUNT]] * 2, f"the controls recorded {controls}")
        results = send_upload(cluster, "trailer", "X-Checksum: 1\r\n")
    return Verdict(results == [BYTE_COUNT], f"after 202, expected [{BYTE_COUNT}], and the Worker recorded {results}")


run_case(check_case)
