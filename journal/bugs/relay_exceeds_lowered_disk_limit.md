# A relay ignored a lowered disk limit

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** With `relay.max_disk_mib` lowered to 8, a relay kept over 70 MiB.
- **Cause:** The limit bounded only growth.
- **Fix:** An unreferenced file is removed while the relay exceeds the limit, or if the file takes more than a quarter of it.
- **Test:** `files_beyond_a_lowered_limit_are_removed_once_trimmed` in crates/relay. The case is
  `relay_exceeds_lowered_disk_limit`.
