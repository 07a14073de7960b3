"""To survive the loss of a site, an acknowledged write must have left that site.

Input: a cluster of two sites, with the owner and three relays in the first. No node of the first site reaches the
second, but all reach the object store. The control is a write before that fault.
Expected: a write is not acknowledged before it is archived.
Got: 200, although only the first site has the write.
Cause: the owner drops the two silent relays, since writes must continue with any two relays down.
"""

from harness import Verdict, run_case, start_cluster, wait_until

ROLES = ["host"] + ["relay"] * 5
TOPOLOGY = 'sites = ["a", "b"]\nround_trip_ms = [[0, 0], [0, 0]]\n'
TOPOLOGY += "".join(f'[[node]]\nsite = "{site}"\nroles = ["{role}"]\n' for site, role in zip("aaaabb", ROLES))
ENTITY = "Ledger/site:a:x"


def check_case() -> Verdict:
    with start_cluster(topology=TOPOLOGY) as cluster:
        wait_until(lambda: len(cluster.get_location(ENTITY)["relays"]) == 5, "five relays", 40)
        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        for index in range(1, 5):
            cluster.set_faults(f"/nodes/node-{index}", blocked_nodes=["node-5", "node-6"])
        response = cluster.call_method(ENTITY, "appendValue", 2)
        cluster.kill_node("node-1")
        archived_sequence = cluster.get_archived_sequence()
    is_safe = response.status != 200 or archived_sequence >= response.json["sequence"]
    return Verdict(is_safe, f"a write that could not reach the other site got {response}, with {archived_sequence=}")


if __name__ == "__main__":
    run_case(check_case)
