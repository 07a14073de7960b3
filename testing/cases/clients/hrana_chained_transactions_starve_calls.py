"""A call that waits for an interactive transaction must run once that transaction has committed.

Input: a Hrana stream sends COMMIT and BEGIN in one pipeline every 0.2 s. The control sends them in two pipelines.
Expected: a concurrent call succeeds. Got: it fails after 8 s, although host.transaction_timeout_ms is 3,000.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Response, Verdict, require_condition, run_case, start_cluster


def call_during_transactions(cluster: Cluster, entity: str, pipelines: list[list[str]]) -> Response:
    def send_pipeline(baton: str | None, statements: list[str]) -> str:
        body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]}
        response = cluster.send_request("POST", f"/v1/entities/{entity}/v3/pipeline", body).require_success()
        require_condition(all(item["type"] == "ok" for item in response.json["results"]), f"{statements} failed")
        return response.json["baton"]

    cluster.call_method(entity, "appendValue", 1).require_success()
    baton = send_pipeline(None, ["BEGIN"])
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(cluster.call_method, entity, "appendValue", 2, timeout_s=8)
        while not call.done():
            time.sleep(0.2)
            for statements in pipelines:
                baton = send_pipeline(baton, statements)
    return call.result()


def check_case() -> Verdict:
    with start_cluster(options=["--set", "host.transaction_timeout_ms=3000"]) as cluster:
        call_during_transactions(cluster, "Ledger/a", [["COMMIT"], ["BEGIN"]]).require_success()
        response = call_during_transactions(cluster, "Ledger/b", [["COMMIT", "BEGIN"]])
    return Verdict(response.status == 200, f"a call beside transactions of 0.2 s got {response}")


if __name__ == "__main__":
    run_case(check_case)
