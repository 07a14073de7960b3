# Large keyed results of a new name were served one at a time

- **Found by:** a model that tested the fixes of [key stores](../key-stores.md) and had not written them.
- **Symptom:** With sites 100 ms apart, 155 and 172 of 300 keyed calls that returned 70 KB from a never-written name got 504 after 15 s.
- **Cause:** The entity's first commit did not copy an unconfirmed result above 64 KiB, so the entity waited a quorum round trip after each one.
- **Fix:** That commit copies up to 8 MiB of such results, and at most a quarter of the commit limit and of the database limit. Jobs wait only beyond that.
- **Cost:** A first write during such a burst is larger by that much, and the results are in memory until they are confirmed.
- **Test:** `large_results_share_a_round_trip_as_far_as_the_first_commit_can_copy_them`.
