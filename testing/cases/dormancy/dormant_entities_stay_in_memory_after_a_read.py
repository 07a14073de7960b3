"""The entities that a host keeps in memory must stay within `host.cache_mib`, also if they are dormant and only read.

Trigger: read-only calls to many small dormant entities, once each, as from a crawler or a report. Plain use, no fault.
Got: all 60,000 entities stay cached for good with a cache of 16 MiB, each with about 1.8 KiB of heap and 17 KiB of spill space. The control,
    which reads the same entities while they are active, keeps about 3,200 and spills 2 MiB. With 200,000 entities and
    `node.memory_mib = 256`, the resident size rose linearly from 88 to 552 MiB, and the spill files to 3.8 GB. Only spill files that are 7/8 full
    end the growth. At their default size (32 GiB, or 16 times the memory budget) that would be 1.7 million entities and 3 GiB of heap, or
    1.5 times the whole budget (extrapolated).
Cause: crates/runtime/src/idle_entities.rs, `drop_database_if_unused`, drops a small database under `MemoryPressure` only if
    `is_entity_on_disk`. The disk cache never has a dormant layer's blocks (crates/archive/src/maintenance/dormant_output.rs, `upload_part`;
    `fetch_blocks` writes nothing), and a read does not make the entity active. `EvictionClock::run_pass` adds its size to
    `unrestorable_bytes`, which raises the limit. Read, and consistent with the metrics.
"""

# run: serial

from archive_harness import call_entities, create_topology, format_settings, read_metrics
from harness import Verdict, poll_until, require_condition, run_case, start_cluster, wait_until

ENTITY_COUNT, CACHE_MIB, BYTES_PER_ENTITY = 60_000, 16, 1536
MAX_CACHED_COUNT = 2 * (CACHE_MIB << 20) // BYTES_PER_ENTITY  # Three times the documented limit.
SOURCE = """
export class Item extends Entity {
  static migrations = ["CREATE TABLE items (value)"];
  writeValue() { this.ctx.storage.sql.exec("INSERT OR REPLACE INTO items (rowid, value) VALUES (1, 7)"); }
  readValue() { return this.ctx.storage.sql.exec("SELECT value FROM items").one().value; }
}
"""
SETTINGS = {
    "host.cache_mib": CACHE_MIB,
    "log.segment_interval_ms": 500,
    "archive.checkpoint_age_seconds": 2,
    "cluster.group_partitions_per_host": 1,
}


def read_all_entities(is_dormant: bool) -> tuple[int, str]:
    """Return the number of entities that stay cached after one read of each, and a description of the host's memory."""
    settings = {**SETTINGS, "archive.dormant_after_seconds": 2 if is_dormant else 86_400}
    with start_cluster(SOURCE, options=format_settings(settings), topology=create_topology(1)) as cluster:

        def get_metric(name: str) -> int:
            return int(read_metrics(cluster).get(f"pindb_{name}", 0))

        names = [f"item-{index}" for index in range(ENTITY_COUNT)]
        call_entities(cluster, "Item", names, "writeValue")
        wait_until(lambda: get_metric("log_unarchived_bytes") == 0, "the archive to have every commit")
        if is_dormant:
            wait_until(lambda: get_metric("archive_dormant_names") > 0.85 * ENTITY_COUNT, "the entities to become dormant", 30)
        initial_rss_mib = cluster.get_rss_mib("node-1")
        results = call_entities(cluster, "Item", names, "readValue", read_only=True)
        require_condition(set(results.values()) == {7}, f"expected the value 7, got {set(results.values())}")
        poll_until(lambda: False, 2)  # The gauges are updated once a second.
        poll_until(lambda: get_metric("host_cached_entities") <= MAX_CACHED_COUNT, 15)
        cached_count = get_metric("host_cached_entities")
        return cached_count, (
            f"{cached_count} cached entities, {get_metric('cache_spill_bytes') >> 20} MiB of spill files, "
            f"resident size from {initial_rss_mib} to {cluster.get_rss_mib('node-1')} MiB"
        )


def check_case() -> Verdict:
    control_count, control = read_all_entities(is_dormant=False)
    require_condition(control_count <= MAX_CACHED_COUNT, f"control with active entities: {control}")
    cached_count, observation = read_all_entities(is_dormant=True)
    return Verdict(cached_count <= MAX_CACHED_COUNT, f"after {ENTITY_COUNT} reads with {CACHE_MIB=}: dormant: {observation}; active: {control}")


run_case(check_case)
