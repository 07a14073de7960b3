# Two rolled-back relays beside a lost one lost a write

- **Found by:** a model that tested the relays on volume images and had not written them.
- **Symptom:** Three relays had a write. One returned with an empty disk, and two on snapshots from a second earlier, or with a data file that was overwritten after a power loss. The next read got 200 without the write.
- **Cause:** A recovery that heard every member tolerated one lost member, so it relied on two disks that it could not check.
- **Fix:** Without members − 2 running members, none may be lost ([exit records](../exit-records.md)).
- **Cost:** One lost disk beside two power losses now needs `pindb recovery accept-loss`.
- **Test:** `two_rollbacks_beside_a_lost_disk_lose_no_commit` in the model, and `a_copied_disk_counts_as_lost`.
