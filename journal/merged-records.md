# Merging an entity's records within a batch

## Problem

At 3,000 holds/s, calls seldom queue, so they form few groups. Yet about five share a batch, and each changes the same seven pages.

## Choice

The batch merges consecutive records of one entity into one, with their range of sequences and each commit's events. A batch is durable as a whole, so only a restore can tell the difference.
Alone, that takes a hold at peak from 1,690 B to 1,160 B, and within a stream from 925 B to 750 B. It gains nothing at 208/s. Replayed batches took 0.3 to 1.1 µs more per hold to build, and 0.6 µs less to decode for the archive.
[link-compression](link-compression.md) has other schemas.

The cost is that a restore to the first of two concurrent commits can be refused, also on an entity that is far from busy. One check under faults met that 8 times in 28,239 requests.

| Which commits | Outcome |
|---|---|
| All but deletions and staged imports | A small import or restore has no such flag, and the sequence that undoes it could be refused. |
| All but those with a flag for replacements | The state before a mistaken SQL request could be lost too, and a new kind of commit would be merged by default. |
| **Only those with `IS_MERGEABLE`,** which application code's commits get | Chosen. It is the rule of groups. |

The simulation catches the mutation `MergeEveryCommit`.

## Wrong guesses

- **"A merge is never larger than its inputs."** The ranges of a new page are found word by word, so two sparse writes of 768 B can merge into 4 KB. That would exceed what R12 has reserved, so such records stay apart.
- **"Only the page array's simulation matches confirmations with records."** The runtime's does too, and failed until its checker knew ranges.
