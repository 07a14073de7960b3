# Another connection ends the protection after a lost foreign key pragma

- **Found by:** the model that wrote [that protection](lost_pragma_still_deletes_child_rows.md).
- **Symptom:** One connection turns foreign keys off, and a second with the same token and library turns them on. The first one's `DELETE`
  then deletes child rows. So it does once the flag has expired.
- **Cause:** Hrana has no connection id.
- **Fix:** None. Behind a proxy, those three requests equal those of one connection that turns foreign keys off and on and then intends a
  cascade, which is an ordinary migration. Refusing it would refuse that client's cascades forever. A separate token avoids the problem.
- **Why no fix exists:** After a successful statement outside a transaction, the source of the client (libsql 0.9.30) leaves nothing by which
  its next request differs from another connection's. These are all the things that it keeps or sends:

  | Carrier | Why it cannot identify the connection |
  |---|---|
  | Headers | They are the token and the library's version. It stores no cookie. |
  | The baton | It discards even one that follows its close request, unless [it reports an error](failed_script_ends_foreign_keys_pragma.md). |
  | `is_autocommit` | `false` keeps the stream open, but the Python package then omits `BEGIN`, so that a rollback would undo nothing. |
  | `base_url` | It keeps this, with a query. But it must be absolute, and a node cannot know the scheme, host and prefix that a proxy has replaced. A wrong guess would send the token elsewhere, or without TLS. |
  | The TCP connection | Proxies share and replace it, and it closes when idle. |

  So the node gets the same requests from two programs, of which one must cascade and the other must not. It can only choose which is wrong.
  Counting `OFF` against `ON` fails too: the counts are equal in both.
- **Test:** The case `other_connection_clears_lost_pragma`, an expected failure.
- **Since then:** [A new design](../libsql-foreign-keys.md) has replaced this one, and its tests.
