# A call ran after its resend had reported `not_applied`

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** A resend with the first request's key failed with `not_applied`, and the first request, held by a paused node, was
  applied later.
- **Cause:** The clients took four error codes as proof that no request with the key had or would have an effect.
- **Fix:** Every failure with a caller's key is `unknown`. That is also the cost: only a success resolves an outcome. Storing
  clean failures was rejected, because a retry after `not_applied` must be a new attempt.
- **Test:** `no error resolves an earlier request with the caller's key` and its Python and Rust forms; the case
  `resolved_not_applied_call_is_applied_later`.
