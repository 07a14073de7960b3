# `ctx.step` on a shared instance escapes the deploy's check

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** An order was charged twice, as in [a queued step](queued_step_runs_twice.md), by code whose helper did not name its parameter `ctx`. A rollback was not checked at all.
- **Cause:** The check matched the name `ctx`, and skipped each bundle in the history.
- **Fix:** If a shared class passes `ctx` on, any `step` call outside packages is refused unless its receiver is named `call` or comes from `getCall()`. Only running deployments are exempt from the check. The first start on a bucket of 0.4.0 or earlier checks the running code too, before it raises the version. Such code keeps the bug if 0.5.0 has upgraded its cluster: its steps' owner is unknowable, and refusing to load it would stop a running application.
- **Test:** `step_of_a_helper_that_renames_ctx_is_located`, `an_upgrade_is_refused_while_the_running_code_has_a_plain_step_on_a_shared_instance`
