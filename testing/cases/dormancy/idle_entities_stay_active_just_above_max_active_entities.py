"""Idle entities must become dormant after `archive.dormant_after_seconds`, also in a partition with slightly more than `archive.max_active_entities`.

Trigger: a partition has between 1 and 999 (`archive.min_demoted_names` - 1) databases more than `archive.max_active_entities`. That is the
    normal state after a demotion of the excess, if any entity was created meanwhile. Plain use, no fault.
Got: of 20,500 idle entities with a limit of 20,000, none becomes dormant. In the control with 19,500, about 15,000 do. With the default
    limit and 400,000 idle entities in two partitions, 199,998 were dormant after 15 s, which is the excess alone.
Cause: crates/archive/src/maintenance/demotion.rs, `DemotionCandidates::find`, applies the idle rule only `if excess_count == 0`. Otherwise it
    truncates the candidates to the excess, and then drops them for being fewer than `min_demoted_names`. Read, and it matches the counts.
"""

# run: serial

from archive_harness import call_entities, create_topology, format_settings, read_metrics
from harness import Verdict, poll_until, require_condition, run_case, start_cluster

MAX_ACTIVE_COUNT, MIN_DORMANT_COUNT, TIMEOUT_S = 20_000, 10_000, 40
SOURCE = """
export class Item extends Entity {
  static migrations = ["CREATE TABLE items (value)"];
  writeValue() { this.ctx.storage.sql.exec("INSERT OR REPLACE INTO items (rowid, value) VALUES (1, 7)"); }
}
"""
SETTINGS = {
    "host.cache_mib": 16,
    "log.segment_interval_ms": 500,
    "archive.checkpoint_age_seconds": 2,
    "archive.dormant_after_seconds": 10,
    "archive.max_active_entities": MAX_ACTIVE_COUNT,
    "cluster.group_partitions_per_host": 1,
}


def count_dormant_names(entity_count: int) -> int:
    """Create `entity_count` entities in one partition, leave them idle, and return how many become dormant."""
    with start_cluster(SOURCE, options=format_settings(SETTINGS), topology=create_topology(1)) as cluster:

        def get_dormant_count() -> int:
            return int(read_metrics(cluster).get("pindb_archive_dormant_names", 0))

        call_entities(cluster, "Item", (f"item-{index}" for index in range(entity_count)), "writeValue")
        poll_until(lambda: get_dormant_count() >= MIN_DORMANT_COUNT, TIMEOUT_S)
        return get_dormant_count()


def check_case() -> Verdict:
    control_count = count_dormant_names(MAX_ACTIVE_COUNT - 500)
    require_condition(control_count >= MIN_DORMANT_COUNT, f"control: only {control_count} entities became dormant")
    dormant_count = count_dormant_names(MAX_ACTIVE_COUNT + 500)
    return Verdict(
        dormant_count >= MIN_DORMANT_COUNT,
        f"{dormant_count} of {MAX_ACTIVE_COUNT + 500} idle entities became dormant within {TIMEOUT_S} s, and {control_count} of {MAX_ACTIVE_COUNT - 500} in the control",
    )


run_case(check_case)
