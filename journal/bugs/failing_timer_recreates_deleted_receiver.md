# A failing timer created its receiver

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** A deleted entity came back, empty, at each retry of a timer that failed on it.
- **Cause:** The receiver recorded the skipped position in an inbox row, whose commit creates the database.
- **Fix:** An absent receiver commits a deletion record. Its higher sequence refuses late copies of the delivery, which writing nothing would have run twice.
- **Test:** `failed_timers_neither_delay_a_message_nor_create_their_receiver_and_then_run_once`, `a_late_copy_of_a_skipped_timer_does_not_run_on_a_receiver_that_was_absent`
