# A forwarded overload had no goodput, and no call got 429

- **Found by:** a model that audited pindb on one-core machines and had not written it ([finding 7](../independent-audit.md)). It did not recur there.
- **Symptom:** Two nodes forward 6,000 calls a second, with a timeout of 2 s, to 80 entities of one owner. The owner is pinned to a core that it
  shares with busy loops. With none or 10 of those, the excess got 429. With 32, 73,911 of 73,920 calls got `no_owner` on 0.3.0, and 71,202 of
  71,209 on ff88c36. None got 429, and there was no failover.
- **Cause:** Only the owner's refusal started a forwarding node's credits, and a reply after the call's deadline is discarded. Once the backlog in
  the connection was longer than the timeout, no refusal counted, so nothing reduced the load that kept it that long.
- **Fix:** 64 calls in a row that time out without a reply start the credits too. They apply only to calls with a similar timeout, so calls that
  can wait for a paused owner's successor still do. Timely replies add credits, and slow ones remove them.
- **Tried:** At first the limit ended a second after the next reply. With cheap calls the owner sends few grants, since its backlog is in the
  connection, so the collapse returned about every 7 s and 29% of the calls timed out.
- **Cost:** The calls that were sent before the first timeouts still time out. While a failover takes longer than the calls' timeout, a busy
  handler's forwarded calls get 429 at once instead of `no_owner` at their deadlines. Each forwarded call takes one more lock.
- **Test:** `a_node_limits_its_calls_to_an_owner_that_does_not_reply_in_time`, `a_series_of_timeouts_limits_calls_with_similar_timeouts`,
  `the_credits_after_timeouts_follow_the_duration_of_replies`.

One run of 30 s each, with debug builds, 24 busy loops and calls that only insert a row:

| Build | 200 | 429 | `no_owner` |
|---|---|---|---|
| Before | 394 | 2,102 | 137,064 |
| After | 34,378 | 112,736 | 13,602, all sent in the first 5 s |
