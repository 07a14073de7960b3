# An unverified fork accepted a copy that a message had crossed

- **Found by:** the model that wrote the refusal, by reading.
- **Symptom:** With `--no-verify`, a fork of a copy that is no consistent cut could lose or repeat a message without a refusal or a warning.
- **Cause:** The deliveries are found by the verification, and no report counted as no delivery.
- **Fix:** Without a report, a copy that is no cut needs `--accept-loss`.
- **Test:** `a_message_that_circles_during_a_backup_goes_on_once_in_a_fork_of_its_copy`
- **Cost:** So does such a copy of an application without messages.
