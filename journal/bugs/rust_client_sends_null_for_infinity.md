# The Rust client sent `null` for an infinite or NaN argument

- **Found by:** a model that tested the clients and had not written them, by reading the code.
- **Symptom:** A method received `null` for an `f32` or `f64` argument that was not finite, and the call succeeded. SQL parameters were suspected too, but were correct.
- **Cause:** serde_json writes such a float as `null`, and its formatter cannot tell that from `None`.
- **Fix:** A serializer adapter writes `{"$float": "..."}` at any depth, as the other clients do. `json!` turns such a float into `Value::Null` before the client sees it.
- **Cost:** One comparison per float. A retry with the application's own key and such an argument has another body after an upgrade of the client, so it is refused.
- **Test:** `call_arguments_keep_infinities_and_nan` and `sql_parameters_keep_infinities_and_refuse_nan`.
