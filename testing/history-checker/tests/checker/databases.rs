//! The check of exported databases.

use pindb_history_checker::{LEDGER_SCHEMA, read_ledger_database};
use rusqlite::Connection;

const PAGE_BYTES: usize = 4096;
const ENTRY_IDS: [u64; 3] = [7, 1 << 48, 9];

fn create_image(entry_ids: &[u64], further_sql: &str) -> Vec<u8> {
    let mut connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(LEDGER_SCHEMA).unwrap();
    for (index, entry_id) in entry_ids.iter().enumerate() {
        let insert = format!("INSERT INTO entries (id, block_count) VALUES ({entry_id}, {})", index * 10);
        connection.execute_batch(&insert).unwrap();
    }
    connection.execute_batch(further_sql).unwrap();
    connection.serialize(rusqlite::MAIN_DB).unwrap().to_vec()
}

#[test]
fn reads_an_intact_database() {
    assert_eq!(read_ledger_database(&create_image(&ENTRY_IDS, "")).unwrap(), ENTRY_IDS);
}

#[test]
fn detects_rows_that_contradict_each_other() {
    for (sql, expected_message) in [
        ("UPDATE blocks SET update_count = 0", "3 updates, found 30 and 0"),
        ("INSERT INTO blocks (data) VALUES ('')", "found 31 and 3"),
        ("UPDATE entries SET id = 8 WHERE position = 2", "found position 2"),
        ("UPDATE entries SET position = 4 WHERE position = 3", "found position 4"),
    ] {
        let message = read_ledger_database(&create_image(&ENTRY_IDS, sql)).unwrap_err();
        assert!(message.contains(expected_message), "{sql}: {message}");
    }
}

#[test]
fn detects_a_stale_index_page() {
    let mut image = create_image(&ENTRY_IDS, "");
    let index_page = 2 * PAGE_BYTES..3 * PAGE_BYTES;
    image[index_page.clone()].copy_from_slice(&create_image(&ENTRY_IDS[..2], "")[index_page]);
    let message = read_ledger_database(&image).unwrap_err();
    assert!(message.contains("entries_by_id"), "{message}");
}

#[test]
fn detects_every_zeroed_or_missing_page() {
    let image = create_image(&ENTRY_IDS, "");
    for offset in (0..image.len()).step_by(PAGE_BYTES) {
        let mut damaged_image = image.clone();
        damaged_image[offset..offset + PAGE_BYTES].fill(0);
        assert!(read_ledger_database(&damaged_image).is_err(), "zeroed at {offset}");
        assert!(read_ledger_database(&image[..offset]).is_err(), "truncated at {offset}");
    }
}
