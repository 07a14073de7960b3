# A timed key runs twice after the lifetime is raised

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** A key expired, the nodes restarted with a longer lifetime, and the retry ran again.
- **Cause:** The removal of a key at the end of its lifetime wrote no watermark.
- **Fix:** Every removal writes it, also that by a deletion or a replacement. A key store that has expired as a whole leaves no row for one, so a claim with a longer lifetime than the previous owner's records [a floor](../key-lifetime.md#a-raised-lifetime-after-a-key-store-has-expired) in the partition manifest.
- **Cost:** One more row write in each expiry run that removes keys, at most every 32nd insert. Busy entities already paid that.
- **Test:** `a_timed_key_stays_expired_after_the_lifetime_is_raised`, `a_timed_key_of_a_cleared_key_store_stays_expired_after_the_lifetime_is_raised`, `no_timed_key_runs_twice_among_owners_with_random_lifetimes`.
