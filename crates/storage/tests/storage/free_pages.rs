//! Free pages hold no rows.

use crate::erasure::{MARKER, count_matches, install_plain_database};
use crate::support::*;

/// Frees enough pages for several trunks of the freelist.
fn install_database_with_stale_pages() -> TestEntity {
    let entity = install_plain_database(&format!(
        "CREATE TABLE live AS SELECT hex(randomblob(9000)) AS text;
         CREATE TABLE dropped AS SELECT replace(hex(zeroblob(1000000)), '00', '{MARKER}') AS text; DROP TABLE dropped"
    ));
    assert!(count_matches(&entity.export(), MARKER) > 0);
    entity
}

#[test]
fn a_rolled_back_write_leaves_no_row_in_free_pages() {
    const UPDATE: &str = "UPDATE profiles SET text = text || '.'";
    // The larger row exceeds SQLite's page cache, so its pages are written before the rollback.
    for (repetition_count, savepoint_count) in
        [600, 300_000].into_iter().flat_map(|count| [0, 1, 2].map(|depth| (count, depth)))
    {
        let sql = format!(
            "CREATE TABLE profiles (text, version CHECK (version < 3)); CREATE TABLE events (value);
             INSERT INTO profiles VALUES (replace(hex(zeroblob({repetition_count})), '00', '{MARKER}'), 1), ('other', 2);
             INSERT INTO events VALUES (zeroblob(5000000)); DELETE FROM events"
        );
        let entity = TestEntity::with_sql(&create_storage(64 << 20), &sql);
        let session = entity.begin();
        if savepoint_count == 0 {
            session.execute_batch(&format!("{UPDATE}, version = version + 1")).unwrap_err();
        } else {
            (0..savepoint_count).for_each(|_| session.begin_savepoint().unwrap());
            session.execute_batch(&format!("{UPDATE}; CREATE TABLE copy AS SELECT * FROM profiles")).unwrap();
            (1..savepoint_count).for_each(|_| session.release_savepoint().unwrap());
            session.rollback_savepoint().unwrap();
        }
        session.execute_batch("INSERT INTO events VALUES (1)").unwrap();
        entity.commit(&session).unwrap();
        drop(session);
        entity.assert_integrity();
        entity.execute("DELETE FROM profiles").unwrap();
        assert_eq!(
            count_matches(&entity.replica.image.lock(), MARKER),
            0,
            "{repetition_count}, {savepoint_count}"
        );
    }
}

#[test]
fn erase_free_pages_writes_only_pages_with_content() {
    let mut entity = install_database_with_stale_pages();
    let expected_rows = entity.query("SELECT * FROM live");
    entity.restore(true);
    let session = entity.begin();
    session.erase_free_pages().unwrap();
    entity.commit(&session).unwrap();
    session.begin().unwrap();
    session.erase_free_pages().unwrap();
    assert_eq!(session.prepare_commit(), Ok(None));
    drop(session);
    assert_eq!(count_matches(&entity.replica.image.lock(), MARKER), 0);
    assert_eq!(entity.query("SELECT * FROM live"), expected_rows);
    entity.assert_integrity();
}

#[test]
fn an_import_erases_free_pages() {
    let source = install_database_with_stale_pages();
    let mut import = source.storage.begin_import();
    import.write(&source.export()).unwrap();
    let entity =
        TestEntity { database: import.finish(|| false).unwrap(), ..TestEntity::new(&source.storage) };
    assert_eq!(count_matches(&entity.export(), MARKER), 0);
    assert_eq!(entity.query("SELECT * FROM live"), source.query("SELECT * FROM live"));
    entity.assert_integrity();
}
