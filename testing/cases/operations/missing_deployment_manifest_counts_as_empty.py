"""A missing deployment manifest must give an error, and not count as a cluster without deployments (AR5, BK1, DP1).

Input: another program deletes the object application/deployments. Then the operator runs a backup and a deploy.
Control: the object stays.
Expected: the backup fails, and the deploy fails or takes effect.
Got: the backup is "complete" without application and secrets. The deploy is "live", but every host runs the old code.
Cause: crates/api/src/shared_manifest.rs defaults to version 0, and load_current ignores versions below the loaded one.
"""

import contextlib
import hashlib
import hmac
import http.client
import json
import socket
import subprocess
import time
import tomllib
from urllib.parse import urlsplit

from harness import BINARY, Cluster, Verdict, require_condition, retry_request, run_case, start_cluster

SOURCE = "export class Flight extends Entity { getVersion() { return %d; } }"


def send_store_request(cluster: Cluster, method: str, key: str, query: str = "", body: bytes = b"") -> bytes:
    """Send a signed S3 request to the object store of `cluster`. `query` must be sorted and percent-encoded."""
    store = tomllib.loads((cluster.directory / ".pindb/config/node-1.toml").read_text())["object_store"]
    host, path = urlsplit(store["endpoint"]).netloc, f"/{store['bucket']}/{key}".rstrip("/")
    timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": host, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    names, scope = ";".join(headers), f"{timestamp[:8]}/{store['region']}/s3/aws4_request"
    lines = [method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, body_hash]
    request_hash = hashlib.sha256("\n".join(lines).encode()).hexdigest()
    signature = f"AWS4{store['secret_access_key']}".encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    credential = f"Credential={store['access_key_id']}/{scope}"
    headers["authorization"] = f"AWS4-HMAC-SHA256 {credential}, SignedHeaders={names}, Signature={signature.hex()}"
    with contextlib.closing(http.client.HTTPConnection(host, timeout=20)) as connection:
        connection.request(method, f"{path}?{query}".rstrip("?"), body, headers)
        response = connection.getresponse()
        require_condition(response.status in (200, 204), f"{method} {key} got status {response.status}")
        return response.read()


def start_second_store(cluster: Cluster) -> str:
    """Start an empty object store with the credentials of the cluster's own, and return its URL."""
    config = tomllib.loads((cluster.directory / ".pindb/config/object-store.toml").read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config.update(data_directory="second-store", listen=f"127.0.0.1:{listener.getsockname()[1]}")
    (cluster.directory / "store.toml").write_text("".join(f"{key} = {json.dumps(config[key])}\n" for key in config))
    cluster.start_process([BINARY, "object-store", "--config", "store.toml"], "store.log")
    store_url = f"http://{config['listen']}"
    retry_request(lambda: cluster.send_request("GET", "/_faults", target=store_url)).require_success()
    return store_url


def check_operations(is_deleted: bool) -> Verdict:
    with start_cluster(SOURCE % 1) as cluster:
        require_condition(cluster.run_command("secret", "put", "KEY", stdin="value")[0] == 0, "secret put failed")
        if is_deleted:
            send_store_request(cluster, "GET", "application/deployments")
            send_store_request(cluster, "DELETE", "application/deployments")
        command = [BINARY, "cluster", "backup", "--config", ".pindb/config/node-1.toml"]
        command += ["--bucket", "pindb", "--endpoint", start_second_store(cluster)]
        backup = subprocess.run(command, cwd=cluster.directory, env=cluster.environment, timeout=60)
        exit_code, output = cluster.deploy_source(SOURCE % 2)
        version = cluster.call_method("Flight/a", "getVersion").require_success().result
        is_correct = (backup.returncode != 0) == is_deleted and (exit_code == 0) == (version == 2)
        return Verdict(is_correct, f"backup exits with {backup.returncode}; deploy of version 2: {output!r}; {version=}")


def check_case() -> Verdict:
    control = check_operations(is_deleted=False)
    require_condition(control.is_correct, f"control: {control.observation}")
    return check_operations(is_deleted=True)


if __name__ == "__main__":
    run_case(check_case)
