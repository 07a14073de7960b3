# A duplicate insert reset an instance that could be restored

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** A long poll got 503 after another call had failed on a constraint, with a query builder or a long concatenated string.
- **Cause:** A function in cyclic garbage counted as background work. Reading a rope flattens it, which changed its hash.
- **Fix:** Garbage is collected before that decision, and a rope is hashed by its content.
- **Costs:** A collection for such a failure. A heap over 8 MiB is not collected, so its instance is still reset.
- **Test:** `function_in_cyclic_garbage_does_not_prevent_a_restoration` and `later_call_reads_no_change_and_only_an_irreversible_one_fails_waiting_calls`.
