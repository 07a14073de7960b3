# Memory did not level off under steady load

- **Found by:** the model that ran the [endurance rehearsal](../endurance.md). Another model's run grew by about 0.9 MiB a minute per node.
- **Symptom:** The nodes' memory still rose after 48 minutes.
- **Cause:** Probably the page cache, which fills in steps as a node inherits entities and never returns its frames. With a small cache, that rate did not last.
- **Fix:** None.
- **Test:** None; `scripts/soak` and `scripts/endurance` measure it.

Six nodes ran `pindb bench peak --hold-ttl 120 --hot-rate 300 --cold-rate 100 --cold-read-rate 100 --entities 10000 --max-size-kb 0` for 62 minutes,
with `host.cache_mib=64`, and 120 s for the retention and for idempotency keys. These are medians of the sum over all nodes, in MiB:

| Minutes | 11 to 20 | 21 to 30 | 31 to 40 | 41 to 50 | 51 to 59 |
|---|---|---|---|---|---|
| Anonymous memory, 0.3.0 | 605 | 595 | 612 | 622 | 622 |
| The same, ff88c36 | 627 | 623 | 634 | 642 | 645 |
| The same, with a node paused for 8 s every 2 minutes | 942 | 1,057 | 1,112 | 1,155 | 1,148 |
| Data directories, ff88c36 | 100 | 121 | 120 | 139 | 138 |
| Bucket, ff88c36 | 104 | 107 | 121 | 126 | 145 |

Without faults a node grew by under 0.15 MiB a minute, so a leak of that size is not excluded. The bucket's growth was not attributed.

Another run had seven nodes, `host.cache_mib=16`, 2,048 entities of a fixed size, and a kill, pause, isolation or object store fault every 40 s. The two nodes
that were never killed had 86 to 139 MiB in minutes 5 to 13, and 96 to 124 MiB in minutes 16 to 24. But the largest data directory grew from 70 MiB in
minute 10 to 134 MiB in minute 24. Three of the five nodes that could be killed had 17 to 59 MiB of disk cache files older than 12 minutes, and the
two others had none. Each restart [renewed the ten minutes](restarts_renew_disk_cache_retention.md) for which unused files stay.

A run of e8602416 lasted 95 minutes, with seven nodes, `host.cache_mib=16`, 1,920 entities of a fixed size, 986,051 checked writes and 141 faults, on a busy machine.
The archive verified. These are means of samples about five minutes apart, in MiB, for the two nodes that were never killed:

| Minutes | 21 to 36 | 41 to 62 | 67 to 95 |
|---|---|---|---|
| Anonymous memory of a node | 150 | 156 | 164 |
| The same after 8 s without load | 133 | 136 | 146 |
| The bucket | 300 | 282 | 294 |

Disks stayed at 42 to 77 MiB. Memory still rose by about 0.25 MiB a minute, and no gauge rose with it. Whether that is fragmentation or a leak is not known.
