# A refused write in a block left half-initialized fields

- **Found by:** a model that reviewed the fix of `read_only_write_in_block_is_not_forbidden`.
- **Symptom:** Later calls of a busy instance saw what a read-only call's failed `blockConcurrencyWhile` callback had assigned.
- **Cause:** That failure no longer reset the instance.
- **Fix:** It resets the instance unless other calls are unanswered. Those finish first, and later events wait for a new instance, as after a deploy.
- **Test:** `no_later_call_sees_the_fields_of_a_callback_whose_write_was_refused`.
