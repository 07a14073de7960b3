# A proxy's copy of a committed call was refused with `not_applied`

- **Found by:** the model that fixed [the same bug for 503 and 504](retrying_proxy_gives_false_not_applied.md).
- **Symptom:** A keyed call committed, its token was revoked, and its repetition got 401 with `not_applied`. A 429 does the same.
- **Cause:** Both refusals precede the key's lookup.
- **Fix:** A node's 401 for a token is `unknown` under the conditions of a 503. The clients take a keyed request's 429 as `unknown` unless a
  route has named the URL. A node's 429 keeps `not_applied`, which the manual promises for overload, and which is true of that request.
- **Cost:** With a wrong token, and after a 429 through a load balancer or without direct routing, a failed `call` is `unknown`.
- **Still open:** The copy fails in another way, and the first request is still in transit (case `repeating_proxy_delivers_call_after_failure`).
  A node gets the same requests from a caller that retries after `not_applied`, and must run that retry. A client gets the same response through a
  proxy that repeats nothing. So the only fix is that no error through a load balancer is `not_applied`. The manual forbids a repeating proxy instead.
- **Test:** `a_keyed_call_with_an_invalid_token_is_unknown`, and `a_keyed_429_is_unknown_unless_a_route_names_the_url` in all three clients.
  TypeScript's "no error resolves an earlier request with the caller's key" expected `not_applied` for such a 429. The new test expects that of an advertised URL.
