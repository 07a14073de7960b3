# A lock on `ctx` is not shared

- **Found by:** a model that tested instances and had not written them.
- **Symptom:** Five concurrent increments under a lock all succeeded, and one was stored. A package, or a helper whose parameter was not named `ctx`, kept the lock under `ctx`.
- **Cause:** The analysis looked for such code by name and skipped packages, so the class got an instance per call, each with its own `ctx`.
- **Fix:** A class that lets other code receive `ctx` or one of its objects shares an instance. See [the design](../escaping-handles.md).
- **Cost:** Such a class loses its instance per call at its next deploy, unless it declares it. Bundles have format 3.
- **Test:** `handle_that_other_code_can_receive_shares_an_instance`, `random_class_shares_exactly_if_its_calls_can_observe_each_other`, testing/upgrade/application_upgrade.py
