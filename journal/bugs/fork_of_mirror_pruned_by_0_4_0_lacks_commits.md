# The fork of an incomplete mirror silently lacked commits

- **Found by:** a model that tested copies from sync tools and had not written the fork.
- **Symptom:** A sync tool's last run had mirrored the expiry of segments, but not the later partition manifests. If 0.4.0 had pruned the log, the fork exited with 0 and lacked commits.
- **Cause:** Such a log does not record the partitions of its pruned segments, and the fork guessed from gaps and newer layers.
- **Fix:** Both guesses are deleted. A fork or backup of such a copy is refused unless `--accept-loss` is given.
- **Cost:** A complete copy of such a log needs the option too.
- **Test:** `a_mirror_of_a_log_that_version_0_4_0_has_pruned_loses_nothing_silently`.
