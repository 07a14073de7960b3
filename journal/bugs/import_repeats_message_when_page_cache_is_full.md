# An import drops the inbox while the page cache is full

- **Found by:** a model that tested messages and had not written it.
- **Symptom:** An import answered 200 without the inbox, and the sender's next owner ran a finished message again.
- **Cause:** That of [the dropped timers](restore_drops_timers_when_page_cache_is_full.md).
- **Fix:** The same.
- **Test:** The same, since one loop copies both tables.
