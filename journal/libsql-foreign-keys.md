# Foreign keys on libSQL streams

## Problem

libSQL's clients close their stream after each statement outside a transaction, so an accepted `PRAGMA foreign_keys = OFF` ends without
the application's knowledge, and its table rebuild deletes child rows. 0.4.0 derived a connection id from headers, stored the pragma as an
idempotency key and patched SQLite to refuse cascades. Two losses remained: [another connection cleared the flag](bugs/other_connection_clears_lost_pragma.md),
and [a failed script set none](bugs/failed_script_ends_foreign_keys_pragma.md). Their proofs assumed that `OFF` must be accepted.

## Options

| Option | Result |
|---|---|
| Keep the emulation | Both losses remain, because two connections send equal requests. |
| Refuse at the owner, when the pragma takes effect | SQLite's parser would find every spelling, but earlier steps have then committed, and an owner of 0.4.0 would refuse nothing. Not built. |
| Accept a script `OFF; …; ON` | A failure skips the `ON`, which is the second loss. |
| **Refuse the request unless a later unconditional statement turns them on** | Chosen. It needs no state, and runs on the node that receives the request. |

Other tools use `foreign-keys-off/`, where no stream depends on an earlier one's `OFF`. An `ON` is accepted there and lasts for its stream,
since generated scripts end with it. That URL's later streams enforce nothing, which is what it names. The shell uses it too, and starts
each stream with `ON`, so no code tests a user agent.

The flag rows of 0.4.0 are keys that nothing looks up any more, and they expire like any other.

## Checks

`an_accepted_request_leaves_foreign_keys_on` generates 3,000 requests from spellings, conditions and failing statements. `EXPLAIN PRAGMA` also
takes effect, `==` is an assignment, and SQLite skips a vertical tab after a space. The function that this replaced missed those.
The test catches the mutation that accepts a conditional `ON`, or one in a script.

drizzle-kit 0.31.11 rebuilt a parent table that had one child row:

| Dialect and command | Plain URL | `foreign-keys-off/` |
|---|---|---|
| `turso`, `push` and `migrate`; `sqlite`, `migrate` | Rebuilt, row kept | Rebuilt, row kept |
| `sqlite`, `push` | Refused, row kept | Rebuilt, row kept |

## What it costs

`Connection.executescript` of the Python package `libsql` 0.1.11 discards every error, so it hides this refusal, as it hides a 503.
Its `execute` and `Cursor.executescript` raise it. A program that sends only the `OFF` that way, and a `DROP TABLE` in a later call, deletes child
rows; the flag of 0.4.0 refused that `DROP TABLE`. A refusal in a 200 response would make that library keep a baton, which could block the connection until
an `ON`. That was not built: it would also block every connection that has seen the error and handled it.
