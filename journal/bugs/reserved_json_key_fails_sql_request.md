# A key that serde_json reserves failed a SQL request

- **Found by:** the model that fixed [the same key in the change feed](reserved_json_key_stops_rust_feed.md).
- **Symptom:** A parameter named `$serde_json::private::RawValue` got 400, as in 0.3.0.
- **Cause:** serde_json's `RawValue` refuses that key.
- **Fix:** A batch is parsed with the client's `RawJson`, which can now borrow. The other uses of `RawValue` hold scalars or manifests.
- **Cost:** `pindb-runtime` depends on `pindb-client`.
- **Test:** `a_parameter_can_have_the_name_that_serde_json_reserves` in crates/runtime/tests/runtime/sql_batches.rs.
