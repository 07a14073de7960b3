"""An instance whose live data fits `javascript.max_heap_mib` must not fail because of garbage.

Input: a heap limit of 64 MiB. A method allocates 48 MiB three times, each time in an object that refers to itself and
is then unreachable. In the control, the object has no cycle.
Expected: 200.
Got: 422 `limit_exceeded`.
Cause: QuickJS cannot collect cycles inside an allocation, and no collection is due before it.
"""

from harness import Verdict, run_case, start_cluster

SOURCE = """
function createGarbage(hasCycle) {
  const item = { buffer: new ArrayBuffer(48 * 2 ** 20) };
  item.parent = hasCycle ? item : null;
  return [item.buffer.byteLength];
}
export class Cache extends Entity {
  allocateBuffers(hasCycle) { for (let index = 0; index < 3; index++) createGarbage(hasCycle); }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", "javascript.max_heap_mib=64"]) as cluster:
        cluster.call_method("Cache/site:site-1:a", "allocateBuffers", False).require_success()
        response = cluster.call_method("Cache/site:site-2:a", "allocateBuffers", True)
    return Verdict(response.status == 200, f"with cyclic garbage, the call got {response} {response.message}")


if __name__ == "__main__":
    run_case(check_case)
