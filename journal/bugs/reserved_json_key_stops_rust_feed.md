# A key that serde_json reserves stopped the Rust client's change feed

- **Found by:** a model that tested applications and had not written the code.
- **Symptom:** One event with the first key `$serde_json::private::RawValue` made `pindb changes` fail on its page for good.
- **Cause:** serde_json's `RawValue` refuses that key, even if it is escaped, and its `Value` parses the key's string in place of the
  object.
- **Fix:** `RawJson` holds any JSON text. It carries events, exceptions, a bundle's variables, and the arguments and results of `pindb
  call`. [Results of the type `Value`](rust_client_misreads_reserved_json_key.md) were fixed later.
- **Test:** Those in clients/rust/src/raw_json.rs, crates/javascript/src/bundle.rs and src/call.rs.
