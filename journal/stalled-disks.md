# Stalled disks

A host waited without a bound for its spill files, and a standby for its disk cache. With a frozen file system or hung reads, calls timed out for as long as the
fault lasted, while the host kept its lease and `/readyz` answered 200. A disk that returned errors did no such harm.

## The rule

Every wait for these files has a timeout, after which the operation fails as on a disk that returns errors. Until that operation returns, no other of its kind
(read or write) starts. That bounds the blocked threads, and a late write cannot overwrite a newer one.

| Files | Timeout | Why |
|---|---|---|
| The disk cache | 1 s | A timeout costs one read of the object store. It drops no block and no prepared page, so a busy disk causes no new seeding. |
| The spill files | 5 s | A timeout can fail a call, and make its database be restored. |
| The deltas of a restore to an earlier commit | 20 s | They exist nowhere else. |

## Options

| Option | Verdict |
|---|---|
| Watch the running system calls, and put the host on probation | Not built. The blocked turns would keep their threads, isolates and entities, so the host could not serve the Worker either. Probations are limited to a quarter of a site, and a busy disk would cause moves. |
| Time out the `await` of each blocking task | Not built. One task makes many system calls, so a busy disk would look stalled. Turns and the lock of the prepared pages wait outside of any task. |
| A shared pool of I/O threads | Not built. Its queue would count towards the timeout, and background writes would lose their low priority. |
| An I/O thread for each calling thread | Chosen. A read that the kernel can answer from memory stays on the calling thread. |

A timeout is ten waits, so a paused or starved process does not take its own delay for the disk's.

`RWF_NOWAIT` does not suffice for reads on the calling thread. A recent kernel starts to read the missing pages, and waits if the device's queue is full. In a failover
of 1,000 entities to a standby with hung reads, 50 workers were blocked that way before the first timeout. On ext4, XFS and Btrfs, `cachestat` therefore comes first. No worker was blocked then, and all entities were written within 2.2 s, against 1.3 s with a working disk (one run each).

## Cost

Each write, and each read that reaches the device, changes threads twice. A transaction that writes 400 MB into a page cache of 32 MiB and is rolled back took
0.43 to 0.77 s instead of 0.24 to 0.38 s, and 0.55 s more CPU time (fifteen calls each, in three alternating runs on four cores). That is about 90 µs of CPU time for each
write of 64 KiB. A read from the kernel's memory takes one more system call. A call whose pages are in the page cache does no further work.

## What remains

- A host with a stalled disk keeps its partitions, as one with a failing disk does. Its capacity is then its memory, and `PindbCacheDiskErrors` fires.
- On a file system without `RWF_NOWAIT`, such as tmpfs or ZFS, reads of the disk cache have no timeout.
