# A proxy's copy of a committed call is refused with `not_applied`

- **Found by:** the model that fixed [the same bug for 503 and 504](retrying_proxy_gives_false_not_applied.md).
- **Symptom:** A keyed call commits, its token is revoked, and a proxy's repetition gets 401 with `not_applied`. A 429 does the same.
- **Cause:** Both refusals precede the key's lookup.
- **Tried:** 02cc6cd4 made a keyed 401 `unknown`, and in the clients a keyed 429 from a URL that no route names. Its case passed. It was undone, since
  every overload behind a correct load balancer then had the outcome `unknown`, although the manual promises `not_applied` for a 429.
- **No complete fix is possible:** The copy can also fail in the method while the first request is in transit. A node gets the same requests from a
  caller that retries after `not_applied`, and must run that retry. A client gets the same response through a proxy that repeats nothing. So no error
  through a load balancer could be `not_applied`. The manual forbids a repeating proxy instead.
- **Test:** the cases `repeating_proxy_gets_false_refusal` and `repeating_proxy_delivers_call_after_failure`.
- **Since then:** [A new design](../paths-and-proxies.md) has replaced this one, and its tests.
