# A failed write keeps a field that its call has set back (open)

- **Found by:** a model that tested the detection of changed fields and had not written it.
- **Symptom:** During a long poll, a call committed a debit of 10, and its refund violated a constraint. The next deposit committed 101 instead of 91, as in 0.3.0.
- **Cause:** A call whose last hash equals its first counts as having changed nothing.
- **Tried:** Counting every change made a released lock [reset the instance](constraint_violation_interrupts_other_call.md), which interrupted other calls
  half done. The hashes of the two programs are alike. Telling them apart by the commit in between was not tried.
- **Test:** the case `failed_write_keeps_reverted_field`.
