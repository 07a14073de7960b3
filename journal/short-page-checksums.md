# 16-bit page checksums

## Problem

A hold changes seven pages. Their 64-bit checksums are 56 incompressible bytes, and T8 allows 150 for each relay. The plan was to send none.

## Options

Bytes per hold to five relays, offline, with [everything else](link-compression.md):

| Bits | Peak | 208/s | |
|---|---|---|---|
| 64 | 823 | 947 | |
| 32 | 775 | 830 | |
| **16** | 750 | 763 | A delta on a wrong base goes unnoticed in one page read of 65,536. |
| 0 | 724 | 693 | It always goes unnoticed in a database that is paged in. |

A checkpoint merges deltas without their pages, so it cannot compute a checksum that the log lacks. A large database is never restored whole, so its own checksum would not be checked before it is served. Sending the
checksums only to the archive would need two encodings of a batch, and would leave the pages of each recovered tail unchecked.

## What keeps 64 bits

Storage is covered by the CRC-32C of each block, so a page checksum guards against wrong logic. Three places relied on it for more:

- A restore past a damaged block applied the later deltas to zeros, and accepted a page that matched. A page with a short checksum now also needs a delta with a zero base. A test constructs the collision.
- A standby found damage in its page file by the checksum of the last delta. It now keeps the full checksum of what it wrote, and checks that first.
- A full compaction checks the XOR of all page checksums. A merge that yields a whole page computes its full checksum, and stores it if it matches the short one. The oldest layer thus has 64 bits.

Whole restores, exports and `archive verify` hash the pages, and compare the database's 64-bit checksum. Only S3's comparison at a takeover is weaker: it has 16 bits while a page has unwritten deltas.

Segments shrink too: from 197 to 163 B for a write to one of 200 ledgers.
