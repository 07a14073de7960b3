# An owner built on a rolled-back partition manifest

- **Found by:** a model that read the code after earlier fixes.
- **Symptom:** A running owner saved no copy of a manifest that had been rolled back, so the runbook's repair was unavailable. A checkpoint without a layer could raise that manifest to its epoch record, and hide the loss.
- **Cause:** An owner applied its changes to whichever version was stored.
- **Fix:** A stored version that precedes the owner's view is damage: it is left unchanged, and the owner saves its copy. So is a version below the base of a failed put, which was retried forever.
- **Test:** `owner_saves_a_copy_of_a_rolled_back_manifest_and_never_changes_that`.
