# The retries of long calls keep their tokens

- **Found by:** a model that tested overload and had not written it.
- **Symptom:** After a load balancer's restart, a write waited behind the retries of 400 long polls until it failed.
- **Cause:** A retry returned tokens only when its call ended.
- **Fix:** A retry that has not failed 250 ms after it was sent returns them.
- **Test:** "the retry of a long call does not keep its token" in clients/conformance.
