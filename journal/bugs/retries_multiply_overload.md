# Retries multiply an overload

- **Found by:** a model that fixed the clients' copies, by reading the retry budget.
- **Symptom:** At 40,000 holds/s on one flight, 240,000 calls caused 206,000 refusals, against 123,000 after the fix.
- **Cause:** Each successful retry earned two more, so retries grew until half of all attempts were refused. Calls to healthy hosts also earned tokens for an overloaded one.
- **Fix:** [Each owner has its own budget](../slow-owners.md#the-retry-budget), and a retry earns only half a token while that owner refuses calls.
- **Test:** `retries_add_a_tenth_to_an_overload_and_end_soon_after_it`, and "an overloaded owner gets no tokens from the calls to another" in clients/conformance.
