# The tutorial breaks the test of `pindb init`

- **Found by:** a model that tested the manual and had not written it.
- **Symptom:** `npm test` failed after the first step.
- **Cause:** The tutorial replaced the class, but not its test.
- **Fix:** It replaces both.
- **Test:** tutorial.test.ts runs `npm test`.
