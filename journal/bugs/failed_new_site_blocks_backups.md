# A new site's node that failed to join blocked listings and backups

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** Listings got 503, and backups failed with "has no partition manifest", until a coordinator reloaded the groups.
- **Cause:** The node stored its site's group, but no other node heard of it, so no host created its partitions.
- **Fix:** A listing publishes the groups that its node lacks, and gets `no_owner` only until hosts have claimed them. A copy may
  have a group without partitions if the group is not initialized.
- **Test:** `a_group_that_its_creator_never_published_blocks_neither_backups_nor_listings` in tests/archive_commands.rs.
