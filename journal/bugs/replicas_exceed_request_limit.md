# Manifest replicas exceed the request limit during an overload (open)

- **Found by:** the model that wrote the replicas, by enabling them in the fleet simulation.
- **Symptom:** During an overload of all nodes, each sent 21.7 object store requests per second; the limit is 20.
- **Cause:** Every change of a manifest puts a replica and deletes the previous one.
- **Fix:** Partial. A node collects those deletes for 900 ms, and sends up to 32 in one request. 18 runs then had 17.1 to 21.8 requests, and 6 were over the limit.
  With 200 ms the test had passed once and then failed twice.
- **Cost:** A process that exits within those 900 ms leaves obsolete replicas until a later cleanup.
- **Test:** `an_overload_with_replicas_stays_within_the_request_limit`, an ignored expected failure. The other fleet tests run without replicas, as they did before
  those existed; all of them passed in the two complete runs with replicas.
