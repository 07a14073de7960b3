# An endless loop fails the calls of other entities

- **Found by:** it was a known issue in the README.
- **Symptom:** Calls that have written, and await in the isolate of an interrupted turn, get 503.
- **Cause:** An interrupt discards the isolate, and only a call without an effect can start again.
- **Fix:** None. These were considered, and not built:
  - Keeping the isolate, also with an error that `finally` blocks see. The interrupt can land in the middle of any update of a
    module-level variable, those of the built-ins included. The other calls could then answer wrongly instead of failing.
  - Keeping it only if the turn changed nothing that others can reach. QuickJS has no write barrier that would tell.
  - An isolate for each instance that awaits. Each needs a copy of the application's modules ([isolates](../javascript-isolates.md)).
- **Test:** The case `endless_loop_fails_other_entities`, which is expected to fail.
