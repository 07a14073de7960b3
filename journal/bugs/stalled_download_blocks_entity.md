# A stalled download blocked its entity for minutes

- **Found by:** a model that read the waits on the ownership path. Another reproduced it with a proxy before the store of a local cluster.
- **Symptom:** For 15 s, the proxy slowed each connection with a large response down to 100 bytes a second, permanently. An entity of 4 MB still
  got 504 after a further 333 s, although new connections were fast. Bodies that stopped completely cost 20 s, and missing headers 1 s.
- **Cause:** Only the wait for the headers was duplicated. Any byte of a body counted as progress, which extended the timeouts of the request and the restore.
- **Fix:** If 64 KiB take over 5 s, the remainder is requested again, and the download continues with the faster response of the same ETag. That
  entity, and one of 40 MB with page faults, now answer within 6 s of the fault's end.
- **Tried:** With only a limit of one duplicate at a time, `failover_never_completes_with_slow_store` failed in 3 of 4 runs: on a slow link nearly every
  part can get a duplicate. A duplicate that is not faster now delays the next by 10 s, and that case passed in 3 of 3 runs. Without any duplicates it
  failed in 2 of 6, when the nodes downloaded over 400 MB after the recovery. That is [another bug](failover_downloads_tail_repeatedly.md).
- **Test:** `downloads_continue_on_another_connection_if_theirs_stalls`, `a_slow_download_does_not_mix_versions_of_an_object`.
