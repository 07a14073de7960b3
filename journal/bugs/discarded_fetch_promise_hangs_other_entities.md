# A dropped instance's `fetch` promise stayed pending

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** Entities that awaited it through a module-level variable timed out.
- **Cause:** The abort listener kept `reject` in a reference cycle, and a discarded promise is rejected only when its resolvers are freed.
- **Fix:** The listeners of `fetch`, `stub.fetch` and `scheduler.wait` hold `reject` weakly.
- **Test:** `abortable_promise_of_an_aborted_instance_is_rejected_for_other_entities`; the case `discarded_fetch_promise_hangs_other_entities`.
