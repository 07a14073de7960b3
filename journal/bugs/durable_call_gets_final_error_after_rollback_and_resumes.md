# A durable call's retry gets a final error, and the call resumes

- **Found by:** a model that tested durable methods and had not written it.
- **Symptom:** After a rollback to code without the method, the keyed retry got `unknown_method` with `not_applied`. The call finished once the method was back.
- **Cause:** A call that gets no instance looked only for a stored result. It ignored the stored durable calls, and any error of that lookup.
- **Fix:** The lookup covers both, needs no deployed class, and its error is the answer.
- **Test:** `the_retry_of_an_unfinished_call_gets_no_final_error_while_its_method_is_missing`, `a_retry_gets_its_result_after_its_class_was_removed`.
