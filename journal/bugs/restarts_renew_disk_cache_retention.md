# Restarts renewed the retention of unused disk cache files

- **Found by:** a model that ran a [steady load with faults](memory_grows_under_steady_load.md).
- **Symptom:** With a fault every 40 s, the largest data directory grew by about 4 MiB a minute.
- **Cause:** A part is deleted after 120 sweeps without use, and that count was only in memory. A node that restarted at least every ten minutes kept
  the files of each earlier process until the cache was full.
- **Fix:** Each sweep writes the counts of unused parts to the file `sweep_counts` in the cache, and the next process reads it. Earlier versions delete that file.
- **Rejected:** Modification times say when a file was written, not when it was last used, and would expire the whole cache during a long stop.
- **Cost:** An unsynced write of 20 bytes for each unused part every 5 s.
- **Test:** `unused_files_expire_although_the_node_restarts_every_minute`. The run of 24 minutes was not repeated.
