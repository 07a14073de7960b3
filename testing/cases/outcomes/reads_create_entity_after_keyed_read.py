"""Reading a name that was never written must create no entity.

Input: a keyed call awaits a timer and writes nothing. A second call reads another entity. In the control, the first
call has no key.
Expected: the entity does not exist.
Got: it exists.
Cause: the second call's entity call could deliver work that the keyed call has queued, so the key is committed first.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Reader extends Entity {
  async waitForTimer() { await scheduler.wait(1); }
  readOtherEntity() { return this.env.Reader.getByName("other").getConstant(); }
  getConstant() { return 1; }
}
"""


def count_entities_after_reads(cluster: Cluster, entity: str, headers: dict[str, str]) -> int:
    cluster.call_method(entity, "waitForTimer", headers=headers).require_success()
    cluster.call_method(entity, "readOtherEntity").require_success()
    return len(cluster.send_request("GET", "/v1/entities").require_success().json["entities"])


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control_count = count_entities_after_reads(cluster, "Reader/control", {})
        require_condition(control_count == 0, "the control created an entity")
        entity_count = count_entities_after_reads(cluster, "Reader/a", {"Idempotency-Key": "read-1"})
    return Verdict(entity_count == 0, f"{entity_count=} in the listing, expected 0")


if __name__ == "__main__":
    run_case(check_case)
