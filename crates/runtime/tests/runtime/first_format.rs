//! Entities of version 0.1.0 keep their rows and their idempotency keys.

use pindb_protocol::{LogRecord, PartitionSource};
use pindb_storage::{Storage, StorageConfig};

use crate::fixtures::*;

/// Gives a database the internal tables of version 0.1.0.
const DOWNGRADE: &str = "CREATE TABLE copy AS SELECT * FROM _pindb_results;
    DROP TABLE _pindb_results; DROP TABLE _pindb_keys; DROP TABLE _pindb_schema;
    CREATE TABLE _pindb_schema (format_version INTEGER PRIMARY KEY, migration_count INTEGER NOT NULL) WITHOUT ROWID;
    INSERT INTO _pindb_schema VALUES (1, 1);
    CREATE TABLE _pindb_results (sequence INTEGER, key_hash INTEGER, key_check INTEGER, request_hash INTEGER,
        time INTEGER, status INTEGER, body BLOB, PRIMARY KEY (sequence, key_hash)) WITHOUT ROWID;
    CREATE INDEX _pindb_results_by_key ON _pindb_results (key_hash);
    INSERT INTO _pindb_results
        SELECT sequence, key_hash, key_check, request_hash, CAST(time AS INTEGER), status, body FROM copy;
    DROP TABLE copy";

async fn add_with_key(host: &TestHost, key: &str) -> Value {
    host.execute_json(with_key(create_call("add", json!([1])), key)).await.unwrap()
}

/// The entity has served the keys `first` and `second`.
async fn start_host_with_first_format() -> TestHost {
    let mut host = start_host();
    add_with_key(&host, "first").await;
    host.archive_log();
    add_with_key(&host, "second").await;
    let mut record = host.log.take_confirmed_records().remove(0);
    host.source.apply_record(&record);
    let storage = Storage::new(StorageConfig::default(), None).unwrap();
    let database = storage.install(&host.source.restore_entity(&record.key).await.unwrap()).unwrap();
    let session = storage.open(&database).unwrap();
    session.begin().unwrap();
    for sql in DOWNGRADE.split(';') {
        session.prepare_internal(sql).unwrap().execute([]).unwrap();
    }
    let commit = session.prepare_commit().unwrap().unwrap();
    let metadata = &mut record.metadata;
    (metadata.sequence, metadata.page_count, metadata.checksum) =
        (metadata.sequence.next(), commit.page_count, commit.checksum);
    host.source.apply_record(&LogRecord { deltas: commit.deltas, ..record });
    host.fail_over();
    host
}

#[tokio::test]
async fn an_entity_of_the_first_format_answers_retries_even_after_a_restore() {
    for is_restored in [false, true] {
        let (host, key) = (start_host_with_first_format().await, create_key("a"));
        if is_restored {
            let archived = host.source.restore_entity(&key).await.unwrap();
            let fingerprint = Some(Fingerprint::from_description("restore", "restore").unwrap());
            let options = ImportOptions { keeps_idempotency_keys: true, fingerprint, ..Default::default() };
            host.runtime.restore_database(&key, archived, options).await.unwrap();
        }
        for (key, expected_value) in [("second", 2), ("third", 3), ("first", 1)] {
            assert_eq!(add_with_key(&host, key).await, expected_value, "{key}");
        }
    }
}

#[tokio::test]
async fn an_export_of_the_first_format_is_imported() {
    let (source, target, key) = (start_host_with_first_format().await, start_host(), create_key("a"));
    let export =
        source.runtime.export_database(&Request::new(key.clone(), Operation::Inspect)).await.unwrap();
    target.runtime.import_database(&key, export.chunks, ImportOptions::default()).await.unwrap();
    assert_eq!(add_with_key(&target, "third").await, 3);
}
