"""To survive the loss of a site, an acknowledged write must have left that site.

Input: a cluster of two sites, with the owner and three relays in the first. The object store fails, and no node of the
first site reaches the second. The control is a write before these faults.
Expected: a write is not acknowledged.
Got: 200, although only the first site can have the write.
Cause: any three relays are a quorum, whatever their sites.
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
        cluster.set_faults("/object-store", error_fraction=1)
        for index in range(1, 5):
            cluster.set_faults(f"/nodes/node-{index}", blocked_nodes=["node-5", "node-6"])
        response = cluster.call_method(ENTITY, "appendValue", 2)
    return Verdict(response.status != 200, f"a write that could not leave its site got {response}")


if __name__ == "__main__":
    run_case(check_case)
