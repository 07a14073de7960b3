"""SQL requests within the body limit must not take a node past `node.memory_mib`.

Input: `node.memory_mib=768`. Six concurrent SQL requests of 15 MiB each have 7.5 million parameters. In the control,
each has one text parameter of the same size.
Expected: the node's peak resident memory stays within the budget.
Got: it exceeds the budget.
Cause: a parsed parameter takes many times the two bytes of its JSON text.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Verdict, require_condition, run_case, start_cluster

BUDGET_MIB, REQUEST_COUNT, PARAMETER_COUNT = 768, 6, 7_500_000


def measure_peak_mib(parameters: list[int] | list[str]) -> int:
    body = json.dumps({"statements": [{"sql": "SELECT length(?)", "params": parameters}]}, separators=",:").encode()
    paths = [f"/v1/entities/Ledger/site:site-1:{index}/sql" for index in range(REQUEST_COUNT)]
    options = ["--set", f"node.memory_mib={BUDGET_MIB}"]
    with start_cluster(options=options) as cluster, ThreadPoolExecutor(REQUEST_COUNT) as executor:
        responses = list(executor.map(lambda path: cluster.send_request("POST", path, body, timeout_s=30), paths))
        require_condition(any(response.status in (200, 400, 413, 422) for response in responses), f"got {responses}")
        status_text = Path(f"/proc/{cluster.nodes['node-1']['pid']}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status_text)[0]) // 1024


def check_case() -> Verdict:
    control_mib = measure_peak_mib(["ab" * PARAMETER_COUNT])
    require_condition(control_mib <= BUDGET_MIB, f"the control peaked at {control_mib} MiB")
    peak_mib = measure_peak_mib([0] * PARAMETER_COUNT)
    return Verdict(peak_mib <= BUDGET_MIB, f"{peak_mib=}, {control_mib=}, {BUDGET_MIB=}")


if __name__ == "__main__":
    run_case(check_case)
