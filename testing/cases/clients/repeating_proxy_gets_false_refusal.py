"""A proxy's copy of a committed call must not get `not_applied`, which its client takes for the call's outcome.

Input: a keyed call, the revocation of its token, and the same request again, as a proxy sends it after a lost response.
Expected: the outcome `unknown`.
Got: `not_applied`.
Cause: a refusal before the key's lookup, such as 401 or 429, describes only its own request.
"""

from harness import Verdict, run_case, start_cluster


def check_case() -> Verdict:
    with start_cluster() as cluster:
        token = cluster.send_request("POST", "/v1/tokens/caller", {"scopes": ["call"]}).require_success().json["token"]
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "a"}
        cluster.call_method("Ledger/a", "appendValue", 1, headers=headers).require_success()
        cluster.send_request("DELETE", "/v1/tokens/caller").require_success()
        response = cluster.call_method("Ledger/a", "appendValue", 1, headers=headers)
    return Verdict(response.error.get("outcome") != "not_applied", f"the copy got {response}")


if __name__ == "__main__":
    run_case(check_case)
