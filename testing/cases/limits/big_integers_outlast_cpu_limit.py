"""The CPU limit of a turn must also stop the conversion of big integers.

Input: `host.max_turn_cpu_ms=200`. A method joins an array of 2,000 integers of a million bits each. The
control is an endless loop.
Expected: 422 `limit_exceeded` before the timeout of 10 s.
Got: 504, while the turn goes on.
Cause: QuickJS polls for an interrupt by a count of steps, and an operation on big integers is one step.
"""

from harness import Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Probe extends Entity {
  runLoop() { for (;;); }
  joinIntegers() { return Array(2000).fill((1n << 1_000_000n) - 1n).join().length; }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", "host.max_turn_cpu_ms=200"]) as cluster:
        control = cluster.call_method("Probe/control", "runLoop", timeout_s=10)
        require_condition(control.error.get("code") == "limit_exceeded", f"the control got {control}")
        response = cluster.call_method("Probe/a", "joinIntegers", timeout_s=10)
    require_condition(response.status != 422 or response.error["code"] == "limit_exceeded", response.message)
    return Verdict(response.status == 422, f"with a CPU limit of 200 ms and a timeout of 10 s, the call got {response}")


if __name__ == "__main__":
    run_case(check_case)
