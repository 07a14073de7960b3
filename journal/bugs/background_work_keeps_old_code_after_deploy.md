# A `waitUntil` loop kept old code answering after a deploy

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** While the loop awaited entity calls, calls from other entities ran on the old code without end.
- **Cause:** `host.deploy_drain_timeout_ms` applied only while a job was deferred, and an outdated instance that awaits an
  entity accepts entity calls.
- **Fix:** The timeout also starts when an outdated instance with a running handler accepts such a call.
- **Test:** `old_code_that_accepts_entity_calls_is_reset_after_the_deploy_timeout`; the case
  `background_work_keeps_old_code_after_deploy`.
