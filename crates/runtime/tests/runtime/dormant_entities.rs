//! Entities whose metadata the archive has to read.

use std::time::Duration;

use pindb_protocol::page_delta::{DeltaBuilder, compute_image_checksum};
use pindb_protocol::{
    EntityMetadata, LogRecord, MARKER_MAGIC, MetadataFormat, PAGE_BYTES, PartitionSource, RestoreError,
    Sequence,
};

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
