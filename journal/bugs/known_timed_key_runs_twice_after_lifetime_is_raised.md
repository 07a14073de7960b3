# A timed key runs twice after the lifetime is raised (partly open)

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** A key expired, the nodes restarted with a longer lifetime, and the retry ran again.
- **Cause:** The removal of a key at the end of its lifetime wrote no watermark.
- **Fix:** Every removal writes it, also that by a deletion or a replacement. A key store that has expired as a whole leaves no row for one, so its keys remain open. A row for each such name would never be freed; the alternative is a cluster-wide record of every lifetime that a node has used.
- **Cost:** One more row write in each expiry run that removes keys, at most every 32nd insert. Busy entities already paid that.
- **Test:** `a_timed_key_stays_expired_after_the_lifetime_is_raised`, and the expected failure `a_timed_key_of_a_cleared_key_store_stays_expired_after_the_lifetime_is_raised`.
