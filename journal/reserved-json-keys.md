# serde_json's reserved keys in the Rust client

A `serde_json::Value` reads `{"$serde_json::private::RawValue": "[1]"}` as `[1]`. The adapter of 0.4.0 replaced each nested `Value` with an
`unsafe` transmutation, in 215 lines, but could not see into flattened fields or tagged and untagged enums, which serde buffers.

| Option | Result |
|---|---|
| Decode a copy whose reserved values are invalid, and refuse if that fails | Unsound: an untagged enum falls through to another variant. |
| Keep a top-level `Value` exact through `Any` | It needs `T: 'static`, which breaks generic callers. |
| Refuse any text that contains the key | A user's string would block the entity's results. |
| **Refuse a result with such an object key, unless the type is `RawJson`** | Chosen. `RawJson::to_value` gives the exact `Value`. |

SQL results, events and exceptions need no check, since their types contain no `Value` that serde_json decodes. A call's result is now scanned once more;
that cost was not measured. `a_result_is_exact_or_refused_for_a_reserved_key` checks 2,000 random values in three spellings and four types.
