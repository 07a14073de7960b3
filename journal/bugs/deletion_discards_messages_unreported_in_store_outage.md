# A deletion in an outage discards messages without reporting them

- **Found by:** a model that tested messages and had not written it.
- **Symptom:** A deletion of a partly paged-in entity answered `{"deleted": true}` without `discarded_message_count`, and five timers were gone.
- **Cause:** Every error of the count became 0.
- **Fix:** The error fails the deletion. Only a forced one goes on, and only after proven damage.
- **Test:** `a_deletion_in_an_outage_counts_its_messages_or_fails`.
