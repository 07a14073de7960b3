# A write was acknowledged within one of two sites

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
- **Second fix:** The third row remained, as did remote relays that are reachable but slow, and a single remote relay. An owner cannot tell a cut link from
  the failure of the other site, so no rule on relays alone closes that gap. While the cluster has a relay outside the writer's site, a record is now completed
  only once a remote member holds it or it is archived. Without a healthy remote member, the writer uploads at once, but at most every 200 ms, which bounds
  the number of segments. A relay counts until it is removed, and so does a registered node that has not started since a restart of all nodes.
- **Its cost:** Eight clients wrote in a loop, on a debug build and a busy machine, in one run. With both sites, the median was 16 ms. With the other site
  killed and 40 ms per request to the store, it was 210 to 380 ms, the maximum was 1.2 s, and none of 2,282 writes failed. After `pindb node remove` it was 19 ms.
  Writes stop while no remote relay and no object store is reachable, whichever failed first. A single remote relay is now awaited. Ensembles with at most
  two members in the writer's site confirm as before.
  A host that knows no remote relay at its start lists the registrations before it opens its log.
- **Test:** crates/protocol/tests/log/remote_members.rs. The tests that use `start_with_archive_fallback` cover the second fix. The case
  `writes_continue_within_one_site` passed and is deleted.
- **Replaced test:** That model found that the case also failed with its fault removed: it required an acknowledged write to be archived at once.
  Its version replaced the case. It destroyed the site, recovered in the other one, and had a control without the cut link.
  The same model found [a gap in the archive step](stopped_remote_relays_lose_earlier_write.md).
