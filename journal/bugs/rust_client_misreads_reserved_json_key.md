# The Rust client misread a reserved JSON key, and dropped deep exceptions

- **Found by:** the model that fixed [the same key in the change feed](reserved_json_key_stops_rust_feed.md).
- **Symptom:** The result `{"$serde_json::private::RawValue": "[1]"}` was decoded as the `Value` `[1]`. An exception with one deeply nested
  field had no `name` or `code`.
- **Cause:** `Value` treats that key as a marker, and holds at most 127 levels.
- **Fix:** A response that contains the key is decoded through an adapter, which builds each `Value` in the caller's type itself. An
  exception omits only the fields that `Value` cannot hold, and `raw_exception` has its whole text.
- **Cost:** Each response is searched for the key. The client has one `unsafe` cast, and depends on `typeid`.
- **Still open:** For a flattened field, and an enum that is untagged or has its tag inside, serde buffers the content and decodes it
  with a private deserializer. No adapter can reach that. Renaming the key in the text would reach it, but the caller's type could not be renamed back.
- **Test:** Those in clients/rust/src/literal_values.rs and raw_json.rs. `a_value_keeps_reserved_keys_inside_a_tagged_enum` is an expected failure.
