# A forced deletion repeats a message

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** A message whose receipt had not reached its sender ran again in the new entity.
- **Cause:** The deletion dropped the inbox without waiting for the senders.
- **Fix:** It copies the inbox's rows to the name's key store. A sender without a row in the next inbox is looked up there. See [Messages](../messages.md).
- **Cost:** Three rows for each sender, and a key lookup for each new sender of a receiver that has ever removed a row.
- **Test:** `random_forced_deletions_neither_lose_nor_repeat_a_message`, `receipts_survive_a_forced_deletion_however_the_receiver_is_created_again`.
