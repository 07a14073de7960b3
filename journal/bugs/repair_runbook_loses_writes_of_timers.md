# The repair runbook lost what timers wrote after the export

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A timer that was due between the export and the import lost its write, and never ran again.
- **Cause:** Stopping the clients stops no timer, alarm or message, and an operator had no command that does.
- **Fix:** `pindb quarantine add` is the first step. It also refuses SQL and keeps the entity from queueing its timers, but lets it record receipts. A precondition on the sequence was rejected: it only detects the write, and a busy entity would never pass it. `host.suspends_scheduled_work` needs a restart, which can lose the only intact copy.
- **Cost:** The quarantine manifest has the field `is_manual` from protocol version 5, so the runbook needs a finished upgrade.
- **Test:** `the_repair_of_a_quarantined_entity_neither_loses_nor_repeats_a_message`, `operator_quarantines_an_entity_until_its_release`.
