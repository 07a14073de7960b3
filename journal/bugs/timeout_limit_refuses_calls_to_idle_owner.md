# After a pause, a forwarding node refused long polls to an idle owner for a minute

- **Found by:** a model that tested [the limit on forwarded calls](forwarded_overload_has_no_goodput.md) and had not written it.
- **Symptom:** After a pause of 4 s, most of 200 clients' long polls got 429 for up to 60 s.
- **Cause:** Each slow reply removed a credit, also if its handler only awaited, while the few fast replies prolonged the limit.
- **Fix:** A backlog in the connection delays calls in order. So a slow reply adds a credit if a later call has already had a timely one.
- **Test:** `a_slow_reply_after_the_timely_reply_of_a_later_call_adds_a_credit` in crates/flow-control/src/credits.rs.
