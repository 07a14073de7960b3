"""A client must reach a healthy owner while a node that only forwards its call is paused.

Input: 25 calls of an 11 s method with 1 MB bodies, without direct routing, while one of five nodes is paused. The
control has 1 KB bodies.
Expected: every call succeeds within its 30 s timeout.
Got: the calls that were sent to the paused node wait there for 20 s, and then time out.
Cause: `_is_stalled` ignores a node's silence until `transfer_deadline`, whatever the speed of the link.
"""

# run: serial

import signal
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "clients/python/src"))
from pindb import Client, PindbError

from harness import Verdict, require_condition, run_case, start_cluster

CALL_COUNT = 25
SOURCE = """
export class Document extends Entity {
  async storeText(text, waitMs) {
    await new Promise((resolve) => setTimeout(resolve, waitMs));
    await this.ctx.storage.put("length", text.length);
  }
}
"""


def store_text(client: Client, index: int, body_bytes: int, wait_ms: int) -> str:
    """Return "success" or the error's code."""
    entity = client.get_entity("Document", f"site:site-1:{index}-{body_bytes}")
    try:
        entity.call("storeText", "x" * body_bytes, wait_ms)
    except PindbError as error:
        return str(error.code)
    return "success"


def check_case() -> Verdict:
    with start_cluster(SOURCE, node_count=5) as cluster, ThreadPoolExecutor(2 * CALL_COUNT) as pool:
        urls, token = [node["url"] for node in cluster.nodes.values()], cluster.description["token"]
        clients = {body_bytes: Client(urls, token, use_direct_routing=False) for body_bytes in (1_000_000, 1000)}
        for client in clients.values():
            for index in range(30):  # Opens a connection to each node.
                store_text(client, index, 1, 0)
        cluster.signal_node("node-2", signal.SIGSTOP)
        future_groups = [
            [pool.submit(store_text, client, index, body_bytes, 11_000) for index in range(CALL_COUNT)]
            for body_bytes, client in clients.items()
        ]
        results, control = [dict(Counter(future.result() for future in group)) for group in future_groups]
    require_condition(set(control) == {"success"}, f"the control got {control}")
    return Verdict(set(results) == {"success"}, f"1 MB bodies got {results}; the control got {control}")


if __name__ == "__main__":
    run_case(check_case)
