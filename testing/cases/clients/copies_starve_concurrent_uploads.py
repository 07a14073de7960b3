"""Calls whose bodies together take 16 s to upload must succeed within their 30 s timeout.

Input: 40 concurrent calls of 100 KB over a 2 Mbit/s link. The control has `attempt_timeout_seconds=30`.
Expected: every call succeeds.
Got: some time out.
Cause: `transfer_deadline` assumes 32 KiB/s for each upload, and ignores the client's other uploads. After 3 s, copies
start and share the link.
"""

# run: serial

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[3] / "clients/python/src"))
from pindb import Client, PindbError

from harness import Cluster, Verdict, require_condition, run_case, start_cluster
from throttling_proxy import ThrottlingProxy

CALL_COUNT = 40
BODY_BYTES = 100_000
LINK_BYTES_PER_S = 250_000


def upload_values(cluster: Cluster, name_prefix: str, **options: Any) -> Verdict:
    proxy = ThrottlingProxy(cluster.nodes["node-1"]["url"], LINK_BYTES_PER_S)
    start_time = time.monotonic()
    with Client([proxy.url], cluster.description["token"], use_direct_routing=False, **options) as client:

        def upload_value(index: int) -> str:
            try:
                client.get_entity("Ledger", f"{name_prefix}-{index}").call("appendValue", "x" * BODY_BYTES)
            except PindbError as error:
                return str(error.code)
            return "success"

        with ThreadPoolExecutor(CALL_COUNT) as pool:
            results = dict(Counter(pool.map(upload_value, range(CALL_COUNT))))
    observation = f"{results} after {time.monotonic() - start_time:.1f} s and {proxy.byte_counts[0]} bytes"
    return Verdict(set(results) == {"success"}, observation)


def check_case() -> Verdict:
    with start_cluster() as cluster, ThreadPoolExecutor(1) as pool:
        control = pool.submit(upload_values, cluster, "control", attempt_timeout_seconds=30)
        is_correct, observation = upload_values(cluster, "default")
        require_condition(*control.result())
    return Verdict(is_correct, f"with the defaults: {observation}; without copies: {control.result().observation}")


if __name__ == "__main__":
    run_case(check_case)
