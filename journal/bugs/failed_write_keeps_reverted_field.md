# A failed write keeps a field that its call has set back

- **Found by:** a model that tested the detection of changed fields and had not written it.
- **Symptom:** During a long poll, a call committed a debit of 10, and its refund violated a constraint. The next deposit committed 101 instead of 91, as in 0.3.0.
- **Cause:** A call whose last hash equals its first counts as having changed nothing.
- **Fix:** A handler also records its change as of its latest write to storage. Reversing that change counts as a change, unless a hash at the failed write shows
  that the reversal followed the exception, as the release of a lock does. Counting every change had made a released lock [reset the instance](constraint_violation_interrupts_other_call.md).
- **Test:** `reversal_of_a_committed_change_stays_only_if_it_follows_the_failed_write`.
