# A failed write beside large fields blocked a callback

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** An entity cached 6,000 objects. A constraint violation that changed no field failed a waiting call after 5 s.
- **Cause:** Fields over 16,384 values had no hash, which counts as a change, and stale fields admit no callback.
- **Fix:** While another call is in progress, up to 65,536 values are hashed. Admitting the callback instead would let it read a real change.
- **Costs:** Those turns take time in proportion to the fields. Still larger fields remain a trigger of [the reset](rolled_back_field_fails_waiting_calls.md).
- **Test:** `failed_write_beside_large_fields_fails_waiting_calls_only_after_a_change`.
