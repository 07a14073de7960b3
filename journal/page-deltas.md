# Page deltas, the journal and atomic replacement

## Problem

A commit must reach five relays in few bytes, replay without SQLite, and be checkable page by page, because large
databases are restored one chunk at a time. An earlier prototype measured a hold at 17 KB as whole pages, 9.7 KB as
lz4 pages and 0.9 KB as byte ranges, so only byte ranges were built.

## Format

| Decision | Alternative | Why |
|---|---|---|
| Ranges hold new bytes | XOR with the old bytes | Deltas merge by overwriting, without the base image. |
| A checksum per entry (8 B of a 14 B header) | Only the rolling checksum | A page fetched on demand can be verified alone. |
| Every new page has a zero-base entry | Record the size after each commit | Merging needs no intermediate sizes, even across a deletion and regrowth. |
| An all-zero page has checksum 0 | | Released pages take no cache space. |

Measured: 1,013 B per hold on a flight with up to 96,000 holds, and 253 B on a 52 KB flight. Sixteen holds in one commit
take 891 B and 6.6 µs each, against 9.3 µs alone, so batching saves little space when keys are random.

A hold takes 2.2 µs more than on plain SQLite's in-memory VFS, with the session, guard and checksums included. In a
profile of the `hot` benchmark, the comparison took 8% and XXH3 5%. Compiling the comparison for AVX2 showed no gain
(p50 of 13.6, 10.7 and 10.7 µs against 7.1, 10.2 and 13.6 µs), but the machine was too loaded to show a small one. It was
dropped, and [adopted later](call-cost.md#what-was-kept) when a profile showed the gain.

## Rollback journal

`journal_mode=MEMORY` keeps a copy of every changed page and forces statement journals into memory, so it is unbounded.
`OFF` breaks savepoints and statement rollback. Committed pages already stay unchanged until publication, so the VFS
keeps only a record's page number and checksum, and reads the content from the committed page. This depends on how the
pager accesses the journal; an unexpected access fails the transaction. The alternatives were not timed separately.

## Replacement

An import can be 80 times the largest commit. Uploading a snapshot and logging a reference to it would cost no relay
bandwidth, but adds a record kind to restore, checkpoints, point-in-time restore and garbage collection. Staging pages
past the end and then copying them down needs twice the log bytes and a redo step after failover. Neither was built.

The choice is to stage the file in unused pages and leave it there, with page 0 pointing to it (`layout.rs`). Every
prefix of the commits is a valid database, so no other layer knows about it. The costs are page indexes up to three
times the size limit, and 14 B per released page in the last commit.
