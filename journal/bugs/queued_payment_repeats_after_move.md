# A payment in a module-level queue repeats after a move (partly open)

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** One keyed call waited in a queue behind other entities during a planned move. The next owner ran it again, and the old owner's queue paid too.
- **Cause:** Only a rollback counted a wait beside a busy entity as an effect.
- **Fix:** Every end of an instance does, and so does the close of a drained partition. After a failover or a refused commit no key can be stored, so that part is open. See [How an instance ends](../instance-endings.md).
- **Test:** `call_in_a_module_level_queue_is_not_repeated_after_a_move_or_an_abort`; `job_of_a_call_that_a_refused_commit_has_ended_is_not_repeated` is an expected failure.
- **Cost:** A keyed call that has waited beside a busy entity gets `call_interrupted` after such an end, even if it has queued nothing. A move waits up to 0.5 s longer for a running turn.
