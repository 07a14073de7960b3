//! The size of the deltas when b-tree leaves overflow. Unpatched SQLite exceeds each limit.

use crate::support::*;

#[test]
fn an_overflowing_leaf_leaves_its_siblings_unchanged() {
    const ROW_COUNT: usize = 2000;
    let schema = format!(
        "CREATE TABLE seats (seat INTEGER PRIMARY KEY, hold_id); CREATE TABLE keys (key PRIMARY KEY) WITHOUT ROWID;
         WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < {ROW_COUNT})
         INSERT INTO seats (seat) SELECT n FROM series"
    );
    let update = "UPDATE seats SET hold_id = format('%.20c%06d', 'x', ?1) WHERE seat = ?1";
    let insert = "INSERT INTO keys VALUES (format('%.20c%06d', 'x', ?1))";
    for (sql, key_step, max_delta_bytes, max_file_bytes) in
        [(update, 1, 200, 70), (update, 773, 250, 70), (insert, 1, 80, 50), (insert, 773, 250, 80)]
    {
        let entity = TestEntity::with_sql(&create_storage(8 << 20), &schema);
        let mut delta_bytes = 0;
        for index in 0..ROW_COUNT {
            let session = entity.begin();
            session.prepare(sql).unwrap().execute([(index * key_step % ROW_COUNT) as i64]).unwrap();
            let commit = session.prepare_commit().unwrap().unwrap();
            delta_bytes += commit.deltas.len();
            entity.publish(&session, &commit);
        }
        entity.assert_integrity();
        let row_count =
            entity.query_integer("SELECT count(hold_id) + (SELECT count(*) FROM keys) FROM seats");
        assert_eq!(row_count, ROW_COUNT as i64);
        let (delta_bytes, file_bytes) = (delta_bytes / ROW_COUNT, entity.export().len() / ROW_COUNT);
        assert!(
            delta_bytes <= max_delta_bytes && file_bytes <= max_file_bytes,
            "{sql}, with key_step {key_step}: {delta_bytes} bytes of deltas and {file_bytes} of the file per row"
        );
    }
}

#[test]
fn deleting_the_first_rows_moves_no_other_row() {
    const ROW_COUNT: usize = 30_000;
    // Three levels of pages, and an overflow page for one row in a hundred.
    let schema = format!(
        "CREATE TABLE queue (id INTEGER PRIMARY KEY, data);
         WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {ROW_COUNT})
         INSERT INTO queue SELECT n, randomblob(iif(n % 100, 100, 5000)) FROM series"
    );
    let entity = TestEntity::with_sql(&create_storage(32 << 20), &schema);
    let mut nonzero_count = 0;
    for (index, last_id) in (0..ROW_COUNT + 100).step_by(100).skip(1).enumerate() {
        let session = entity.begin();
        session.prepare("DELETE FROM queue WHERE id <= ?").unwrap().execute([last_id as i64]).unwrap();
        let commit = session.prepare_commit().unwrap().unwrap();
        nonzero_count += commit.deltas.iter().filter(|&&byte| byte != 0).count();
        entity.publish(&session, &commit);
        drop(session);
        if index % 10 == 9 {
            entity.assert_integrity();
            let row_count = entity.query_integer("SELECT count(*) FROM queue WHERE id > 0");
            assert_eq!(row_count, (ROW_COUNT - last_id) as i64);
        }
    }
    let bytes_per_row = nonzero_count / ROW_COUNT;
    assert!(bytes_per_row <= 20, "{bytes_per_row} bytes other than 0 per deleted row");
}
