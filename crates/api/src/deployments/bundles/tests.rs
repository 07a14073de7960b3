//! Concurrent deployments, collectors and readers, each with its own delays, on one bucket.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pindb_archive::ArchiveConfig;
use pindb_executor::{SystemEnvironment, TaskScope};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::deployments::manifest::MAX_HISTORY_LENGTH;
use crate::deployments::try_update_manifest;

const DEPLOYER_COUNT: u64 = 4;
const ATTEMPTS_PER_DEPLOYER: usize = 90;

#[derive(Clone, Copy, PartialEq)]
enum Collector {
    Correct,
    /// A mutation, which ignores that a pending put can publish an object.
    DeleteUnnamedObjects,
}

fn open_archive(bucket: &Arc<InMemory>, delays: ThrottleConfig) -> Archive {
    let store = Arc::new(ThrottledStore::new(bucket.clone(), delays));
    Archive::new(store, ArchiveConfig::default(), Arc::new(SystemEnvironment::default()), TaskScope::new())
}

/// Most requests take a few milliseconds, and some as long as dozens of deployments.
fn open_delayed_archive(bucket: &Arc<InMemory>, random: &mut StdRng) -> Archive {
    let mut draw_delay = || {
        let max_delay_ms = if random.random_bool(0.05) { 3000 } else { 20 };
        Duration::from_millis(random.random_range(0..max_delay_ms))
    };
    let delays = ThrottleConfig {
        wait_get_per_call: draw_delay(),
        wait_put_per_call: draw_delay(),
        wait_list_per_call: draw_delay(),
        wait_delete_per_call: draw_delay(),
        ..Default::default()
    };
    open_archive(bucket, delays)
}

async fn read_manifest(archive: &Archive) -> DeploymentManifest {
    SharedManifest::Deployments.read_body(archive).await.unwrap()
}

/// Makes the requests of one attempt of `Deployments::create_deployment`.
async fn deploy_bundle(archive: &Archive, bundle_json: Bytes, is_path_numbered: bool) {
    deploy_share(archive, bundle_json, is_path_numbered, None).await;
}

async fn deploy_share(archive: &Archive, bundle_json: Bytes, is_path_numbered: bool, percent: Option<u8>) {
    let manifest = read_manifest(archive).await;
    let deployment = Deployment {
        id: manifest.get_next_id(),
        time_ms: 0,
        bundle_hash: hash_bundle(&bundle_json),
        classes: BTreeMap::new(),
        rollback_to: None,
        percent,
    };
    match is_path_numbered {
        true => put_bundle(archive, &deployment, bundle_json).await.unwrap(),
        false => archive.put_object(&format_unnumbered_path(&deployment), bundle_json).await.unwrap(),
    }
    let append = |current: &mut DeploymentManifest| current.append_deployment(deployment.clone());
    try_update_manifest(archive, manifest.version, append).await.unwrap();
}

async fn run_collector(archive: &Archive, collector: Collector) {
    if collector == Collector::Correct {
        return delete_expired_bundles(archive).await.unwrap();
    }
    let paths = archive.list_paths(BUNDLE_DIRECTORY).await.unwrap();
    let named_paths =
        Vec::from_iter(read_manifest(archive).await.deployments.iter().map(format_numbered_path));
    for path in paths.iter().filter(|path| parse_deployment_id(path).is_some() && !named_paths.contains(path))
    {
        archive.delete_object(path).await.unwrap();
    }
}

/// Returns what the readers have taken for damage.
async fn run_seed(seed: u64, collector: Collector) -> Vec<String> {
    let bucket = &Arc::new(InMemory::new());
    let archive = &open_archive(bucket, ThrottleConfig::default());
    for index in 0..MAX_HISTORY_LENGTH {
        deploy_bundle(archive, format!("bundle {index}").into(), index >= 3).await;
    }
    let run_deployer = async |index| {
        let random = &mut StdRng::seed_from_u64(seed * (DEPLOYER_COUNT + 1) + index);
        for _ in 0..ATTEMPTS_PER_DEPLOYER {
            // Code returns after it has left the history, and a node may not know the cluster's version yet.
            let bundle_json = format!("bundle {}", random.random_range(0..2 * MAX_HISTORY_LENGTH));
            let is_path_numbered = !random.random_bool(0.05);
            deploy_bundle(&open_delayed_archive(bucket, random), bundle_json.into(), is_path_numbered).await;
            run_collector(&open_delayed_archive(bucket, random), collector).await;
        }
    };
    let run_reader = async {
        let random = &mut StdRng::seed_from_u64(seed * (DEPLOYER_COUNT + 1) + DEPLOYER_COUNT);
        let mut problems = Vec::new();
        for _ in 0..10 {
            let manifest = read_manifest(archive).await;
            problems.extend(find_bundle_problems(&open_delayed_archive(bucket, random)).await.unwrap());
            let error = read_bundle(archive, &manifest, &manifest.deployments[0]).await.err();
            problems
                .extend(error.filter(|error| error.code != ErrorCode::NotFound).map(|error| error.message));
        }
        problems
    };
    let (_, mut problems) = join(join_all((0..DEPLOYER_COUNT).map(&run_deployer)), run_reader).await;
    problems.extend(find_bundle_problems(archive).await.unwrap());
    delete_expired_bundles(archive).await.unwrap();
    let oldest_id = read_oldest_id(archive).await.unwrap();
    let paths = archive.list_paths(BUNDLE_DIRECTORY).await.unwrap();
    assert!(oldest_id > 50, "seed {seed}: the history starts at {oldest_id}");
    assert!(
        paths.iter().filter_map(|path| parse_deployment_id(path)).all(|id| id >= oldest_id),
        "seed {seed}"
    );
    problems
}

#[tokio::test(start_paused = true)]
async fn collectors_delete_every_expired_bundle_and_no_other() {
    for seed in 0..4 {
        assert_eq!(run_seed(seed, Collector::Correct).await, [""; 0], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_ignores_pending_puts_is_caught() {
    let problems = run_seed(0, Collector::DeleteUnnamedObjects).await;
    assert!(problems.iter().any(|problem| problem.contains(BUNDLE_DIRECTORY)), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn both_running_bundles_outlast_any_number_of_partial_deployments() {
    let archive = &open_archive(&Arc::default(), ThrottleConfig::default());
    for index in 0..3 * MAX_HISTORY_LENGTH {
        let percent = (index > 5).then_some(10);
        deploy_share(archive, format!("bundle {index}").into(), true, percent).await;
        delete_expired_bundles(archive).await.unwrap();
    }
    let (manifest, mut bundles) = (read_manifest(archive).await, Vec::new());
    for deployment in manifest.list_running_deployments() {
        bundles.push(read_bundle(archive, &manifest, deployment).await.unwrap());
    }
    assert_eq!(bundles, ["bundle 5", "bundle 299"]);
    assert_eq!(manifest.deployments.len(), MAX_HISTORY_LENGTH);
}

#[tokio::test(start_paused = true)]
async fn both_stored_paths_are_read_and_a_new_upload_replaces_a_damaged_one() {
    const PATH: &str = "application/bundles/44136fa355b3678a1146ad16f7e8649e94fb4fc21fe77e8310c060f61caaff8a";
    let archive = &open_archive(&Arc::default(), ThrottleConfig::default());
    let numbered_path = format!("{PATH}-2");
    for (is_path_numbered, path) in [(false, PATH), (true, &numbered_path)] {
        deploy_bundle(archive, "{}".into(), is_path_numbered).await;
        assert_eq!(archive.get_object(path).await.unwrap(), "{}");
        let manifest = read_manifest(archive).await;
        assert_eq!(read_bundle(archive, &manifest, &manifest.deployments[0]).await.unwrap(), "{}");
        assert_eq!(find_bundle_problems(archive).await.unwrap(), [""; 0]);
        archive.put_object(path, "{").await.unwrap();
        let problems = find_bundle_problems(archive).await.unwrap();
        assert!(problems[0].contains(&format!("{path} does not match its hash")), "{problems:?}");
    }
    assert_eq!(parse_deployment_id("application/bundles/notes-1"), None);
}

#[tokio::test]
async fn an_upgrade_is_refused_while_the_running_code_has_a_plain_step_on_a_shared_instance() {
    let archive = open_archive(&Arc::new(InMemory::new()), ThrottleConfig::default());
    let check_upgrade = async || crate::Deployments::check_upgrade(&archive, &Default::default()).await;
    check_upgrade().await.unwrap();
    for (member, is_refused) in
        [("queue = [];", true), ("", false), ("queue = [];", true), ("syntax error", false)]
    {
        let source = format!(
            "import {{ Entity }} from 'pindb:runtime';
             export class Shop extends Entity {{ static durableMethods = ['pay']; {member} pay() {{ this.ctx.step('pay', () => 1); }} }}"
        );
        let bundle =
            serde_json::json!({"format_version": 1, "main": "a.js", "modules": {"a.js": {"source": source}}});
        deploy_bundle(&archive, bundle.to_string().into(), false).await;
        let error = check_upgrade().await.err();
        assert_eq!(
            error.map(|error| error.message.contains("Shop uses ctx.step")),
            is_refused.then_some(true),
            "{member}"
        );
    }
}
