# `StringDecoder` returns the byte values of a `Uint8Array`

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** A body's chunk decoded as "104,105" instead of "hi".
- **Cause:** The package calls `chunk.toString(encoding)`.
- **Fix:** A wrapper passes every view as a `Buffer`, adds `base64url`, and resets the state at `end`.
- **Test:** `observeStringDecoder` in `node-apis.test.ts`
