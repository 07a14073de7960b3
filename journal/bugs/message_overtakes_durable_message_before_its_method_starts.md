# A message overtook a durable one whose constructor had failed

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** `cancel` ran before `open`, which had been sent first. An ordinary message was `stopped` by one failure of the constructor.
- **Cause:** The inbox row and the durable call were stored at the end of the first turn, which had run only the constructor.
- **Fix:** A message's run begins when its method is entered. Nothing of it is stored before.
- **Test:** `messages_start_once_and_in_order_whichever_constructors_and_first_turns_fail`
