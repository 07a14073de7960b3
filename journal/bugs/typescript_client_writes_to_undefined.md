# The TypeScript client wrote to an entity named "undefined"

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `getEntity("Ledger", undefined)` gave every such caller one shared entity.
- **Cause:** The path converted the name to a string.
- **Fix:** A class, entity or method name that is not a string is refused. The Python client already raised a `TypeError`.
- **Test:** "a name that is not a string is refused".
