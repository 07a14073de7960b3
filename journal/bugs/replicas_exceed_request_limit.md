# Manifest replicas exceeded the request limit during an overload

- **Found by:** the model that wrote the replicas, by enabling them in the fleet simulation.
- **Symptom:** During an overload of all nodes, each sent 21.7 object store requests per second; the limit is 20.
- **Cause:** Every change of a manifest sent its own request to delete the previous replica.
- **Fix:** A node collects those deletes for 900 ms, and sends up to 32 in one request. With 200 ms, the test failed again at 20.9 after other changes. The fleet simulation now enables replicas and records.
- **Cost:** A process that exits within those 900 ms leaves obsolete replicas until a later cleanup.
- **Test:** `cluster_recovers_after_an_overload_of_all_nodes`.
