//! Readers that do not own a partition, while its owner checkpoints, compacts, merges and collects garbage.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use pindb_archive::{ArchiveError, RestoreTarget};
use pindb_executor::Environment;
use pindb_protocol::page_delta::compute_image_checksum;
use pindb_protocol::{RestoredEntity, RestoredPages};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::faulty_store::FaultyStore;
use crate::host::{LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

const ENTITY_COUNT: usize = 6;
const STEP_COUNT: usize = 150;

/// Reads all pages, with `chunk_delay` before each read on demand, and compares them with the rolling checksum.
async fn check_pages(restored: &RestoredEntity, chunk_delay: Duration) -> Result<(), ArchiveError> {
    let mut pages = BTreeMap::new();
    match &restored.pages {
        RestoredPages::Complete(image) => pages.extend([(0, image.clone())]),
        RestoredPages::OnDemand(source) => {
            while pages.len() < restored.metadata.page_count as usize {
                tokio::time::sleep(chunk_delay).await;
                pages.extend(source.read_pages(pages.len() as u32).await?);
            }
        }
    }
    let checksum = compute_image_checksum(&Vec::from_iter(pages.into_values()).concat());
    if checksum != restored.metadata.checksum {
        return Err(ArchiveError::Corrupt(format!("the pages of {} are of several commits", restored.key)));
    }
    Ok(())
}

/// Returns the errors that a sound archive must not cause.
async fn run_readers(seed: u64, retention_seconds: u64) -> Vec<(&'static str, ArchiveError)> {
    let store = FaultyStore::new(seed);
    store.state.lock().max_latency_ms = 150;
    let cluster = TestCluster::new(store, create_eager_config(retention_seconds), seed);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(seed));
    let get_page_count = |entity_index| if entity_index == 0 { LARGE_PAGE_COUNT } else { 8 };
    (0..ENTITY_COUNT)
        .for_each(|index| host.append_commit(&mut model, &create_key(index), get_page_count(index)));
    host.archive_tail().await;
    let copy_histories = |model: &Model| -> BTreeMap<_, _> {
        model.entities.iter().map(|(key, entity)| (key.clone(), entity.history.clone())).collect()
    };
    let (archived_histories, is_finished) = (RefCell::new(copy_histories(&model)), Cell::new(false));
    let writer = async {
        for _ in 0..STEP_COUNT {
            for index in (0..ENTITY_COUNT).chain(1..ENTITY_COUNT) {
                host.append_commit(&mut model, &create_key(index), get_page_count(index));
            }
            host.archive_tail().await;
            archived_histories.replace(copy_histories(&model));
            if let action @ 0..2 = model.random.random_range(0..60) {
                let partition = *host.partitions.keys().choose(&mut model.random).unwrap();
                for manifest in host.release_partition(&mut model, partition, action == 0).await {
                    host.claim_partition(manifest.partition, manifest.epoch, None).await;
                }
            }
            tokio::time::sleep(Duration::from_millis(model.random.random_range(0..800))).await;
        }
        is_finished.set(true);
    };

    let (archive, chunk_delay) = (cluster.create_archive(), Duration::from_millis(200));
    let run_read = async |kind| -> Result<(), ArchiveError> {
        match kind {
            "list" => assert_eq!(archive.list_entities(ROOT_PARTITION).await?.len(), ENTITY_COUNT),
            "verify" => {
                let report = archive.verify_contents(|_, _| {}).await?;
                report.problems.into_iter().next().map(ArchiveError::Corrupt).map_or(Ok(()), Err)?;
                assert_eq!(report.entity_count, ENTITY_COUNT as u64);
            }
            "export-all" => {
                let (mut entities, mut keys) =
                    (archive.restore_partition(ROOT_PARTITION, &|_, _| true).await?, Vec::new());
                while let Some(restored) = entities.try_next().await? {
                    check_pages(&restored, chunk_delay).await?;
                    keys.push(restored.key);
                }
                keys.sort();
                assert_eq!(keys, Vec::from_iter((0..ENTITY_COUNT).map(create_key)));
            }
            _ => {
                let key = create_key(usize::from(kind == "small"));
                let age = cluster.environment.generate_random() as usize % 24;
                let history = archived_histories.borrow()[&key].clone();
                let expected = history[history.len().saturating_sub(age + 1)];
                let target = RestoreTarget::Sequence(expected.sequence);
                let restored = archive.restore_entity_at(ROOT_PARTITION, &key, target).await?;
                assert_eq!(restored.metadata, expected);
                check_pages(&restored, chunk_delay).await?;
            }
        }
        Ok(())
    };
    let readers = ["list", "verify", "export-all", "large", "small", "small", "small"].map(async |kind| {
        let (mut errors, mut success_count) = (Vec::new(), 0);
        while !is_finished.get() {
            match run_read(kind).await {
                Ok(()) => success_count += 1,
                // The commit can leave so short a retention window before or during the read.
                Err(ArchiveError::Invalid(_)) if retention_seconds < 60 => {}
                Err(error) => errors.push((kind, error)),
            }
        }
        println!("seed {seed}, {kind}: {success_count} successes, {} errors", errors.len());
        assert!(success_count > 0 || retention_seconds < 60, "no {kind} read succeeded: {errors:?}");
        errors
    });
    tokio::join!(writer, futures::future::join_all(readers)).1.concat()
}

/// `PINDB_ARCHIVE_SEEDS` sets the number of seeds.
#[tokio::test(start_paused = true)]
async fn maintenance_never_makes_a_reader_report_damage() {
    let seed_count = std::env::var("PINDB_ARCHIVE_SEEDS").map_or(3, |count| count.parse().unwrap());
    let mut errors = Vec::new();
    for seed in 0..seed_count {
        errors.extend(run_readers(seed, [0, 4, 86_400][seed as usize % 3]).await);
    }
    assert_eq!(errors, []);
}

#[tokio::test(start_paused = true)]
async fn pages_outlast_the_layers_that_their_restore_began_with() {
    for retention_seconds in [86_400, 0] {
        let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(retention_seconds), 1);
        let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
        let mut restored = None;
        for index in 0..20 {
            host.append_commit(&mut model, &key, LARGE_PAGE_COUNT + index * 300);
            host.archive_tail().await;
            sleep_seconds(5).await;
            if index == 1 {
                let archive = cluster.create_archive();
                restored = archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::Latest).await.ok();
            }
        }
        match (check_pages(&restored.unwrap(), Duration::ZERO).await, retention_seconds) {
            (Ok(()), 1..) => {}
            (Err(ArchiveError::Invalid(message)), 0) => assert!(message.contains("retention"), "{message}"),
            (result, _) => panic!("with retention_seconds {retention_seconds}, the result is {result:?}"),
        }
    }
}
