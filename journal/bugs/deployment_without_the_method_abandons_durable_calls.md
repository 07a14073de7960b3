# A deployment without the durable method abandons its calls

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** After about 55 minutes of a deployment in which their method was not durable, unfinished calls were abandoned with their earlier steps committed.
- **Cause:** Each resumption counted, also one that could run nothing.
- **Fix:** Such a resumption does not count. It is repeated after 16 times the alarm's first delay, not the maximum, so that a rollback takes effect soon. A call that ends its own instance in every run is still abandoned, since it would otherwise repeat forever.
- **Cost:** One commit for each such call and delay, until a deployment finishes it.
- **Test:** `a_call_outlasts_a_deployment_in_which_its_method_is_not_durable`
