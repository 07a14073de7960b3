# A `MessagePort`'s listener receives nothing without `start()`

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** Code for workerd waited forever for a message.
- **Cause:** The port followed the HTML Standard.
- **Fix:** Until `start()`, a message stays queued until a listener has received it.
- **Test:** `holdMessagesForListener` in `web-apis.test.ts`
