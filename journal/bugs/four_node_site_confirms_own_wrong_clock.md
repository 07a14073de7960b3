# A site of four nodes confirms its own wrong clocks (open)

- **Found by:** a model that tested the startup and libSQL fixes and had not written them.
- **Symptom:** One site (4 of 12 nodes) is 10 minutes ahead, and starts 2 s before the others in a restart of all nodes. In three runs, 16, 20 and 5
  of 20 alarms ran over 5 minutes early, although the object store's clock was correct.
- **Cause:** `can_overrule_store` accepts any four contradicting samples, even if they are all from one site and most registered nodes are unknown.
- **Tried:** No fix, since it was found too late for this build. [The earlier fix](minority_site_confirms_own_wrong_clock.md) covers only fewer than four wrong clocks.
- **Left to try:** Count at most three samples of one site toward those four, as `select_peers` does with three running sites, and otherwise require a majority
  of the registered nodes. If the store's clock is wrong, a site would then wait for other sites before it hosts entities.
- **Test:** the case `four_node_site_confirms_own_wrong_clock`.
