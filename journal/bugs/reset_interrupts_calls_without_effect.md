# A reset interrupted keyed calls that had no code left

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** After one `localeCompare()` and a deploy, the retries of all long polls got `call_interrupted`.
- **Cause:** The cached collator counted as the call's code, and one match applied to every call.
- **Fix:** The default collator and formats are not tracked. The one garbage collection gives a result for each call; a match applies to all only if the instance is reachable too. The message no longer claims a commit.
- **Still open:** A library's lazily created function cannot be told from a queued one, so the one call that created it is interrupted.
- **Test:** `reset_gives_each_waiting_call_its_own_outcome`.
