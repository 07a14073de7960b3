//! One run, from a seed to a report.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;

use crate::buckets::inject_bucket_faults;
use crate::checkers::Violation;
use crate::faults::inject_random_faults;
use crate::manifest_faults::inject_manifest_damage;
use crate::metric_recorder::MetricRecorder;
use crate::relay_file_faults::damage_relay_files;
use crate::runtime::{MessageClients, inject_runtime_faults, run_deletion_clients, run_stale_read_clients};
use crate::settings::choose;
use crate::upgrade::upgrade_nodes;
use crate::{Settings, Simulator, World};

pub(crate) const MAX_VIRTUAL_TIME: Duration = Duration::from_secs(1200);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first broken promise or rule, or the first panic.
    pub violation: Option<Violation>,
    /// Equal in two runs that sent the same bytes at the same times.
    pub trace_digest: u64,
    pub counters: BTreeMap<&'static str, u64>,
}

thread_local! {
    pub(crate) static CURRENT_SIMULATOR: RefCell<Option<Arc<Simulator>>> = const { RefCell::new(None) };
}

/// Tokio catches the panics of tasks, so only a hook sees all of them.
fn install_panic_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if let Some(simulator) = CURRENT_SIMULATOR.with_borrow(Clone::clone) {
                simulator.report_violation(panic.to_string());
            }
            previous_hook(panic);
        }));
    });
}

/// Runs a cluster with random settings through random faults.
pub fn run_seed(seed: u64, is_upgrading: bool) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let settings = Settings { is_upgrading, ..Settings::generate(&mut random) };
    run_random_faults(seed, settings, random)
}

/// Like [`run_seed`], with the production entity runtime on every host.
pub fn run_runtime_seed(seed: u64, is_upgrading: bool) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let settings = Settings { is_upgrading, ..Settings::generate_with_runtime(&mut random) };
    run_random_faults(seed, settings, random)
}

/// Like [`run_seed`], while another program overwrites manifests.
pub fn run_manifest_damage_seed(seed: u64) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let settings = Settings { has_manifest_damage: true, ..Settings::generate(&mut random) };
    run_random_faults(seed, settings, random)
}

/// Runs a cluster with random settings, whose relays' data files all lose their latest sectors at once.
pub fn run_relay_file_seed(seed: u64) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let settings = Settings::generate(&mut random);
    run_scenario(seed, settings, async |world| damage_relay_files(world, random).await)
}

/// Like [`run_runtime_seed`], while further clients delete entities, under the lowest limit of unarchived bytes.
pub fn run_deletion_seed(seed: u64) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let mut settings = Settings { has_deletions: true, ..Settings::generate_with_runtime(&mut random) };
    settings.log.max_unarchived_mib = 1;
    run_random_faults(seed, settings, random)
}

/// Like [`run_runtime_seed`], while further entities send messages. With every other seed, entities become dormant.
pub fn run_message_seed(seed: u64) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let mut settings = Settings::generate_with_runtime(&mut random);
    let host = &mut settings.runtime.as_mut().expect("the settings have a runtime").host;
    (host.max_message_backlog, host.max_inbox_senders) = (random.u32(12..40), random.i64(1..8));
    if seed % 2 == 1 {
        settings.enable_dormancy(&mut random);
    }
    run_scenario(seed, settings, async |world| {
        let clients = Arc::new(MessageClients::default());
        let senders = tokio::spawn(clients.clone().send_messages(world.simulator.clone()));
        run_faults(world, random, || senders.abort()).await;
        world
            .heal_until(async {
                world.simulator.report_result(clients.check_deliveries(&world.simulator).await)
            })
            .await;
    })
}

/// Like [`run_runtime_seed`], while further entities are read with bounded staleness on every host. Of four seeds, one has
/// dormant entities and one is an upgrade.
pub fn run_stale_read_seed(seed: u64) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let mut settings = Settings {
        has_call_routers: true,
        is_upgrading: seed % 4 == 3,
        ..Settings::generate_with_runtime(&mut random)
    };
    let host = &mut settings.runtime.as_mut().expect("the settings have a runtime").host;
    // With 1%, the replicas have no space for the largest entity.
    (host.cache_mib, host.replica_cache_percent) = (64, choose(&mut random, &[1, 33]));
    host.replica_idle_seconds = choose(&mut random, &[1, 4]);
    if seed % 4 == 1 {
        settings.enable_dormancy(&mut random);
    }
    run_scenario(seed, settings, async |world| {
        let clients = tokio::spawn(run_stale_read_clients(world.simulator.clone()));
        run_faults(world, random, || ()).await;
        // The reads go on after the last fault, so that they meet the owners that its recovery has left.
        world.heal_and_check().await;
        sleep(Duration::from_secs(2)).await;
        clients.abort();
        world.heal_until(async { world.simulator.report_result(world.check_replicas().await) }).await;
    })
}

/// Like [`run_seed`] or [`run_runtime_seed`], on three buckets of which one usually fails.
pub fn run_bucket_seed(seed: u64, has_runtime: bool) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let generate_settings = if has_runtime { Settings::generate_with_runtime } else { Settings::generate };
    let settings = Settings { has_three_buckets: true, ..generate_settings(&mut random) };
    run_random_faults(seed, settings, random)
}

/// Like [`run_seed`], or with `has_runtime` like [`run_deletion_seed`], while every entity becomes dormant as soon as it
/// can. Every fourth seed is an upgrade.
pub fn run_dormancy_seed(seed: u64, has_runtime: bool) -> Report {
    let mut random = fastrand::Rng::with_seed(!seed);
    let generate_settings = if has_runtime { Settings::generate_with_runtime } else { Settings::generate };
    let mut settings = Settings {
        is_upgrading: seed % 4 == 3,
        has_deletions: has_runtime,
        ..generate_settings(&mut random)
    };
    settings.enable_dormancy(&mut random);
    run_random_faults(seed, settings, random)
}

fn run_random_faults(seed: u64, settings: Settings, random: fastrand::Rng) -> Report {
    run_scenario(seed, settings, async |world| run_faults(world, random, || ()).await)
}

/// `stop_clients` follows the last random fault.
async fn run_faults(world: &Arc<World>, mut random: fastrand::Rng, stop_clients: impl FnOnce()) {
    if world.settings.has_three_buckets {
        tokio::spawn(inject_bucket_faults(world.clone()));
    }
    // The faults meet the drawn load, which may overload a log. Liveness is checked under a load that cannot.
    let sustainable_traffic = Some(world.settings.compute_sustainable_traffic());
    *world.traffic.lock() = sustainable_traffic;
    if random.u8(0..8) > 0 {
        world.wait_until_available().await;
    }
    *world.traffic.lock() = Some(world.settings.traffic);
    let runtime_faults =
        world.settings.runtime.is_some().then(|| tokio::spawn(inject_runtime_faults(world.clone())));
    let manifest_faults =
        world.settings.has_manifest_damage.then(|| tokio::spawn(inject_manifest_damage(world.clone())));
    let upgrade = world.settings.is_upgrading.then(|| tokio::spawn(upgrade_nodes(world.clone())));
    let deletions = world.settings.has_deletions.then(|| tokio::spawn(run_deletion_clients(world.clone())));
    if deletions.is_some() {
        // This outage fills the archive's backlog, and can outlast a deletion's wait for it.
        sleep(Duration::from_secs(2)).await;
        world.store_faults.lock().blocked_nodes.extend(world.list_nodes_except(&[]));
        sleep(Duration::from_secs(random.u64(1..=9))).await;
        world.store_faults.lock().blocked_nodes.clear();
    }
    inject_random_faults(world, Duration::from_secs(random.u64(4..=16))).await;
    runtime_faults.iter().chain(&manifest_faults).chain(&upgrade).for_each(|task| task.abort());
    stop_clients();
    if let Some(deletions) = deletions {
        // The retries go on after the last fault, so that they meet what its recovery has left.
        world.heal_and_check().await;
        sleep(Duration::from_secs(2)).await;
        deletions.abort();
    }
    *world.traffic.lock() = sustainable_traffic;
    if sustainable_traffic != Some(world.settings.traffic) {
        world.heal_until(world.wait_until_queues_drain()).await;
    }
    // This makes every entity's last acknowledged writes pass through a recovery.
    if random.u8(0..3) == 0 {
        world.heal_and_check().await;
        world.list_nodes_except(&[]).into_iter().for_each(|node_index| world.cut_power(node_index));
    }
}

/// Starts a cluster under traffic and runs `scenario`. Afterwards it ends all faults, and checks that every entity
/// accepts a write, that every node is ready and that the archive is intact.
pub fn run_scenario(seed: u64, settings: Settings, scenario: impl AsyncFnOnce(&Arc<World>)) -> Report {
    install_panic_hook();
    let _recorder_guard = metrics::set_default_local_recorder(&MetricRecorder);
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime =
        builder.enable_time().start_paused(true).build().expect("a runtime without I/O always starts");
    let simulator = runtime.block_on(async {
        let simulator = Arc::new(Simulator::new(seed));
        CURRENT_SIMULATOR.set(Some(simulator.clone()));
        simulator.trace_event(format_args!("{settings:?}"));
        let world = World::start(simulator.clone(), settings);
        let run = async {
            scenario(&world).await;
            world.heal_and_check().await;
            if world.settings.runtime.is_some() {
                world.verify_calls().await;
            }
            world.verify_archive().await;
        };
        let mut violations = simulator.violation.subscribe();
        tokio::select! {
            biased;
            _ = violations.wait_for(Option::is_some) => {}
            _ = AssertUnwindSafe(run).catch_unwind() => {}
            () = tokio::time::sleep(MAX_VIRTUAL_TIME) => simulator.report_violation("the scenario does not end".into()),
        }
        simulator.list_processes().iter().for_each(|process| process.kill());
        simulator
    });
    drop(runtime);
    CURRENT_SIMULATOR.set(None);
    Report {
        violation: simulator.violation.borrow().clone(),
        trace_digest: *simulator.trace_digest.lock(),
        counters: simulator.counters.lock().clone(),
    }
}
