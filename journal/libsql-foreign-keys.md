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

## A rolling upgrade

A wrong guess was that the receiving node's check suffices. A node of 0.4.0 leaves the check to the owner, so a request that it forwarded to an upgraded owner
met neither: `OFF` and then `DROP TABLE` deleted the child rows in three of three programs. Until the protocol version is 4, the owner therefore checks too.
A field of the checkpoint exempts the streams of `foreign-keys-off/`.

## A library that discards the refusal

`Connection.executescript` of the Python package `libsql` 0.1.11 hid all 11 failures that a mock server gave it: seven HTTP statuses, errors in a 200
response with and without a baton, a malformed body and a closed connection. So no kind of refusal reaches its caller. With the status 422, a
`DROP TABLE` in a later call deleted the child rows in each of the seven programs that sent the `OFF` that way.

| Option | Result |
|---|---|
| State it as a limit | A loss under default settings, and a regression from 0.4.0. |
| Block the connection until an `ON` | A migration that is sent as three scripts is then skipped without any visible error. |
| **End the connection** | Chosen. All seven programs keep their rows, and their next `execute` raises an error that names the pragma. |

The refusal has the status 200, fails the `close` request too, and returns a constant baton that every later request is refused for. libSQL's Rust client,
which the Python and Node packages wrap, keeps it. Nodes store nothing, and one of 0.4.0 refuses that baton as malformed. `@libsql/client` drops it, and reports every error.
The cost is that a program which catches the refusal must connect again.

Two encodings failed. An error for each step of a batch is an unhandled rejection in `@libsql/client`, and the Rust client cannot decode a cursor's `error` entry.
