# Any caller reads a stack trace

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** A page's token got the application's file names and function names with each exception.
- **Cause:** The response had the same text as the log.
- **Fix:** A token with only the scope `call` gets the message up to its first frame, and so does each WebSocket's close reason. The exception's fields stay, since they are how a method reports a refusal.
- **Test:** `a token that can only call gets an exception's fields without its stack trace` in exposure.test.ts.
