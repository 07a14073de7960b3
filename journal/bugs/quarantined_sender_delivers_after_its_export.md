# A repair lost a timer of a quarantined sender, or repeated its messages

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A timer that failed after its sender's export never ran after the import. With the receiver recreated before the sender, messages ran twice.
- **Cause:** The quarantine stopped only the queueing of timers, so the outbox moved past the exported one. The import revived a postponed or stopped message at its old position, which the receiver had passed and so counted as delivered. A recreated receiver has no inbox, and ran the revived messages again.
- **Fix:** A quarantined sender delivers nothing. It only asks for the receipts of earlier deliveries, and its export waits for them. Recording no receipt at all would block the deletion of each receiver, and so the repair of two entities that send to each other.
- **Test:** `a_repair_of_both_ends_in_any_order_runs_each_message_once` and `the_export_of_a_quarantined_sender_waits_for_an_unreachable_receiver`.
- **Cost:** The sender's messages wait until its release, and its export waits for a running message or an unreachable receiver.
