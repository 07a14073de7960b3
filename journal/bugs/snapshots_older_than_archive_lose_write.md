# Snapshots of all relays that were older than the archive lost a write

- **Found by:** a model that tested the relays on volume images and had not written them.
- **Symptom:** After a crash of all nodes, the relays started on snapshots from 15 s earlier. The recovery closed the log without its last write, although the archive had a batch that no relay had.
- **Cause:** The seal replies were never compared with the manifest's archived index.
- **Fix:** If every tail ends before that index, and three are not empty, those members count as lost. A restarted relay reports the tail of its disk, which a read of the manifest used to advance. Snapshots from after the last segment stay undetectable ([exit records](../exit-records.md)).
- **Test:** `tails_that_all_end_before_the_archive_block_the_recovery`.
