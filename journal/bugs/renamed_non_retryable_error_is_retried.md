# A renamed `NonRetryableError` was retried by an enclosing step

- **Found by:** a model that reviewed the options of steps.
- **Symptom:** A subclass with its own `name` ended the attempts of its step, but not those of an enclosing step or of a calling entity's step.
- **Cause:** Both receive a clone, which kept the name and lost the class.
- **Fix:** A clone of such an error has a marker, and is a `NonRetryableError` again. So is the copy that replaces an error with a field that cannot be cloned.
- **Test:** `a_renamed_non_retryable_error_is_final_in_nested_steps_and_across_entities`.
