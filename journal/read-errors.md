# The type of a failed read

**The problem.** SQLite reports every failure of a file as `SQLITE_IOERR`: an outage of the object store, a full page cache, a size limit or a damaged page. The cause stays in the
connection. A blanket conversion turned the code into `sql_error`, and each caller had to remember to ask its session. Code that repairs damage then took every `sql_error` or
`internal` for damage, and went on without the data. Five bugs had this cause.

| Option | Verdict |
|---|---|
| Ask the session at the sites that were found | The next `?` repeats the mistake. About 110 sites used the blanket conversion. |
| Treat `SQLITE_IOERR` as transient | It also stands for `too_large` and for damage, which a forced deletion and an import must get past. |
| Keep the thread's latest file error, and read it in the blanket conversion | It changes one file, but fails where SQLite replaces the code, as a virtual table does. |
| **No `From<rusqlite::Error>`: `CallError::from_sqlite` needs the session** | The compiler finds every site. A successful statement pays nothing. |

Only `CallError::is_damage` permits a default value. It holds for a page or object that fails its checksum, and for `SQLITE_CORRUPT` and `SQLITE_NOTADB`, but not for their extended codes, which SQL can cause.
A copy has two databases, and `SQLITE_CORRUPT` names neither. So a replacement omits a table only if a scan of the old table alone finds damage. A lost page of the local cache is no damage: the archive has it.

`read_errors.rs` fails each page read of an inspection, a deletion and a restore in turn.
