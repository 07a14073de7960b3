//! Exports that run beside writers.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::support::*;

const RANDOM_WRITES: &str =
    "UPDATE items SET data = randomblob(abs(random()) % 3000) WHERE random() % 50 = 0;
                             DELETE FROM items WHERE random() % 500 = 0";

#[test]
fn snapshots_keep_their_state_between_commits() {
    for is_on_demand in [false, true] {
        let mut entity = TestEntity::with_items(&create_storage(1 << 20), 4000);
        entity.restore(is_on_demand);
        let mut exports = Vec::new();
        for _ in 0..6 {
            exports.push((
                entity.open().create_snapshot().unwrap(),
                Vec::new(),
                entity.replica.image.lock().clone(),
            ));
            entity.execute(RANDOM_WRITES).unwrap();
            for (snapshot, file, _) in &mut exports {
                file.extend_from_slice(&snapshot.read_chunk().unwrap().unwrap_or_default());
            }
        }
        for (snapshot, file, expected) in exports {
            assert!([file, read_snapshot(snapshot)].concat() == expected);
        }
    }
}

#[test]
fn a_snapshot_is_consistent_beside_a_concurrent_writer() {
    let mut entity = TestEntity::with_items(&create_storage(1 << 20), 3000);
    for round in 0..20 {
        entity.restore(round % 2 == 0);
        let snapshot = entity.open().create_snapshot().unwrap();
        let expected = entity.replica.image.lock().clone();
        let is_finished = AtomicBool::new(false);
        let file = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_finished.load(SeqCst) {
                    entity.execute("UPDATE items SET data = randomblob(1000) WHERE id = (SELECT abs(random()) % 3000)").unwrap();
                }
            });
            let file = scope.spawn(|| read_snapshot(snapshot)).join();
            is_finished.store(true, SeqCst);
            file.unwrap()
        });
        assert!(file == expected);
    }
}
