"""`pindb migrate` must handle every entity that the HTTP API can create.

Input: `pindb migrate` after a write to the entity named `.` through the `~base64url` URL form. The control runs before.
Expected: exit code 0, or a refusal of the write.
Got: exit code 1.
Cause: nodes accept the name, and the Rust client refuses it.
"""

from harness import Verdict, require_condition, run_case, start_cluster


def check_case() -> Verdict:
    with start_cluster() as cluster:
        cluster.call_method("Ledger/a", "appendValue", 1).require_success()
        exit_code, output = cluster.run_command("migrate", "Ledger")
        require_condition(exit_code == 0, f"the control exited with {exit_code}: {output}")
        response = cluster.call_method("Ledger~base64url/Lg", "appendValue", 1)
        require_condition(response.status in (200, 400), f"expected status 200 or 400, got {response}")
        exit_code, output = cluster.run_command("migrate", "Ledger")
    return Verdict(exit_code == 0, f"the write got {response}, and migrate exited with {exit_code}: {output}")


if __name__ == "__main__":
    run_case(check_case)
