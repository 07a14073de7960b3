# `ctx.step` on a shared instance escapes the deploy's check

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** An order was charged twice, as in [a queued step](queued_step_runs_twice.md), by code whose helper did not name its parameter `ctx`. A rollback was not checked at all.
- **Cause:** The check matched the name `ctx`, and skipped each bundle in the history.
- **Fix:** If a shared class passes `ctx` on, any `step` call outside packages is refused unless its receiver is named `call` or comes from `getCall()`. Only running deployments are exempt from the check. Code of 0.4.0 that is still running keeps the bug: its steps' owner is unknowable, and refusing to load it would stop a running application.
- **Test:** `step_of_a_helper_that_renames_ctx_is_located`
