//! Converts the results table of format version 1, which had no `id` and was searched through a SQLite index.

use pindb_storage::Session;

use super::create_table;
use super::row::ResultRow;

pub(crate) fn convert_first_format(session: &Session) -> rusqlite::Result<()> {
    const SELECT: &str = "SELECT sequence, key_hash, key_check, request_hash, time, status, body \
        FROM _pindb_old_results ORDER BY rowid";
    // A rename would fail if a view or a trigger of the application is invalid.
    const COPY: &str = "CREATE TABLE _pindb_old_results AS SELECT * FROM _pindb_results ORDER BY sequence";
    session.prepare_internal(COPY)?.execute([])?;
    session.prepare_internal("DROP TABLE _pindb_results")?.execute([])?;
    create_table(session)?;
    for row in session.prepare_internal(SELECT)?.query_map([], ResultRow::decode)? {
        row?.insert_into(session, None)?;
    }
    session.prepare_internal("DROP TABLE _pindb_old_results")?.execute([]).map(drop)
}
