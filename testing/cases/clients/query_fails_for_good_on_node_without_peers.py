"""A client's query must continue on another node if the node that it asked is cut off from its peers.

Trigger: an ordinary fault. One of five nodes loses its links to the other nodes, but still reaches clients and the object store. Its partitions have
  failed over, and every entity is served. The client is configured with that node and a healthy one.
Got: about half of the queries wait for their timeout and then throw `no_owner` "cannot list the entities of partition ...", although the other
  configured node answers the same query at once. A node that is cut off from the object store too answers 504 before the first line, and the client recovers.
Cause: the node reports its own lack of routes as the query's last line, `error`, after a 200. `queryEntities` in clients/typescript/src/query.ts sets
  `canResume` to false for every such line, also for a transient code. Read; the trigger is verified.
"""

# run: serial

import time
from collections import Counter

from harness import Cluster, Verdict, require_condition, retry_request, run_case, start_cluster
from typescript_harness import run_script

ENTITY_COUNT = 20
# Each new client picks its first node at random.
SCRIPT = """
const results = [];
for (let index = 0; index < 16; index++) {
  const client = new Client({ urls: urls.slice(0, 2), token });
  let rowCount = 0;
  try {
    for await (const { rows } of client.queryEntities({ className: "Ledger", sql: "SELECT 1", timeoutMs: 2000 })) rowCount += rows.length;
    results.push(`${rowCount} rows`);
  } catch (error) {
    results.push(error.code);
  }
}
console.log(JSON.stringify(results));
"""


def count_results(cluster: Cluster) -> dict[str, int]:
    return dict(Counter(run_script(cluster, SCRIPT, timeout_s=90)))


def check_case() -> Verdict:
    with start_cluster(node_count=5) as cluster:
        entities = [f"Ledger/{index}" for index in range(ENTITY_COUNT)]
        for entity in entities:
            cluster.call_method(entity, "appendValue", 1).require_success()
        expected = {f"{ENTITY_COUNT} rows": 16}
        require_condition((control := count_results(cluster)) == expected, f"without the fault: {control}")
        cluster.set_faults("/nodes/node-1", blocked_nodes=list(cluster.nodes)[1:])
        time.sleep(5)
        for entity in entities:
            retry_request(lambda: cluster.call_method(entity, "appendValue", 2, target="node-2")).require_success()
        results = count_results(cluster)
        return Verdict(results == expected, f"with node-1 cut off from its peers, the queries returned {results}; without the fault {control}")


run_case(check_case)
