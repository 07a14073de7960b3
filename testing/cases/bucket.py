"""Searches the bucket of a local cluster for erased data. Requires libzstd."""

import contextlib
import ctypes
import hashlib
import hmac
import http.client
import re
import time
from urllib.parse import quote

import tomllib

from harness import Cluster, require_condition

SHORT_RETENTION_SETTINGS = [
    "log.segment_interval_ms=300",
    "cluster.group_partitions_per_host=1",
    "archive.checkpoint_age_seconds=1",
    "archive.retention_seconds=4",
    "archive.garbage_collection_interval_seconds=2",
]
SHORT_RETENTION_OPTIONS = [part for setting in SHORT_RETENTION_SETTINGS for part in ("--set", setting)]
ZSTD_MAGIC = bytes.fromhex("28b52ffd")


class Bucket:
    """A minimal S3 client for the cluster's object store on loopback."""

    def __init__(self, cluster: Cluster) -> None:
        self.config = tomllib.loads((cluster.directory / ".pindb/config/object-store.toml").read_text())

    def send_request(self, method: str, key: str, body: bytes = b"", query: str = "") -> tuple[int, bytes]:
        host, timestamp = self.config["listen"], time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        path, body_hash = quote(f"/{self.config['bucket']}/{key}".rstrip("/")), hashlib.sha256(body).hexdigest()
        headers = {"host": host, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        header_lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join([method, path, query, *header_lines, "", ";".join(headers), body_hash])
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        message = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(request.encode()).hexdigest()])
        signature = f"AWS4{self.config['secret_access_key']}".encode()
        for part in [*scope.split("/"), message]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.config['access_key_id']}/{scope}, "
            f"SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
        )
        with contextlib.closing(http.client.HTTPConnection(host, timeout=20)) as connection:
            connection.request(method, f"{path}?{query}".rstrip("?"), body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def list_keys(self, prefix: str) -> list[str]:
        status, body = self.send_request("GET", "", query=f"list-type=2&prefix={quote(prefix, safe='')}")
        require_condition(status == 200 and b"<IsTruncated>true" not in body, f"cannot list {prefix}: {body[:200]!r}")
        return re.findall("<Key>(.*?)</Key>", body.decode())

    def read_objects(self, prefix: str) -> dict[str, bytes]:
        responses = {key: self.send_request("GET", key) for key in self.list_keys(prefix)}
        return {key: body for key, (status, body) in responses.items() if status == 200}


def find_word(bucket: Bucket, word: str) -> list[str]:
    """Return the keys of the segments and layers that contain `word`, as it is or in a zstd frame."""
    time.sleep(0.3)
    library, buffer = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(1 << 22)
    keys = []
    for key, body in (bucket.read_objects("segments/") | bucket.read_objects("layers/")).items():
        content = body
        for match in re.finditer(re.escape(ZSTD_MAGIC), body):
            frame = body[match.start() :]
            frame_size = ctypes.c_size_t(max(library.ZSTD_findFrameCompressedSize(frame, len(frame)), 0))
            content += buffer[: max(library.ZSTD_decompress(buffer, len(buffer), frame, frame_size), 0)]
        if word.encode() in content:
            keys.append(key)
    return keys
