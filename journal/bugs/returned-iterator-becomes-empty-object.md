# A returned iterator becomes an empty object

- **Found by:** a model that tested SQL in entities and had not written it.
- **Symptom:** A method that returned `cursor.map(...)` committed its `DELETE`, and the client received `{}`.
- **Cause:** Only the cursor itself refused to be serialized.
- **Fix:** The JSON of a result or an event refuses any iterator or stream that would become `{}`.
- **Test:** `an_iterator_in_a_result_fails_the_call`
