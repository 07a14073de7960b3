# A permanent refusal left a lock held

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A deferred foreign key refused the commit of a mutex's holder. Later calls waited until their deadlines.
- **Cause:** The holder's `finally` block was cancelled. It had taken the lock on an idle instance, which has no hash, so no change was known.
- **Fix:** If a refusal cancels an unanswered call that may have changed a field, later events reach a new instance.
- **Costs:** That reset can fail waiting calls although the cancelled call changed nothing. Version 0.3.0 reset the instance after every refusal.
- **Test:** `later_call_does_not_find_the_lock_of_a_call_that_a_permanent_refusal_has_cancelled`.
