# The test clock ran timers that a node drops

- **Found by:** a model that tested the test kit and had not written it.
- **Symptom:** A timer of 15 minutes that outlived its call or response ran under `advanceTime`, but never in real time.
- **Cause:** Timers followed the test clock, and the limits on background work the real one.
- **Fix:** A timer that is due after the limit on the test's clock ends its instance or invocation. That clock does not count while an entity's call runs, since deadlines keep the real time.
- **Test:** "background work ends at its time limit, as in real time" in clients/typescript/test/testing.test.ts.
