# A discarded result failed its message

- **Found by:** a model that tested the manual's promises about messages and had not written them.
- **Symptom:** A message's method ends with `return sql.exec(…)`, or returns a circular or very large value. The run fails and is retried for good, and the sender's later messages wait. In a durable method the failure is final: the last turn is rolled back, the message is gone, and only a log line remains.
- **Cause:** A message ran as a call, whose result is encoded and checked against `host.max_response_mib` before the turn commits.
- **Fix:** `PendingCall::needs_result` is false for a message, and for a durable call without a caller and a key, which is what a resumed message is. Both encoders of results ask before they start.
- **Costs:** One lookup in the instance's calls for each result. It was not measured.
- **Test:** `a_result_that_no_call_could_return_does_not_fail_a_message` and `a_resumed_durable_message_keeps_its_writes_whatever_it_returns`.
