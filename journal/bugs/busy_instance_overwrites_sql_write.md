# A busy instance overwrites a client's SQL write

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A class cached a balance in a field, and had a pending timer. After an acknowledged SQL write, later calls returned the old balance, and the next deposit overwrote the write.
- **Cause:** The write only marked a busy instance as stale, and held later calls back for 100 ms.
- **Fix:** The write waits for running handlers, and its commit ends the shared instance. [How an instance ends](../instance-endings.md) has the options.
- **Test:** `instance_with_a_timer_does_not_overwrite_an_sql_write` and its neighbors in `instance_endings.rs`; `random_programs`.
- **Cost:** A long poll delays an SQL write, and the requests behind it, by up to 5 s, and is then ended.
