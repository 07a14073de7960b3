# A write was acknowledged within one of two sites (partly open)

- **Found by:** a model that compared the documents with the promises.
- **Symptom:** With the owner and three relays in one site and two relays in another, the loss of the first site lost acknowledged writes.
- **Cause:** Any three relays were a quorum, whatever their sites.
- **Fix:** If exactly two members are outside the writer's site, a commit needs one of them, until an ensemble change drops them. That change
  needs the object store, so a site that is wholly cut off acknowledges nothing. Three or more remote members were always part of any quorum.
  A single one is not awaited, since every write would depend on one machine.
- **Tried:**
  - Waiting only for healthy remote members was rejected unbuilt: an isolated site would resume after 0.8 s.
  - The first build dropped the two members at once. Its test then lost writes that they held, because a recovery ignores former members.
    The writer now archives those first.
- **Measured:** One client wrote in a loop, with 40 ms between the sites, on a busy machine. The first site was then killed, and the second recovered
  with `pindb node remove` and `accept-loss`. Each figure is from one run, with a release build before and a debug build after.

  | | Before | After |
  |---|---|---|
  | Lost writes, without an earlier fault | 15 of 694 | 0 of 69 |
  | Lost writes, after 4 s without the other site and the store | 1,653 of 2,897 | 0 of 69 |
  | Lost writes, after 4 s without the other site only | 3,295 of 3,295 | 601 of 668 |
  | Median write | 2.3 to 2.9 ms | 43 ms |
  | Longest write after both remote relays are killed | 0.01 s | 0.79 s |

  The simulated delay holds messages in the sender, so a real network would lose fewer than the first row's 15. 3,000 simulation seeds pass.
- **Cost:** The last two rows. Writes also stop while both remote relays and the object store are down. Ensembles with at most two members in
  the writer's site confirm as before.
- **Still open:** The third row. Of five relays in two sites, three share a site, and the owner can be there. It cannot tell a cut link from the
  failure of the other two relays, through which writes must continue. So no rule that acknowledges on relays alone closes the gap.
  Writes also do not wait for remote relays that are reachable but slow. A model that had not written the fix saw that once, with 1.5 s per fsync.
- **Left to try:** In that state, acknowledge a write only once it is archived. Every write would take two puts for as long as the other site is down.
- **Test:** crates/protocol/tests/log/remote_members.rs. The case `writes_continue_within_one_site` is an expected failure.
- **Replaced test:** That model found that the case also failed with its fault removed: it required an acknowledged write to be archived at once.
  Its version replaces the case. It destroys the site, recovers in the other one, and has a control without the cut link (testing/cases/site_loss.py).
  The same model found [a gap in the archive step](stopped_remote_relays_lose_earlier_write.md).
