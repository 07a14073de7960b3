"""A SQL request should bind any parameter name that SQLite accepts.

Input: a statement with the named parameter `$serde_json::private::RawValue`. The control's name ends in `Other`.
Expected: the parameter's value.
Got: 400 bad_request, "unsupported nesting of RawValue".
Cause: serde_json reserves that object key.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster


def check_parameter(cluster: Cluster, name: str) -> Verdict:
    body = {"statements": [{"sql": f"SELECT {name}", "params": {name: "text"}}]}
    response = cluster.send_request("POST", "/v1/entities/Ledger/a/sql", body)
    is_bound = response.status == 200 and response.json["results"][0]["rows"] == [["text"]]
    return Verdict(is_bound, f"{name} got {response} {response.message}")


def check_case() -> Verdict:
    with start_cluster() as cluster:
        require_condition(*check_parameter(cluster, "$serde_json::private::Other"))
        return check_parameter(cluster, "$serde_json::private::RawValue")


if __name__ == "__main__":
    run_case(check_case)
