# A paused deploy removed a class that had gained an entity

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** The deploying node paused for 17 s after its check. A write to the class was acknowledged, and the deploy then succeeded.
- **Cause:** The hosts' hold expired after 15 s, but nothing stopped the later write of the manifest.
- **Fix:** A hold no longer expires. After 15 s its hosts raise the manifest's version, so the deploy's conditional write fails, and the load of that version ends the hold. A check of the time before the write was rejected, since a pause can follow it.
- **Cost:** That version reloads the code on every host. Without the object store, the empty class stays held.
- **Test:** `a_stalled_deployment_holds_calls_from_entities_and_fails_once_its_hold_has_ended` in tests/end_to_end/deployments/faults.rs.
