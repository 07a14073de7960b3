"""A client must reach a healthy owner while the node that its TCP load balancer has chosen is paused.

Input: a call of an 11 s method with a 1 MB body, through a proxy that sends new connections to a healthy node. The
control has a 1 KB body.
Expected: the call succeeds within its 30 s timeout.
Got: it waits for 20 s, and then times out.
Cause: a new connection to the URL succeeds, so the silent one looks like a slow upload.
"""

# run: serial

import signal
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.append(str(Path(__file__).resolve().parents[3] / "clients/python/src"))
from pindb import Client, PindbError

from harness import Verdict, require_condition, run_case, start_cluster
from throttling_proxy import ThrottlingProxy

SOURCE = """
export class Document extends Entity {
  async storeText(text, waitMs) {
    await new Promise((resolve) => setTimeout(resolve, waitMs));
    await this.ctx.storage.put("length", text.length);
  }
}
"""


def store_text(client: Client, body_bytes: int, wait_ms: int) -> str:
    """Return "success" or the error's code."""
    entity = client.get_entity("Document", f"site:site-1:{body_bytes}")
    try:
        entity.call("storeText", "x" * body_bytes, wait_ms)
    except PindbError as error:
        return str(error.code)
    return "success"


def call_through_paused_node(body_bytes: int) -> str:
    with start_cluster(SOURCE, node_count=5) as cluster:
        proxy = ThrottlingProxy(cluster.nodes["node-2"]["url"], 1e12)
        with Client([proxy.url], cluster.description["token"], use_direct_routing=False) as client:
            store_text(client, 1, 0)
            proxy.target_port = urlsplit(cluster.nodes["node-1"]["url"]).port
            cluster.signal_node("node-2", signal.SIGSTOP)
            return store_text(client, body_bytes, 11_000)


def check_case() -> Verdict:
    control = call_through_paused_node(1000)
    require_condition(control == "success", f"the control got {control}")
    result = call_through_paused_node(1_000_000)
    return Verdict(result == "success", f"the 1 MB body got {result}")


if __name__ == "__main__":
    run_case(check_case)
