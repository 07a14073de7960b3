# A timer that failed after 30 s blocked later messages

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** The timer ran again and again, without an error in the list, and no later message reached its receiver.
- **Cause:** The delivery's deadline counted as a transient error, and the receiver stores nothing of a run without an effect.
- **Fix:** After a deadline with the outcome `unknown`, the sender asks for the receipt until the run has ended. A receipt without progress is a failure of the first message.
- **Cost:** The list shows the deadline as the error, and not the method's exception.
- **Test:** `a_timer_that_fails_after_the_deadline_of_its_delivery_lets_later_messages_pass`
