# An upload with a trailer that was read after the response never ended

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After a 202, the read of a chunked upload in `waitUntil` hung, and the upload was lost.
- **Cause:** After the trailers, hyper's HTTP/1 server keeps the body's sender if the response is complete and the connection is kept alive. It yields the trailers only after it has dropped that sender.
- **Fix:** The body also ends when hyper starts the timer for the next request's head, which it does only after it has passed on the whole body. A first fix sent `Connection: close` to a request with a `Trailer` header, and missed undeclared trailers. Closing after every early response to a chunked upload was rejected, because clients may then stop sending.
- **Test:** `tests/applications/worker-streams.test.ts`: "a body with an undeclared trailer stays readable after the response", and the same with a declared one.
- **Cost:** One clock read and one lock for each public HTTP/1 request, not measured. It depends on when hyper starts that timer, which the test checks.
