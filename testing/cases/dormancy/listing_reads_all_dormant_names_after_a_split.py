"""One page of a listing must read a bounded part of the dormant layers, also after pins have split their partition.

Trigger: `PUT {entity}/pin` on a few names of a partition with many dormant entities. Plain use, no fault.
Got: a page of 10 names reads about 0.9 MB, the whole table of names, instead of 10 KB, and each pinned partition decodes all of it for every page.
    With 200,000 dormant names, 100 pins and 2 cores, one page took 5.3 to 6.3 s and 9 s of CPU time instead of 15 ms, and one of three got 503
    `no_owner` ("a partition has no reachable owner") although every partition was served. That lasts until the inherited layers are rewritten, 21 hours by default.
    `pindb migrate`, queries and the check of a deploy use the same scan.
Cause: crates/archive/src/dormant/listing.rs, `NameScan::read_batch`, reads the parent's `Table::Names` until it finds a key in its own hash range, which
    a pinned partition never does. crates/archive/src/maintenance/dormant_merge.rs, `MergePlanner::select_layers`, rewrites inherited layers only once `is_old`.
    `NodeQuery::TIMEOUT` is 5 s. Read, and it matches the bytes.
"""

# run: serial

import time

from harness import Cluster, Verdict, require_condition, run_case
from split_harness import PIN_COUNT, pin_entities, start_dormant_cluster

MAX_PAGE_BYTES = 400_000
READ_CACHE_LIFETIME_S = 8


def measure_page(cluster: Cluster) -> tuple[int, str]:
    """Return the bytes that the first page of a listing reads from the object store, and a description of its cost."""

    def get_read_bytes() -> int:
        return cluster.send_request("GET", "/object-store", target=cluster.description["fault_url"]).json["get_bytes"]

    time.sleep(READ_CACHE_LIFETIME_S)
    initial_bytes, initial_cpu_s = get_read_bytes(), cluster.get_cpu_seconds("node-1")
    response = cluster.send_request("GET", "/v1/entities?class=Item&limit=10")
    read_bytes = get_read_bytes() - initial_bytes
    return read_bytes, f"{response!r}, {read_bytes} bytes read, {cluster.get_cpu_seconds('node-1') - initial_cpu_s:.2f} s of CPU time"


def check_case() -> Verdict:
    with start_dormant_cluster() as cluster:
        control_bytes, control = measure_page(cluster)
        require_condition(control_bytes <= MAX_PAGE_BYTES and control.startswith("200"), f"control: {control}")
        pin_entities(cluster)
        for _ in range(3):  # Leaves time for a rewrite of the inherited layers.
            read_bytes, observation = measure_page(cluster)
            if is_correct := read_bytes <= MAX_PAGE_BYTES and observation.startswith("200"):
                break
        return Verdict(is_correct, f"a page of 10 names after {PIN_COUNT} pins: {observation}; before them: {control}")


run_case(check_case)
