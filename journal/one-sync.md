# One sync for each acknowledgement

## Problem

A relay synced a frame, and then [a record of its end](bugs/known_damaged_last_frame_loses_write.md), so that damage to the last frame could not pass for a
torn write. Batches also queue behind the second sync, so it cost 1.5 to 2.8 times a sync's duration.

## Options

Whatever shares the frame's sync can survive a power loss that tears the frame.

| Option | Outcome |
|---|---|
| A record of the end in the same sync. A record without its frame makes the relay *uncertain*, and a recovery drops such a batch only if three members certainly never acknowledged it. | This was the plan. It changes R7 and the seal reply. A batch that is torn on three relays looks exactly like one that three acknowledged and then lost, so either a plain power loss can need an operator, or that loss is silent. Not built. |
| The record directly behind the frame, in one write | One bad block takes both. Not built. |
| **A whole copy of the frame in the same sync** | Chosen. Either copy restores the other, so a start never has to decide whether a frame was torn or damaged. No rule or message changes, and damage that made a relay lost is now repaired. |

The copy had been rejected before, because it "doubles the bytes". That was the wrong unit: a disk writes pages, a typical frame fits in one, and the record took one too.
Only large frames pay, so they keep the two syncs. That path is also the one for files of format 1, which a cluster writes until it can no longer go back to 0.4.0.

A C program measured 600 writes of each kind in turn, on ext4 and a loaded virtual machine, twice:

| 4 KiB frame | p50, µs | CPU, µs |
|---|---|---|
| Frame, sync, record, sync | 290, 291 | 109, 95 |
| **Frame and a second page of the same file, one sync** | 205, 203 | 78, 71 |
| The same with `O_DIRECT` | 200, 203 | 66, 63 |
| The frame alone | 181, 180 | 63, 57 |

## Details

- **The marker.** A file that is overwritten as a whole loses frame and mirror together. A header with the file's salt would show that, but it must be rewritten when the file is
  recycled, and can tear then. A constant between the slots and the frames is written once.
- **The record remains**, at most half a second late and after the acknowledgement. It counts the writes that a relay publishes, and reveals an old copy of a single data file.
- **Slots have 28 KiB for each MiB of their file, up to 112 KiB.** The first figure leaves the smallest file room for the largest batch. The second is an estimate of where
  the copy costs as much as a sync, at 250 MB/s and 0.5 ms.

## The model

`RelayDiskModel` has four frames of either size, every outcome of a power loss, and then damage to any contiguous range of one file. In 40,227 states, a relay that is not
lost has every acknowledged frame, and a power loss alone makes none lost. That is what the log's model assumes of a restart, so that one is unchanged. Five flaws have
counterexamples, among them one slot, no marker, and a slot with only the frame's end.

## What it costs

- Up to twice the written bytes for frames of 4 to 112 KiB, and up to 6% of each data file.
- Two separate damages, to the last frame and to its mirror, are invisible in the half second before the record. So was damage to the last frame and its record.

## An earlier copy of the data file

The first version did not detect a data file that was replaced by its own copy from the half second before the record. Two syncs had detected that.

One fdatasync changes one file. After a power loss, that file's earlier copy therefore gives the same *contents* as a power loss before the sync, which must not stop a recovery.
No record or rule of the recovery can tell the two apart. Only the page cache or the file's metadata can.

| Option | Verdict |
|---|---|
| **Write the end into `catalog-a` after the sync and before the acknowledgement, without syncing it** | Chosen. It costs one `pwrite`, and detects every earlier copy unless the machine has lost power. It has its own sector, since a power loss may tear it. |
| **The data file's creation time in its marker** | Chosen too. After a power loss it detects a copy that is a new file, by the rule that `catalog-a` has. |
| The file's change time, for a copy that overwrites it in place | Rejected by argument. `chown -R`, which Kubernetes runs on each mount, changes it too, so a cluster's power loss would need an operator. |
| The mirror in a second file, with two concurrent syncs | Not built. It is the only option that detects everything, but it gives back the second sync's CPU time. |
| The mirror in a second file, with `sync_file_range` before the one sync | Rejected. Its manual page promises no durability. |

**One case that two syncs detected remains:** a power loss within 0.5 s of a write, followed by a copy from those 0.5 s that overwrites the data file in place, beside the current catalog. It loses a write only
if it happens on two relays, and a third has lost its data too. The model has a counterexample for it, `OverwriteWithCopyAfterPowerLoss`, and one for the lack of each of the two records.
