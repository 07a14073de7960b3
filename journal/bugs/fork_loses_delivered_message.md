# A fork lost a message that was delivered during its backup

- **Found by:** a model that reviewed messages. It was a known issue of 0.5.0.
- **Symptom:** The fork's receiver had not run the message, and its sender no longer had it.
- **Cause:** Each log is copied at its own instant, so the copy had the receipt without the run.
- **Fix:** A backup pauses deliveries while it copies the manifests. A fork of any other copy with deliveries needs `--accept-loss`. See [message-cut.md](../message-cut.md).
- **Cost:** Messages and timers wait during that part of each backup, and for 15 s after a backup that dies in it. A receiver's deletion waits too.
- **Test:** `a_copy_that_is_made_during_a_pause_neither_loses_nor_repeats_a_message`, `a_message_that_circles_during_a_backup_goes_on_once_in_a_fork_of_its_copy`
