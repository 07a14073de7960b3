# The first await of a settled promise counted as a change of a field

- **Found by:** a model that tested the detection of changed fields and had not written it.
- **Symptom:** A call ran `await this.ready`, wrote and threw. The instance was reset, and a waiting transfer kept its debit without the credit.
- **Cause:** The hash covered a promise's state only until its first reaction, so adding that reaction changed the hash.
- **Fix:** Patch 51 records whether a promise had a reaction when it was settled.
- **Later:** The hash covers the state of every promise, which replaces that patch.
- **Test:** `first_await_of_a_settled_promise_is_no_change_of_a_field`.
