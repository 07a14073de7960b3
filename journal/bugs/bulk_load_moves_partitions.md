# A bulk load moved many partitions

- **Found by:** a model that ran the fleet benchmark.
- **Symptom:** While 120 hosts created their flights, they made 1,300 moves, and ended with 7 to 69 partitions each instead of 32. Six local hosts still made 14
  to 17 moves in 22 s after 639e28e9 and b15edd57.
- **Cause:** A closed loop keeps its host's cores busy and its calls waiting, whatever the host owns. The host took that for an overload, and gave partitions to
  any host whose own load had paused or ended.
- **Fix:** A host [moves nothing](../saturated-hosts.md#bulk-loads) while a quarter of its calls create entities and it refuses none.
- **Cost:** A host with such calls in an open loop is relieved only once it refuses some. A host with a larger part of a bulk load gets no help from those that
  have finished.
- **Test:** `bulk_load_in_a_closed_loop_moves_nothing` and `host_that_refuses_creations_is_relieved` in the fleet simulation's bulk_load.rs, which catch
  `MoveDuringBulkLoad` and `IgnoreBulkLoadRefusals`. The fix did not run on 120 hosts.
