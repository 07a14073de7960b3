# A read waited 10 s behind another client's delayed call

- **Found by:** a model that ran the changed tests repeatedly on a loaded machine, and had not written the delay of events.
- **Symptom:** Two tests in steps.rs failed in 12 of 600 runs, each after 10 s. A read that the delay of events exempts had waited until the delay ended, and the step that waited for it was restarted.
- **Cause:** A job that arrives while its entity waits for an isolate, for pages or for a cancellation is deferred. Only the first deferred job was resumed, and that was the delayed call.
- **Fix:** During the delay, a deferred read, SQL request or alarm passes the delayed jobs of other clients and streams, as it would have on its arrival.
- **Test:** `a_deferred_read_overtakes_the_delayed_call_of_another_client`.
- **Cost:** While events are delayed, each job scans the deferred ones once. Other calls pay nothing.
