# A move aborted the calls from entities that it had just started

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** Under steady calls from entities, each move took 5 s and then failed the latest ones half done.
- **Cause:** A draining partition admitted every call from an entity.
- **Fix:** It admits one only if it has an outgoing call that is no deeper. Admitted calls make only deeper ones, so the
  drain ends, and the deepest call is always admitted, so partitions cannot deadlock. A refused call has not arrived in its
  stream, and an admitted one admits its predecessors. The move also waits for the quorum rounds of outputs without a commit,
  and a shutdown for unawaited entity calls; closing the log or exiting could drop either.
- **Test:** `a_drain_admits_an_entity_call_only_if_it_may_wait_for_it` and
  `a_move_waits_for_the_quorum_round_of_an_output_without_a_commit` in crates/runtime/tests/runtime/handover.rs.
  `callback_to_a_draining_partition_follows_the_call_that_the_drain_refused` in crates/javascript.
