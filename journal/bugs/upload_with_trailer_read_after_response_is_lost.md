# An upload with a trailer that was read after the response never ended

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After a 202, the read of a chunked upload in `waitUntil` hung, and the upload was lost.
- **Cause:** After the trailers, hyper's HTTP/1 server keeps the body's sender if the response is complete and the connection is kept alive. It yields the trailers only after it has dropped that sender.
- **Fix:** The response to a request with a `Trailer` header has `Connection: close`. A trailer without that header still hangs. Closing after every early response to a chunked upload was rejected, because clients may then stop sending.
- **Test:** `tests/applications/worker-streams.test.ts`: "a body with a declared trailer stays readable after the response". `testing/cases/javascript/upload_with_undeclared_trailer_is_lost.py` shows the remainder.
- **Cost:** Such a request ends its HTTP/1.1 connection.
