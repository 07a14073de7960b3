# sqlalchemy-libsql could not connect

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Its first connection failed at `PRAGMA read_uncommitted`.
- **Cause:** The pragma was not among the readable ones.
- **Fix:** It can be read, but not changed.
- **Test:** "the isolation level can be read, as SQLAlchemy does, but not changed".
