# A queued job ran with another call's permission (fixed in part)

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A writing call queued a function behind that of a read-only call. It got 200 although its alarm was discarded, or answered from the `catch` block of a refused `INSERT`.
- **Cause:** The queue's loop keeps the async context of the call that has started it. A refused change of the alarm or of a WebSocket did not throw, and after the read's response nothing failed.
- **Fix:** Every refusal throws. If a read-only handler's code wakes an unanswered writing call after a refusal, the turn is aborted and the instance is reset with `unavailable`, so that clients retry.
  A read-only call that throws in that turn is exempt, because its release of a lock would otherwise fail the next holder.
- **Cost:** The reset fails the instance's other calls, and a retry gets `call_interrupted` if the entity has committed while the call waited.
  A model that had not written the fix found that a read which catches its own refusal under a lock thus fails the next holder (`read_refusal_fails_writers`). The false success was worse, so the fix stays.
- **Considered:** Giving a function the permission of the call that created it. A read-only call that runs a waiting call's listener could then write, and the permission would have to follow the function through its awaits.
- **Still open:** The writing call has to be retried. A job that its call does not await is refused, as is one in the turn in which the read throws. A read's job can write in a writing call's loop.
- **Test:** `a_call_whose_job_is_refused_in_the_queue_of_a_read_only_call_can_be_retried`, `a_refused_change_of_the_alarm_throws` and `a_refusal_under_a_lock_does_not_fail_the_next_holder`. The last three tests of `read_only.rs` are expected failures.
