# A relay's full file system made commits too large

- **Found by:** a model that tested full disks and had not written the relay.
- **Symptom:** While another program filled one relay's file system, a write of 1 MB got 413 `too_large`, which clients do not retry.
- **Cause:** The capacity that a relay reported to writers included only the growth that the present free space allowed.
- **Fix:** It reports `relay.max_disk_mib`. The commit gets 429, and the reserve still follows the real capacity. A fork or an import whose first commit finds no space gets 429 after 20 s instead of 5 minutes.
- **Test:** `the_reported_capacity_ignores_a_full_file_system`.
