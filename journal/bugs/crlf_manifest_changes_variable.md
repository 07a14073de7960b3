# CRLF in pindb.toml changed a variable

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A multi-line string under `[vars]` kept each carriage return.
- **Cause:** The TOML parser keeps the line endings inside a string.
- **Fix:** CRLF is read as LF, also in `secrets.toml`.
- **Test:** `crlf_in_a_multi_line_string_is_read_as_lf`, in crates/javascript/src/bundler/manifest.rs.
