# Arguments that workerd converts are refused

- **Found by:** a model that tested the Durable Object API and had not written it.
- **Symptom:** `getByName(42)`, and a `Date` or another object as an SQL parameter, threw.
- **Cause:** A `DurableObject` had the checks of an `Entity`.
- **Fix:** Its names and its SQL's objects become text. An unpaired surrogate in SQL or in a key stays refused, because workerd stores invalid UTF-8 for it. So does the name `undefined`, which would give every such caller one entity.
- **Test:** The scenarios `convertNames` and `convertSqlArguments` of compatibility.test.ts.
