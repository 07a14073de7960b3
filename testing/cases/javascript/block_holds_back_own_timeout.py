"""A call's own timer should fire during its blockConcurrencyWhile callback.

Input: a call races its own blockConcurrencyWhile against its own timer of 100 ms. The control does not block.
Expected: the call returns "timeout", as in 0.3.0.
Got: the timer never wins, and the call lasts as long as the callback.
Cause: isOperationBlocked in builtins/gate.ts also holds back the timers of the blocking call.
"""

from harness import Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Cache extends Entity {
  refreshValue(blocksEvents) {
    const loadValue = () => scheduler.wait(3000).then(() => "loaded");
    const result = blocksEvents ? this.ctx.blockConcurrencyWhile(loadValue) : loadValue();
    return Promise.race([result, scheduler.wait(100).then(() => "timeout")]);
  }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control_result = cluster.call_method("Cache/control", "refreshValue", False).result
        require_condition(control_result == "timeout", f"the control returned {control_result!r}")
        result = cluster.call_method("Cache/a", "refreshValue", True).get_result_or_error()
    return Verdict(result == "timeout", f"expected 'timeout', got {result!r}")


if __name__ == "__main__":
    run_case(check_case)
