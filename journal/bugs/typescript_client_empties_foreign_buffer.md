# The TypeScript client sent another realm's `ArrayBuffer` as `{}`

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Under Jest or `node:vm`, a call succeeded and stored `{}`. So did a `Blob` or a `Promise` in any realm.
- **Cause:** Values were classified with `instanceof`.
- **Fix:** They are classified by `Symbol.toStringTag`. Buffers become blobs, and classes without their contents in fields are refused.
- **Test:** "an object of another realm is encoded or refused like this realm's".
- **Regression:** A subclass of `Map` with a tag of its own then became `{}`, so `instanceof` is checked too.
