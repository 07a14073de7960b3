# A 503 showed callers the bucket's URL

- **Found by:** a model that tested pindb and had not written it.
- **Symptom:** A call whose entity could not be restored got the bucket's URL and an object's key in its error.
- **Cause:** The S3 client's message was passed on whole.
- **Fix:** The error of a restore or a page read loses each word with a slash, and the node logs the whole message.
- **Test:** crates/archive/src/error.rs.
