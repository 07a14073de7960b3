# Sharing SQLite connections between entities

## Problem

The typical call is cold. A connection per entity takes about 75 KB, or 2.2 GB for a host, so a cold call must either
open a connection or borrow one. Borrowing can put one entity's data into another.

| Option | Cold hold p50, three runs on an idle machine |
|---|---|
| Open a connection, parse the schema and compile the statements (`max_idle_connections = 0`) | 85.0, 83.9, 85.5 µs |
| Borrow a connection with the same schema key | 11.6, 11.7, 12.1 µs |

Borrowing is the default. The runtime keeps no connection on an entity, because a whole read through the pool takes 0.9 µs.

## What a connection remembers

| State | Handling | Without it, the differential test |
|---|---|---|
| Cached pages | Dropped unless the database and its commit count are the same | fails in case 1 |
| Schema and statements | The key is a secretly keyed hash of the `sqlite_schema` rows, not only the cookie | fails in case 7 |
| A schema change that was discarded | The connection is closed | fails in case 111 |
| Virtual table state, statistics | Such databases never share, except [with FTS5](#fts5) | fails in case 617 |
| Statements compiled under `defer_foreign_keys` | The connection is closed | passes 1,000 cases |
| `last_insert_rowid()`, `changes()` | Saved per database | was not tried |
| Temporary objects, other pragmas | Refused | was not tried |

The test (`crates/storage/tests/storage/differential.rs`) runs random DML, DDL, FTS5, `ANALYZE`, savepoints, rollbacks, discards and
restores on four entities, beside a plain SQLite connection for each. It passed 10,000 cases. It is weak on the fourth and
fifth rows, so those also have direct tests. Its oracle had two false alarms: an error's text has the SQL appended only
when it arises at compilation, and the rowids of `sqlite_stat1` depend on the order of a hash table.

The key is read straight from the b-tree. A query would parse the schema once per restored entity.

## FTS5

A database with a virtual table opened a connection for nearly every cold call, even one that did not use the table. But FTS5 expects other
connections to change the file, and drops its cached index structure when SQLite's page cache is reset. It has two gaps, which a patch
closes. It keeps a table's options if their cookie is equal, as it can be in two databases. And `PRAGMA integrity_check` does not look
for a reset; we had missed that, and the differential test found it. FTS3, FTS4, R*Tree and statistics still prevent sharing.

| `benchmark search`, 2,000 databases, p50 of three alternating runs | A connection per database, µs | Shared, µs |
|---|---|---|
| A hold | 47, 49, 51 | 7.8, 8.1, 7.6 |
| An insert into the FTS5 table | 58, 58, 61 | 17, 13, 12 |
| A ranked search | 80, 80, 78 | 43, 39, 33 |

## The SQL guard

An authorizer alone cannot protect the internal tables. It runs only at compilation, so a shared statement cache would give
the application a statement that was authorized as internal; there are two caches. SQLite also does not report the target
of a rename or the columns of a `USING` join. So application SQL may not contain an internal name at all. That check has no
lexer, since one that disagreed with SQLite's would be a bypass; the price is that such a name is refused inside a string
literal too. The tests found one gap: renaming an FTS5 table to `_pindb` gave its shadow tables internal names.

## Not done

A new flight costs 352 µs, because it opens a connection and runs its migrations. Copying a template image would avoid that,
but is wrong for migrations that use `random()` or the time. The runtime [later did so](call-cost.md#what-was-kept) for
all other migrations.
