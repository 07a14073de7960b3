//! Random commits, failovers, moves and splits on a faulty object store, with all maintenance running.

use std::time::Duration;

use pindb_archive::{ArchiveConfig, ArchiveError, RestoreTarget};
use pindb_executor::Environment;
use pindb_protocol::Sequence;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::changes::{ConsumerGroup, assert_retained_changes};
use crate::faulty_store::FaultyStore;
use crate::host::{
    Host, LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, enable_eager_demotion,
};
use crate::model::{Model, assert_commit, create_key};

pub const ENTITY_COUNT: usize = 12;

fn append_random_entry(hosts: &mut [Host], model: &mut Model) {
    let entity_index = model.random.random_range(0..ENTITY_COUNT);
    let key = create_key(entity_index);
    let host = hosts.iter_mut().find(|host| host.find_source(&key).is_some()).unwrap();
    if !host.incomplete_commits.contains_key(&key) {
        let page_count = match model.random.random_range(0..20) {
            0 => 0,
            1..4 if entity_index == 0 => LARGE_PAGE_COUNT + model.random.random_range(0..200),
            1 => model.random.random_range(1..200),
            2..5 => model.random.random_range(1..8),
            _ => model.entities.get(&key).map_or(3, |entity| entity.pages.len()),
        };
        host.start_commit(model, &key, page_count);
    }
    let max_bytes = if model.random.random_bool(0.2) { 300 } else { usize::MAX };
    host.append_fragment(model, &key, max_bytes);
}

/// Restores random commits by sequence and by time. Only those before the retention window may be refused.
async fn assert_history(cluster: &TestCluster, model: &mut Model) {
    let archive = cluster.create_archive();
    for (key, entity) in &model.entities {
        let commit = entity.history.choose(&mut model.random).unwrap();
        let time_ms = commit.commit_time_ms + model.random.random_range(0..2000) - 1000;
        let commit_at_time = entity
            .history
            .iter()
            .rfind(|commit| commit.commit_time_ms <= time_ms)
            .copied()
            .unwrap_or_default();
        for (target, target_time_ms, expected) in [
            (RestoreTarget::Sequence(commit.sequence), commit.commit_time_ms, *commit),
            (RestoreTarget::TimeMs(time_ms), time_ms, commit_at_time),
        ] {
            let result = archive.restore_entity_at(ROOT_PARTITION, key, target).await;
            let window_start_ms =
                cluster.environment.get_wall_time_ms() - archive.config().retention_seconds * 1000;
            match result {
                Err(ArchiveError::Invalid(_)) if target_time_ms < window_start_ms => {}
                result => assert_commit(&result.unwrap(), &expected).await,
            }
        }
        let Some(range) = entity.history.iter().rfind(|record| record.merged_count > 0) else { continue };
        let first_sequence = range.get_first_sequence().0;
        let target = Sequence(model.random.random_range(first_sequence..range.sequence.0));
        let result = archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Sequence(target)).await;
        let Err(ArchiveError::Invalid(message)) = result else {
            panic!("sequence {target} of {key} is not refused")
        };
        let expected_suffix =
            format!("the nearest sequences are {} and {}", first_sequence - 1, range.sequence);
        let has_expired = range.commit_time_ms + archive.config().retention_seconds * 1000
            < cluster.environment.get_wall_time_ms();
        assert!(message.ends_with(&expected_suffix) || has_expired, "{message}");
    }
}

pub async fn run_workload(cluster: &TestCluster, seed: u64, step_count: usize, max_pause_ms: u64) -> Model {
    run_observed_workload(cluster, Model::new(seed), step_count, max_pause_ms, |_| {}).await
}

/// `observe_host` is given one random host in each step.
async fn run_observed_workload(
    cluster: &TestCluster,
    mut model: Model,
    step_count: usize,
    max_pause_ms: u64,
    observe_host: impl Fn(&Host),
) -> Model {
    model.has_ranges = true;
    let mut hosts = vec![cluster.start_first_host(1).await, cluster.start_host().await];
    for _ in 0..step_count {
        for _ in 0..model.random.random_range(0..12) {
            append_random_entry(&mut hosts, &mut model);
        }
        let index = model.random.random_range(0..hosts.len());
        observe_host(&hosts[index]);
        match model.random.random_range(0..40) {
            0..2 => {
                let successor = cluster.fail_over(hosts.remove(index)).await;
                successor.assert_contents(&model).await;
                hosts.push(successor);
            }
            action @ 2..5 => {
                let Some(&partition) = hosts[index].partitions.keys().choose(&mut model.random) else {
                    continue;
                };
                for manifest in hosts[index].release_partition(&mut model, partition, action == 2).await {
                    hosts[model.random.random_range(0..2)]
                        .claim_partition(manifest.partition, manifest.epoch, None)
                        .await;
                }
            }
            // An upload that is never recorded, as by a recoverer that loses a race. It overlaps later segments.
            5..9 if hosts[index].tail.len() > 1 => {
                let host = &mut hosts[index];
                host.archive.upload_segment(host.log_id, &host.tail).await.unwrap();
                let remainder = host.tail.split_off(host.tail.len() / 2);
                host.archive_tail().await;
                host.tail = remainder;
            }
            9..16 => {
                let key = create_key(model.random.random_range(0..ENTITY_COUNT));
                if hosts[index].find_source(&key).is_some() {
                    let restored = hosts[index].restore_entity(&key).await.unwrap();
                    if restored.metadata.sequence > Sequence(0) {
                        assert!(model.entities[&key].history.contains(&restored.metadata));
                    }
                }
            }
            _ => hosts[index].archive_tail().await,
        }
        tokio::time::sleep(Duration::from_millis(model.random.random_range(0..=max_pause_ms))).await;
    }
    for host in hosts {
        cluster.fail_over(host).await.assert_contents(&model).await;
    }
    assert_history(cluster, &mut model).await;
    let report = cluster.create_archive().verify_contents(|_, _| {}).await.unwrap();
    assert_eq!(report.problems, [""; 0]);
    assert_eq!(
        report.entity_count,
        model.entities.values().filter(|entity| !entity.pages.is_empty()).count() as u64
    );
    model
}

#[test]
fn every_archived_commit_survives_faults_and_maintenance() {
    run_seeds(async |cluster, seed| drop(run_workload(cluster, seed, 250, 1000).await));
}

#[test]
fn the_change_feed_reports_exactly_the_archived_commits() {
    run_seeds(async |cluster, seed| {
        let consumers = ConsumerGroup::start(cluster);
        let update_routes = |host: &Host| consumers.update_routes(host);
        let model = run_observed_workload(cluster, Model::with_events(seed), 250, 1000, update_routes).await;
        consumers.assert_complete(&model).await;
        assert_retained_changes(cluster, &model).await;
    });
}

#[test]
fn every_commit_and_change_survives_demotions() {
    let configure = |config, seed| enable_eager_demotion(config, seed / 3 % 2 * 4);
    run_configured_seeds(configure, async |cluster, seed| {
        let consumers = ConsumerGroup::start(cluster);
        let update_routes = |host: &Host| consumers.update_routes(host);
        let model = Model { has_ranges: true, ..Model::with_events(seed) };
        // Long pauses leave entities without a commit in a segment, which a demotion needs.
        let model = run_observed_workload(cluster, model, 250, 6000, update_routes).await;
        consumers.assert_complete(&model).await;
        assert_retained_changes(cluster, &model).await;
    });
}

fn run_seeds(run_seed: impl AsyncFn(&TestCluster, u64)) {
    run_configured_seeds(|config, _| config, run_seed);
}

/// `PINDB_ARCHIVE_SEEDS` sets the number of seeds.
fn run_configured_seeds(
    configure: fn(ArchiveConfig, u64) -> ArchiveConfig,
    run_seed: impl AsyncFn(&TestCluster, u64),
) {
    let seed_count = std::env::var("PINDB_ARCHIVE_SEEDS").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let store = FaultyStore::new(seed);
            store.state.lock().max_latency_ms = 150;
            store.state.lock().fault_fraction = 0.03;
            let config = ArchiveConfig {
                read_cache_mib: seed % 2 * 8,
                ..create_eager_config([0, 100, 10_000][seed as usize % 3])
            };
            run_seed(&TestCluster::new(store, configure(config, seed), seed), seed).await;
        });
    }
}
