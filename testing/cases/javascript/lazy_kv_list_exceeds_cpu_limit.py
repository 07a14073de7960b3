"""A loop over kv.list() with 600,000 keys, which took under 3 s when it read them at once, must stay within the CPU limit.

Kind: failed call, in plain use. Cause: one query for each entry makes the loop 4 to 9 times slower.
The control reads the same entries with storage.list(). The threshold depends on the machine's speed.
"""

from harness import Verdict, run_case, start_cluster

SOURCE = """
export class Store extends DurableObject {
  putKeys(start) { for (let index = start; index < start + 20000; index++) this.ctx.storage.kv.put("k" + index, index); }
  countKeys() { let count = 0; for (const entry of this.ctx.storage.kv.list()) count++; return count; }
  async countAtOnce() { return (await this.ctx.storage.list()).size; }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        for start in range(0, 600_000, 20_000):
            cluster.call_method("Store/a", "putKeys", start).require_success()
        cluster.call_method("Store/a", "countAtOnce", timeout_s=30).require_success()
        response = cluster.call_method("Store/a", "countKeys", timeout_s=30)
        return Verdict(response.result == 600_000, f"countKeys got {response.get_result_or_error()}")


if __name__ == "__main__":
    run_case(check_case)
