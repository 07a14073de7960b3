# drizzle-kit cannot change a column

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With the dialect `turso`, a new default or NOT NULL fails with a syntax error. No data is lost.
- **Cause:** drizzle-kit sends `ALTER TABLE … ALTER COLUMN … TO …`, an extension of libSQL that SQLite lacks.
- **Fix:** None. It needs a new statement that edits the stored schema, in SQLite's parser or through `writable_schema`, where a
  mistake corrupts the database. That was not attempted. The manual names the limit and the table rebuild.
- **Test:** The case `drizzle_cannot_change_column`, which is expected to fail.
- **Since then:** The error names the extension and the alternatives, and a test in libsql.test.ts replaces the case. Editing the stored schema
  would also change the value that rows older than their column read as its default, so the statement stays unsupported.
