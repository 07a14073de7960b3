# A committed call got `not_applied` through a proxy that repeats requests

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Behind nginx with `proxy_next_upstream non_idempotent`, the owner died after the commit, and the client reported
  `not_applied`.
- **Cause:** The clients sent `Pindb-Outcome: request` to every URL, although they cannot see a proxy's copies.
- **Fix:** The header goes only to a URL that a route has named. The cost: through a load balancer, or without direct routing, a
  keyed 503 or 504 is `unknown`. A copy that gets 401 or 429 before its key's lookup still says `not_applied`. Distrusting those
  would make every refusal behind every load balancer `unknown`, so that part stays open, and the manual forbids such a proxy.
- **Test:** `only_a_request_to_an_advertised_url_asks_for_the_outcome_of_one_request` and its counterparts in TypeScript and Python;
  the open part has the case `repeating_proxy_gets_false_refusal`.
