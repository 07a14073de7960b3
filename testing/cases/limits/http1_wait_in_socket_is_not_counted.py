"""A call whose timeout passes while it waits in its HTTP/1.1 socket must not run.

Input: two pipelined calls. The first takes 3 s, and the second has a timeout of 1 s. In the control, it has one of 20 s.
Expected: the second call gets 429 or 504.
Got: it gets 200.
Cause: the timeout starts when the request is read. Only an HTTP/2 connection has a measure of its lag.
"""

import re
import socket
from urllib.parse import urlsplit

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = "export class Clock extends Entity { async sleep(delayMs) { await scheduler.wait(delayMs); } }"


def get_second_status(cluster: Cluster, timeout_ms: int) -> int:
    def encode_call(delay_ms: int, timeout_ms: int, connection_option: str) -> bytes:
        body = f"[{delay_ms}]"
        return (
            f"POST /v1/entities/Clock/site:site-1:a/call/sleep HTTP/1.1\r\nConnection: {connection_option}\r\n"
            f"Authorization: Bearer {cluster.description['token']}\r\nPindb-Timeout-Ms: {timeout_ms}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        ).encode()

    url = urlsplit(cluster.nodes["node-1"]["url"])
    with socket.create_connection((url.hostname, url.port), timeout=40) as connection:
        connection.sendall(encode_call(3000, 20_000, "keep-alive") + encode_call(0, timeout_ms, "close"))
        statuses = re.findall(rb"HTTP/1\.1 (\d+)", connection.makefile("rb").read())
    require_condition(len(statuses) == 2 and statuses[0] == b"200", f"the calls got {statuses}")
    return int(statuses[1])


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(get_second_status(cluster, 20_000) == 200, "the control's call failed")
        status = get_second_status(cluster, 1000)
    return Verdict(status in (429, 504), f"the call that had waited for three times its timeout got {status}")


if __name__ == "__main__":
    run_case(check_case)
