# The TypeScript client ignores misspelled options

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** From JavaScript, `idempotencykey` gave a generated key, so the caller's retry ran twice. A misspelled `prefix` queried all entities.
- **Cause:** Only the types named the options.
- **Fix:** An unknown option of the client, a request, a query, a listing or the change feed is an `invalid_request`.
- **Test:** "a misspelled option is refused before anything is sent" in clients/typescript/test.
