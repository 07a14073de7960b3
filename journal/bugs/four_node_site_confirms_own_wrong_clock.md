# A site of four nodes confirms its own wrong clocks

- **Found by:** a model that tested the startup and libSQL fixes and had not written them.
- **Symptom:** One site (4 of 12 nodes) is 10 minutes ahead, and starts 2 s before the others in a restart of all nodes. In three runs, 16, 20 and 5
  of 20 alarms ran over 5 minutes early, although the object store's clock was correct.
- **Cause:** `can_overrule_store` accepts any four contradicting samples, even if they are all from one site and most registered nodes are unknown.
  A running node had the same mistake: once the other sites were down or cut off, it followed its own site's clocks.
- **Fix:** If the store contradicts a node's first time, or a step of over a second, the node samples all running nodes, or 64 of them. It takes
  their median if the store agrees with that, or if most registered nodes contradict the store. Otherwise it reads the store's clock again, since
  its earlier sample is wrong after a pause of its machine. Limiting the samples per site would have left four wrong clocks in two sites.
- **Cost:** While the store's clock is wrong, a starting node hosts nothing until most registered nodes run.
- **Test:** `four_wrong_clocks_that_start_first_do_not_overrule_the_object_store` and `cluster_time_follows_only_a_majority_of_the_registered_nodes`
  in tests/partial_membership.rs.
