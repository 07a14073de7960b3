# The relay's disk log

## Problem

Every write waits for the third of five relays' fdatasync, so its latency and its CPU time are paid five times per
batch. The same files must also answer a safety question after a crash: does this disk still hold everything that it
acknowledged? A relay that wrongly says yes can make a recovery close a log too early.

## Write method

2,000 writes of 1,536 bytes, each followed by fdatasync, on ext4 and a virtio disk of a shared 32-core virtual machine
that other builds were using. Three alternating runs; the ranges cover all three.

| Method | p50 µs | p99 µs | CPU µs per sync |
|---|---|---|---|
| Space reserved by `fallocate` only | 174–217 | 526–4,283 | 76–90 |
| **Pre-written file, buffered** | 117–140 | 241–335 | 50–61 |
| Pre-written, `O_DIRECT` | 112–186 | 228–354 | 39–52 |
| Pre-written, `O_DIRECT` and `O_DSYNC` in one call | 116–153 | 242–362 | 40–50 |

Pre-writing matters, because the first write to a reserved block makes fdatasync commit the file system's journal.
Direct I/O was expected to halve the CPU time. It saved 2 to 11 µs and no latency, and it needs aligned buffers and a
fallback for file systems that refuse it, so the log is buffered.

Pre-writing a whole ring at start-up would cost gigabytes per node, which rules out 200 nodes on a machine. So a relay
starts with one file of 1 MiB, and each new file is an eighth of the total, up to 32 MiB. A second thread pre-writes it
in 256 KiB pieces, and skips the rest when the flusher is about to run out of space. In a steady state no file is
created: trimmed files are recycled.

## io_uring

A C program outside pindb received 2 KB over loopback about every millisecond, wrote and synced 4 KiB, and replied. Ranges of three
alternating runs of 1,000 messages on an idle 8-core virtual machine.

| Method | Mean round trip, µs | CPU per message, µs |
|---|---|---|
| **epoll, and a flusher thread** | 683–933 | 290–417 |
| epoll, and the sync on the same thread | 586–652 | 222–256 |
| io_uring: linked write, fdatasync and send | 721–1,011 | 391–553 |
| io_uring: linked write with `O_DIRECT` and `O_DSYNC`, and send | 744–871 | 192–244 |
| No disk, epoll | 176–226 | 67–98 |
| No disk, io_uring | 179–224 | 79–97 |

For sockets and buffered files io_uring gains nothing. With direct I/O it saves about a third of the CPU time and no latency. Plain system
calls on one thread save nearly as much, and about 200 µs of latency, so the cost is the hand-off between threads. We did not adopt
io_uring.

## One thread from socket to acknowledgement

The flusher shares an event loop with the connections that bring appends, and blocks it during a sync. Appends that arrive meanwhile
wake nobody, and share the next sync. Handshakes, heartbeats and seals stay on other threads, so a stalled disk delays none of them.

Nine nodes at 208 holds/s, on each of three 4-core virtual machines. Their speed drifted by more than the effects, so the table divides
the CPU time of the event loops, flushers and delay threads by that of the lease threads, whose work is constant.

| Each row adds to the one above | Context switches/s of those threads | Relative CPU time |
|---|---|---|
| An event loop and a flusher thread | 8,600 to 8,900 | 10.6, 10.6, 10.7 |
| **One thread** | 7,400 to 7,600 | 10.1, 10.3, 10.0 |
| `O_DIRECT` | 7,300 to 7,800 | 9.5, 10.2, 10.7 |
| `O_DSYNC` instead of fdatasync | 7,500 to 7,700 | 10.1, 10.1, 10.2 |
| [**The simulated round trip on one side**](peer-transport.md) | 6,000 to 6,300 | 7.5, 7.6, 7.5 |

We had expected one thread to save 30% of a relay's CPU time. It saves about 5% of the total here, and nothing measurable on busy
4-core hosts. Direct I/O again gained nothing, and was dropped. The last row removes a cost of the simulation, which no real cluster has,
and overstates it, since the lease threads now send their replies themselves. The delay threads fell from 0.16 to 0.07 cores.

A relay still needs about 200 µs for a lone append. Seven tenths of that are in the kernel, and its own code has a flat profile. With
five relays, a lone hold therefore costs 3,100 to 3,800 µs over all nodes on these machines, against 3,500 to 4,700 before (six
alternating runs each, with other changes to the call itself).

## Telling a torn write from corruption

Only one frame is ever unsynced. So a valid frame header *after* a damaged frame proves that the damaged one had been
synced. Three cases needed more than that:

- **The last frame of a full file** has no successor in its file. An end marker would cost a second fdatasync on the
  write path. Instead every frame carries the end offset of the previous file, and the catalog records it before that
  next file can be recycled.
- **A deleted file** leaves no damaged frame at all. The catalog lists the files.
- **The very last frame** is ambiguous in principle. Calling it corruption would make all five relays *lost* after a
  power loss under load, so it counts as torn. An idle relay appends an empty frame within half a second, which leaves
  only a crash under load combined with corruption of exactly that frame. That case equals an old disk, which R7
  tolerates on two members.

The first design put a header with the salt at the start of each file. A header that is torn while its file is being
recycled then looks the same as a damaged live file. The salts therefore live in the catalog, which has two copies that
are overwritten in place: replacing it by a rename would need free space just when the disk is full.

## Not built

There is no compaction. One unarchived batch keeps its whole file, but owners upload early when credit is low, and an
owner that cannot reach the object store has its log recovered.
