//! Entities whose metadata the archive has to read.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::page_delta::{DeltaBuilder, compute_image_checksum};
use pindb_protocol::{
    EntityMetadata, Epoch, LogRecord, MARKER_MAGIC, MetadataFormat, OwnedPartition, PAGE_BYTES,
    PartitionHost, PartitionId, PartitionSource, RestoreError, Sequence,
};
use rand::prelude::*;

use crate::fixtures::*;

const HOUR_MS: i64 = 3_600_000;

/// Leaves the host without a slot, and the archive without an active entity.
async fn demote_entities(host: &mut TestHost) {
    host.archive_log();
    host.source.demote_entities();
    host.fail_over();
    tokio::time::sleep(Duration::from_secs(2)).await;
}

async fn list_names(host: &TestHost, query: ListQuery) -> Vec<String> {
    let listing = host.runtime.list_entities(query).await;
    assert_eq!(listing.partitions.len(), 1);
    listing.entities.iter().map(|(key, _)| key.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_dormant_name_continues_its_sequence_and_is_never_taken_for_new() {
    let mut host = start_simulated_host(HostConfig::default());
    let add = async |host: &TestHost| host.runtime.execute(create_call("add", json!([5]))).await;
    let first_sequence = add(&host).await.unwrap().sequence;
    demote_entities(&mut host).await;
    assert_eq!(add(&host).await.unwrap().sequence, first_sequence.next());
    let deletion = host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
    demote_entities(&mut host).await;
    host.source.set_error(Some(RestoreError::Corrupt("injected".into())));
    add(&host).await.unwrap_err();
    host.runtime.execute(Request::new(create_key("a"), Operation::DeleteDamaged)).await.unwrap_err();
    host.source.set_error(None);
    assert!(add(&host).await.unwrap().sequence > deletion.sequence);
    assert_eq!(get_value(&host, "Counter", "a").await, 5);
}

#[tokio::test(start_paused = true)]
async fn a_distant_alarm_fires_after_it_has_left_the_queue() {
    for is_demoted in [false, true] {
        let host = start_simulated_host(HostConfig {
            small_database_percent: 0,
            max_cached_instances: 0,
            ..Default::default()
        });
        host.source.enable_disk_cache();
        call_counter(&host, "setAlarm", json!([100 * HOUR_MS])).await.unwrap();
        host.archive_log();
        if is_demoted {
            host.source.demote_entities();
        }
        for hours in [1, 2, 98] {
            host.environment.set_wall_clock_offset_ms(hours * HOUR_MS);
            tokio::time::sleep(Duration::from_secs(20)).await;
        }
        assert_eq!((host.count_cached_entities(), host.count_queued_alarms()), (0, 0));
        host.source.set_error(Some(RestoreError::Unavailable("injected".into())));
        host.environment.set_wall_clock_offset_ms(100 * HOUR_MS);
        tokio::time::sleep(Duration::from_secs(20)).await;
        host.source.set_error(None);
        tokio::time::sleep(Duration::from_secs(20)).await;
        host.environment.set_wall_clock_offset_ms(101 * HOUR_MS);
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert_eq!(get_value(&host, "Counter", "a").await, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dormant_key_store_answers_retries_until_it_expires() {
    let mut host = start_simulated_host(HostConfig::default());
    let request =
        with_key(create_sql_request("Counter", "a", &json!([{ "sql": "SELECT random()" }])), "read");
    let expected = host.runtime.execute(request.clone()).await.unwrap();
    demote_entities(&mut host).await;
    assert_eq!(host.runtime.execute(request).await.unwrap().body, expected.body);
    host.fail_over();
    for (hours, is_cleared) in [(23, false), (25, true)] {
        host.environment.set_wall_clock_offset_ms(hours * HOUR_MS);
        tokio::time::sleep(Duration::from_secs(700)).await;
        host.archive_log();
        let store = host.source.restore_entity(&create_key("a").to_key_store()).await.unwrap();
        assert_eq!(store.metadata.page_count == 0, is_cleared);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_merges_dormant_and_cached_entities_or_omits_the_partition() {
    let mut host = start_simulated_host(HostConfig::default());
    for name in ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2"] {
        host.call_method("Counter", name, "add", json!([1])).await.unwrap();
    }
    demote_entities(&mut host).await;
    host.runtime.execute(Request::new(create_key("b1"), Operation::Delete)).await.unwrap();
    host.call_method("Counter", "b25", "add", json!([1])).await.unwrap();
    let query = ListQuery { name_prefix: "b".into(), limit: 2, ..Default::default() };
    assert_eq!(list_names(&host, query.clone()).await, ["Counter/b2", "Counter/b25"]);
    assert_eq!(
        list_names(&host, ListQuery { after: Some(create_key("b25")), ..query.clone() }).await,
        ["Counter/b3"]
    );
    host.source.set_error(Some(RestoreError::Unavailable("injected".into())));
    let listing = host.runtime.list_entities(query.clone()).await;
    assert_eq!((listing.partitions, listing.damage), (vec![], None));
    host.source.set_error(Some(RestoreError::Corrupt("injected".into())));
    let listing = host.runtime.list_entities(query).await;
    assert_eq!(listing.partitions, []);
    assert!(listing.damage.unwrap().ends_with("archived data is damaged: injected"));
}

/// Archives a commit of version 0.2.0 with `chunk_count` chunks and one more page, which may be a marker whose region
/// has the pages from `first_staged_index` on.
fn archive_old_commit(host: &TestHost, name: &str, chunk_count: usize, first_staged_index: Option<usize>) {
    let mut image = vec![1; chunk_count * 256 * PAGE_BYTES];
    if let Some(index) = first_staged_index {
        let region_checksum =
            compute_image_checksum(&image) ^ compute_image_checksum(&image[..index * PAGE_BYTES]);
        image.extend([MARKER_MAGIC.as_slice(), &[0; 4], &region_checksum.to_be_bytes()].concat());
    }
    image.resize((chunk_count * 256 + 1) * PAGE_BYTES, 0);
    let (mut deltas, pages) = (DeltaBuilder::default(), image.as_chunks().0);
    let checksum = (0..).zip(pages).fold(0, |sum, (index, page)| sum ^ deltas.add_page(index, None, page));
    let (sequence, page_count, format) = (Sequence(1), pages.len() as u32, MetadataFormat::V1);
    host.source.apply_record(&LogRecord {
        key: create_key(name),
        partition: pindb_runtime::testing::TEST_PARTITION,
        epoch: Default::default(),
        metadata: EntityMetadata { sequence, page_count, checksum, format, ..Default::default() },
        deltas: deltas.finish(),
    });
}

#[tokio::test(start_paused = true)]
async fn every_page_of_a_listing_omits_the_interrupted_imports_of_version_0_2() {
    let host = start_simulated_host(HostConfig::default());
    // `d` is a database of the same size as `a`, and `e` has a database beside its staged pages.
    for (name, chunk_count, first_staged_index) in [
        ("a", 1, Some(0)),
        ("b", 2, Some(0)),
        ("d", 1, None),
        ("e", 2, Some(256)),
        ("f", 1, Some(0)),
        ("h", 1, Some(0)),
    ] {
        archive_old_commit(&host, name, chunk_count, first_staged_index);
    }
    for name in ["c", "g"] {
        host.call_method("Counter", name, "add", json!([1])).await.unwrap();
    }
    for limit in 1..10 {
        for after in ["0", "a", "c", "e", "g"] {
            let query = ListQuery { after: Some(create_key(after)), limit, ..Default::default() };
            let expected = ["c", "d", "e", "g"].into_iter().filter(|name| *name > after).take(limit);
            let expected = Vec::from_iter(expected.map(|name| format!("Counter/{name}")));
            assert_eq!(list_names(&host, query).await, expected, "limit = {limit}, after = {after}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_alarms_do_not_keep_the_later_ones_out_of_the_queue() {
    let mut host = start_simulated_host(HostConfig::default());
    for name in ["a1", "a2"] {
        host.call_method("Counter", name, "setAlarm", json!([HOUR_MS / 4])).await.unwrap();
    }
    demote_entities(&mut host).await;
    host.call_method("Counter", "b", "setAlarm", json!([HOUR_MS / 4])).await.unwrap();
    host.archive_log();
    host.source.set_error(Some(RestoreError::Corrupt("injected".into())));
    host.fail_over();
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert_eq!(host.count_queued_alarms(), 1);
    host.source.set_error(None);
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert_eq!(host.count_queued_alarms(), 3);
}

#[tokio::test(start_paused = true)]
async fn dormant_entities_that_are_only_read_stay_within_the_cache() {
    const ENTITY_COUNT: usize = 500;
    let config = HostConfig {
        cache_mib: 16,
        small_database_percent: 1,
        max_cached_instances: 0,
        ..Default::default()
    };
    let mut host = start_simulated_host(config);
    for index in 0..ENTITY_COUNT {
        host.call_method("Counter", &index.to_string(), "add", json!([index + 1])).await.unwrap();
    }
    demote_entities(&mut host).await;
    for index in 0..ENTITY_COUNT {
        assert_eq!(get_value(&host, "Counter", &index.to_string()).await, index + 1);
    }
    tokio::time::sleep(Duration::from_secs(10)).await;
    // Each takes at least 1.5 KiB of the 164 KiB.
    assert!((1..110).contains(&host.count_cached_entities()), "{}", host.count_cached_entities());
}

#[tokio::test(start_paused = true)]
async fn an_alarm_runs_within_one_retry_delay_after_an_outage_of_the_object_store() {
    for (error, is_backed_off) in [
        (RestoreError::Unavailable("injected".into()), false),
        (RestoreError::Corrupt("injected".into()), true),
    ] {
        let mut host = start_simulated_host(HostConfig::default());
        call_counter(&host, "setAlarm", json!([HOUR_MS / 4])).await.unwrap();
        demote_entities(&mut host).await;
        host.source.set_error(Some(error));
        let advance_time = async |start_seconds: i64, end_seconds: i64| {
            for seconds in start_seconds..end_seconds {
                host.environment.set_wall_clock_offset_ms(HOUR_MS / 4 + seconds * 1000);
                tokio::time::sleep(Duration::from_secs(6)).await;
            }
        };
        advance_time(0, 80).await;
        host.source.set_error(None);
        advance_time(80, 84).await;
        assert_eq!(get_value(&host, "Counter", "a").await, if is_backed_off { 0 } else { 100 });
    }
}

/// Divides the host's entities among partitions that start at `first_hashes`, and returns the archive of each.
fn split_partition(host: &TestHost, first_hashes: &[u64]) -> Vec<Arc<MemorySource>> {
    let records = host.log.take_confirmed_records();
    let last_hashes = first_hashes[1..].iter().map(|hash| hash - 1).chain([u64::MAX]);
    let open_partition = |(&first_hash, last_hash)| {
        let partition = PartitionId { first_hash, last_hash, ..TEST_PARTITION };
        let source = Arc::new(MemorySource::default());
        records
            .iter()
            .filter(|record| partition.contains(&record.key))
            .for_each(|record| source.apply_record(record));
        source.demote_entities();
        let (epoch, log) = (Epoch(2), host.log.clone());
        host.runtime.open_partition(OwnedPartition { partition, epoch, log, source: source.clone() });
        source
    };
    first_hashes.iter().zip(last_hashes).map(open_partition).collect()
}

/// Each partition's scan ends with the page, so it neither omits a name nor reads a partition's own first `limit` names.
#[tokio::test(start_paused = true)]
async fn a_listing_of_random_partitions_is_complete_and_reads_little_beyond_its_page() {
    const PARTITION_COUNT: usize = 20;
    for seed in 0..4 {
        let (host, mut random) = (start_simulated_host(HostConfig::default()), StdRng::seed_from_u64(seed));
        let mut keys = Vec::from_iter((0..400).map(|index| create_key(&format!("{index:03}"))));
        for key in &keys {
            host.call_method("Counter", key.name(), "add", json!([1])).await.unwrap();
        }
        for key in Vec::from_iter(keys.extract_if(.., |_| random.random_bool(0.2))) {
            host.runtime.execute(Request::new(key, Operation::Delete)).await.unwrap();
        }
        let mut first_hashes = Vec::from_iter((1..PARTITION_COUNT).map(|_| random.random()).chain([0]));
        first_hashes.sort_unstable();
        let sources = split_partition(&host, &first_hashes);
        // Only the hosts' tables have these.
        for key in (0..10).map(|index| create_key(&format!("{:03}x", index * 37))) {
            host.call_method("Counter", key.name(), "add", json!([1])).await.unwrap();
            keys.push(key);
        }
        keys.sort();
        let count_batches = || sources.iter().map(|source| source.get_listed_batch_count()).sum::<usize>();
        for _ in 0..30 {
            let (start_index, limit) = (random.random_range(0..keys.len()), random.random_range(1..40));
            let query = ListQuery { after: Some(keys[start_index].clone()), limit, ..Default::default() };
            let initial_count = count_batches();
            let listing = host.runtime.list_entities(query).await;
            assert_eq!(listing.partitions.len(), PARTITION_COUNT);
            let expected = keys[start_index + 1..].iter().take(limit);
            assert!(listing.entities.iter().map(|entity| &entity.0).eq(expected), "seed {seed}");
            let batch_count = count_batches() - initial_count;
            assert!(
                batch_count <= 2 * PARTITION_COUNT + 2 * limit,
                "{batch_count} batches for {limit} names"
            );
        }
    }
}
