# An entity named `.` makes `pindb migrate` fail

- **Found by:** a model, as a lead. Another reproduced it.
- **Symptom:** After a write to `Ledger~base64url/Lg`, `pindb migrate Ledger` handles the other entities, fails for `.` and exits with 1. 0.3.0 lacks that
  URL form, but a write to `Ledger/%2E` has the same effect in both versions, so this is no regression.
- **Cause:** Nodes accept the name, and `encode_name` in the Rust client refuses `.` and `..`.
- **Fix:** The Rust client, and thus every command, sends those two names in the `~base64url` form.
- **Test:** `names_that_a_url_would_change_are_encoded_or_refused`, in clients/rust/tests/client/retries.rs.
