# A retry read the fields of its refused attempt

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** A deferred foreign key refused a keyed increment beside a long poll. The retry stored 2.
- **Cause:** The key was not stored, and the retry ran on the same instance.
- **Fix:** One condition now decides both the outcome `unknown` and the storing of the key. A reset with a permanent error also stores it if no search was possible,
  and any reset but a refusal of the log does so if another entity is using the isolate; `random_programs` failed once under load for lack of a search.
  The first fix only moved the retry to a new instance, so a value in a module-level queue was still stored twice.
  In 25 s of random programs on a cluster, 44 keyed calls that were not durable had a different result for their retry before, and 0 after.
- **Costs:** A new attempt needs a new key.
- **Test:** `retry_of_a_permanent_refusal_in_the_first_turn_gets_the_same_error`, `permanent_refusal_stores_the_key_if_the_heap_is_too_large_for_a_search` and
  `retry_after_a_constraint_violation_does_not_read_the_fields_of_its_first_attempt`.
