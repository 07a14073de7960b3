# A closure in a default parameter misses assignments

- **Found by:** a model that tested the JavaScript toolchain and had not written it.
- **Symptom:** In `function retry(attempts, hasMore = () => attempts > 0)`, the closure never saw `attempts` fall.
- **Cause:** QuickJS gives the body a copy of each parameter, also one that the body does not declare again.
- **Fix:** `51-parameter-closures.patch` resolves the body's uses of a captured parameter to the original.
- **Test:** `closure_in_a_parameter_list_shares_the_parameters_with_the_body`
