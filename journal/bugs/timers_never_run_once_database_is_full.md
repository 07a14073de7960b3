# Timers never ran once their database was full

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** No due timer ran, although their delivery would have freed the space.
- **Cause:** Queueing a timer moves its row, which can split a page. The size limit rolled back the whole step each time.
- **Fix:** The runtime's own changes of the outbox and the inbox may pass the limit by half of an export's allowance. A step whose commit is too large is repeated with half as many timers and reports.
- **Test:** `timers_run_although_their_database_is_full`
