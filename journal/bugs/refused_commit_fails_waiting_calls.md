# A refused commit failed calls that were only waiting

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** One call's deferred foreign key, `OR ROLLBACK` or large result ended other calls half done, with its error.
- **Cause:** The commit followed the JavaScript turn, whose list of handlers was gone by then, so a refusal reset the instance.
- **Fix:** If a handler outside the turn has work, the turn commits before it ends, and a refusal cancels the turn's handlers as any rollback does. So does a transaction callback that awaits a timer. Cost: such a turn holds its isolate during the commit, and calls to a busy instance are always tracked. The instance is still reset where it could otherwise give a wrong answer: see [refused_write_stays_in_durable_object_fields](refused_write_stays_in_durable_object_fields.md) and [backpressure_fails_keyed_call_permanently](backpressure_fails_keyed_call_permanently.md).
- **Test:** `refused_commits::waiting_call_continues`; the case `refused_commit_fails_waiting_calls`.
