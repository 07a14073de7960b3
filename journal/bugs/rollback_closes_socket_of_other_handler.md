# Another call's rollback closes a hibernatable socket

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** Each socket whose handler was waiting closed with 1013 when an unrelated call violated a constraint.
- **Cause:** The connection treated every failed delivery as fatal.
- **Fix:** A handler without an effect starts again, at most twice. The end of one that has replied is logged, and its socket stays open.
- **Test:** `socket_with_a_waiting_handler_outlives_the_rollback_of_another_call`.
- **Cost:** One copy of each text message.
