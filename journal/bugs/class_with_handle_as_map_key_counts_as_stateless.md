# A class with a handle as a map's key counts as stateless

- **Found by:** a model that tested instances and had not written them.
- **Symptom:** A lock in a `Map` under `this.ctx.id`, or under a local alias of `ctx`, excluded no other call.
- **Cause:** The check of map keys knew neither `ctx.id` nor local variables.
- **Fix:** The same as for [a lock on `ctx`](lock_on_context_is_not_shared.md).
- **Test:** `handle_that_other_code_can_receive_shares_an_instance`
