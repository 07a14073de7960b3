"""A write that is sent after its token's revocation must not commit.

Input: a token is revoked while one node is isolated. A client sends a write with it to that node, which reconnects 2 s later.
Got: the node learns of the revocation, but the waiting write commits.
Cause: a token is checked once, when its request arrives.
"""

# run: serial

import time

from harness import SELECT_ENTRIES, Verdict, poll_until, read_response, require_condition, run_case, start_cluster

ENTITY, ISOLATED_NODE = "Ledger/site:site-1:a", "node-5"


def check_case() -> Verdict:
    with start_cluster(node_count=5) as cluster:
        token = cluster.send_request("POST", "/v1/tokens/old", {"scopes": ["call"]}).require_success().json["token"]
        options = {"headers": {"Authorization": f"Bearer {token}"}}
        cluster.call_method(ENTITY, "appendValue", "before", target=ISOLATED_NODE, **options).require_success()
        cluster.set_faults(f"/nodes/{ISOLATED_NODE}", isolated=True)
        time.sleep(4)
        pending_nodes = cluster.send_request("DELETE", "/v1/tokens/old").require_success().json.get("pending_nodes", [])
        control = cluster.call_method(ENTITY, "appendValue", "control", target="node-2", **options)
        require_condition(control.status == 401, f"the control got {control}")
        is_accepted = lambda: cluster.send_request("GET", "/v1/token", target=ISOLATED_NODE, **options).status == 200
        was_accepted = is_accepted()
        headers = options["headers"] | {"Idempotency-Key": "revoked"}
        call = cluster.start_call(ENTITY, "appendValue", "revoked", target=ISOLATED_NODE, timeout_s=25, headers=headers)
        time.sleep(2)
        cluster.set_faults(f"/nodes/{ISOLATED_NODE}")
        start_time = time.monotonic()
        is_revoked = poll_until(lambda: not is_accepted(), 20)
        duration_s = time.monotonic() - start_time
        response, rows = read_response(call), cluster.query_column(ENTITY, SELECT_ENTRIES)
    observation = f"{pending_nodes=}, {was_accepted=}, {is_revoked=} {duration_s:.1f} s after the reconnection"
    is_correct = is_revoked and "revoked" not in rows
    return Verdict(is_correct, f"{observation}; the waiting write got {response}, and the rows are {rows}")


if __name__ == "__main__":
    run_case(check_case)
