# A failing timer stopped the messages of other senders

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** Each retry of a timer that only threw ended another message after its first write.
- **Cause:** Every failure of a message without a commit was a rollback, which ends a shared instance.
- **Fix:** It is one only if no other message, call with a possible effect, `waitUntil` promise or `accept()` socket would end. A durable call does not count, since it is resumed. A retry on the surviving instance could repeat work that a field holds, so the message stops otherwise.
- **Test:** `a_message_that_only_throws_does_not_end_a_call_that_has_written`
- **Cost:** Such a message waits for an operator, as in 0.5.0.
