# The change feed reported an import as deletions

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** A fork or import to a new name appeared as one `deletion` for each MiB.
- **Cause:** The commits that stage its pages leave the name without a database, which the route took for a deletion.
- **Fix:** Only a commit without pages is a deletion. The staging commits stay in the feed, whose sequences are consecutive.
- **Test:** `a_large_fork_is_no_deletion` in tests/end_to_end/change_feed.rs.
