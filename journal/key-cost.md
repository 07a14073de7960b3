# The cost of an idempotency key

## Problem

A key took 13 of the 90 µs of a busy flight's serial path, and 152 of a record's 726 bytes. The roofline was 4 µs. The plan was an append-only
structure with a hash table in memory, whose prototype raised one flight's rate by 13 to 25%. That prototype stored no key outside the log.

All times here come from a machine with a load average of 45 to 95, so only shares and byte counts mean much.

## Where the cost was

At 1f10e8e6, in µs of a turn of 54:

| Part | µs |
|---|---|
| Hashing the key and the arguments | 1.0 |
| The lookup | 3.3 |
| The row's `INSERT`, the index entry and expiry | 3.4 |
| Two of the seven pages in the diff, by calculation | 2.3 |

The rows were already appended, and the index already changed 8 bytes in place. Three things were unexpected:

- **Each lookup loaded two random leaves.** It asks for the last bucket that starts at or before a hash. A divider is the left leaf's highest rowid, so
  SQLite descended to the next leaf, and then stepped back.
- **A key logged almost twice as much once keys expired,** which a busy entity reaches after ten minutes, and no short benchmark does. A full bucket was
  rewritten to drop its expired entries. SQLite refilled the table's first leaf from its siblings, and so moved each row several times before deleting it.
- **Only 24 bytes of hashes are inherent.** The result mostly repeats bytes of the same commit, which compression finds.

## Options

| Option | Result |
|---|---|
| Appended hashes, and a table in memory | [Built before](call-cost.md#an-append-only-key-index-built-then-removed): 31 bytes fewer, and a successor's first call took 80 ms instead of 0.8 with 450,000 keys. At 30,000 holds/s a flight has 18 million, or about 150 MB of table. Not built again. |
| The same for the newest 64,000 keys, flushed to the buckets in bulk | Not built. A lookup still reads a random bucket, and a successor reads 2,000 pages. With a filter in memory too, it could save at most the bucket's 3 of the 30 µs that a grouped turn now takes. |
| An index ordered by the time in a timed key | Not built. Inserts would append with no table in memory, but keys that an application chooses gain nothing, and older keys need a second lookup. |
| Hashes of 96 and 32 bits instead of 128 and 64 | Not built. It saves 8 bytes, for a new format and a weaker check of a reused key. |
| **The same format, without the waste** | Kept. Version 0.4.0 reads and writes the same tables, so no upgrade step exists. |

The changes are:

1. An entity remembers where its buckets start, in 4 bytes for each. A bucket that has an entry at or above the hash must be the right one, so a wrong hint
   needs no invalidation. Trusting every hint fails `a_key_logs_few_bytes_before_and_during_expiry`.
2. A patch appends the row without a statement, and returns the table's first rowid. A property test compares its pages with those of an `INSERT`.
3. A full bucket overwrites its oldest entry if that has expired.
4. A patch leaves a table's first leaf alone until it is empty. Any queue in an application's table gains too: 55 nonzero bytes for each deleted row of 100 bytes fell below 20.
5. A table of 16,384 rows or more expires 256 rows at a time instead of 32, since each run that frees a leaf shifts its parent's cell pointers.

## Measurements

Log bytes for each keyed read with a one-byte result, in commits of their own, as they are and with zstd over 50 commits:

| | Before keys expire | While 20,000 keys are live |
|---|---|---|
| Before | 130; 85 | 239; 127 |
| All changes | 128; 83 | **111; 69** |
| Without 3 | 128; 83 | 128; 77 |
| Without 4 | 128; 83 | 125; 79 |
| Without 5 | 128; 83 | 147; 76 |

Two builds ran one flight at the same time. The later one also had group commit and batches, so each cell is a share of the time in the hold's own method, which both have.

| | Before | After |
|---|---|---|
| The lookup (1) | 16% | 12% |
| The insert and expiry (2, 3, 5) | 14% | 10% |
| With the hashes | 33% | 25% |

The changes thus save a quarter of a key's time outside the diff, where the prototype saved nearly all. Before keys expire, they save almost no bytes.

## Costs

A run of expiry on a large table takes eight times as long, an eighth as often. Each table can have one leaf that is nearly empty.
