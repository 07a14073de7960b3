# Single calls of built-ins outlasted the CPU limit

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** `indexOf`, `flat`, `normalize` and `JSON.stringify` held their entity for many times the limit.
- **Cause:** They did not poll for interrupts, and `normalize` sorted combining marks in quadratic time.
- **Fix:** String searches, `flat`, `JSON.stringify` and the encoder of results poll. ICU sorts the marks of a text of over 1,024
  code units before QuickJS normalizes it.
- **Test:** `a_single_call_of_a_slow_builtin_hits_the_cpu_limit` and
  `a_long_run_of_combining_marks_is_normalized_and_compared_within_the_cpu_limit`; the case `known_builtin_outlasts_cpu_limit`.
