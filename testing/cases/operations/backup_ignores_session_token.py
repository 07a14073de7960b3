"""`pindb cluster backup` must send AWS_SESSION_TOKEN with the temporary keys that it takes from the environment.

Input: a mock destination that records headers and answers 403, and all three AWS variables.
Control: the requests are signed with the environment's key id.
Expected: they have x-amz-security-token, or the command names AWS_SESSION_TOKEN as unsupported.
Got: no request has the header.
Cause: src/cluster/copies.rs, load_configs, reads only the two keys.
"""

import subprocess
import threading
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import BINARY, Verdict, require_condition, run_case, start_cluster

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "temporary-id", "AWS_SECRET_ACCESS_KEY": "key", "AWS_SESSION_TOKEN": "session"}
request_headers: list[Message] = []


class RecordingHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        request_headers.append(self.headers)
        self.send_error(403)


def check_case() -> Verdict:
    server = ThreadingHTTPServer(("127.0.0.1", 0), RecordingHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with start_cluster() as cluster:
        command = [BINARY, "cluster", "backup", "--config", str(cluster.directory / ".pindb/config/node-1.toml")]
        command += ["--bucket", "backup", "--endpoint", f"http://127.0.0.1:{server.server_port}"]
        result = subprocess.run(command, env=cluster.environment | CREDENTIALS, capture_output=True, timeout=60)
    if b"AWS_SESSION_TOKEN" in result.stderr:
        return Verdict(True, "the command refuses AWS_SESSION_TOKEN")
    require_condition(request_headers and "temporary-id" in request_headers[0]["authorization"], "no signed request")
    token_count = sum(headers["x-amz-security-token"] == "session" for headers in request_headers)
    return Verdict(token_count == len(request_headers), f"{token_count} of {len(request_headers)} requests have the token")


if __name__ == "__main__":
    run_case(check_case)
