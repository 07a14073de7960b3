# An entity named `.` makes `pindb migrate` fail

- **Found by:** a model, as a lead. Another reproduced it.
- **Symptom:** After a write to `Ledger~base64url/Lg`, `pindb migrate Ledger` handles the other entities, fails for `.` and exits with 1. 0.3.0 lacks that
  URL form, but a write to `Ledger/%2E` has the same effect in both versions, so this is no regression.
- **Cause:** Nodes accept the name, and `encode_name` in the Rust client refuses `.` and `..`.
- **Fix:** None, and none was tried, for lack of time.
- **Left to try:** Have the clients send those two names in the `~base64url` form.
- **Test:** The case `dot_name_fails_migrate`, an expected failure.
