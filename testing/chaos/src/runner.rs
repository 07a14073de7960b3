//! Runs the workload, either beside a scenario's faults on a local cluster or alone against any cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::join_all;
use pindb_bench::workload::generate_run_id;
use pindb_client::Client;
use pindb_history_checker::{Condition, Event, LedgerState};
use pindb_local_cluster::{LocalApplication, LocalCluster, LocalClusterOptions, Topology};
use rand::prelude::*;
use tokio::process::Command;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::application::{create_bundle, deploy_application};
use crate::bookings::run_bookings;
use crate::faults::{Fault, Target, inject_fault};
use crate::health::{sum_metric, wait_until_ok};
use crate::injector::{Injector, sleep_for_random_time};
use crate::ledger_client::LEDGER_CLASS;
use crate::messages::run_messages;
use crate::recorder::Recorder;
use crate::scenario::Requirement;
use crate::stale_read_probe::StaleReadProbe;
use crate::workload::Workload;
use crate::{Scenario, WorkloadConfig};

const CLUSTER_SIZE: usize = 9;
const SITE_COUNT: usize = 3;
const SITE_ROUND_TRIP_MS: f64 = 4.0;

pub struct RunOptions {
    pub scenario: &'static Scenario,
    pub seed: u64,
    /// No round of faults starts after this time.
    pub duration: Duration,
    pub workload: WorkloadConfig,
    /// `KEY=VALUE` settings that replace the scenario's.
    pub overrides: Vec<String>,
    /// The `pindb` binary under test.
    pub executable: PathBuf,
    pub cluster_directory: PathBuf,
}

pub struct RecordOptions {
    /// Recorders with the same `run_id` call the same ledgers.
    pub run_id: Option<String>,
    pub recorder_index: u16,
    pub seed: u64,
    pub duration: Duration,
    pub workload: WorkloadConfig,
    /// Whether to replace the cluster's application.
    pub should_deploy: bool,
}

/// Starts a local cluster, injects the scenario's faults under load, and writes the history to `history_path`.
pub async fn run_scenario(options: &RunOptions, history_path: &Path) -> anyhow::Result<()> {
    let mut random = StdRng::seed_from_u64(options.seed);
    let selected_settings = options.scenario.optional_settings.iter().filter(|_| random.random_bool(0.4));
    let settings = selected_settings.chain(options.scenario.settings).copied().flatten();
    let overrides: Vec<_> =
        settings.map(|&setting| setting.to_owned()).chain(options.overrides.clone()).collect();
    tracing::info!(scenario = options.scenario.name, options.seed, ?overrides, "starting the cluster");
    let cluster_options = LocalClusterOptions {
        executable: options.executable.clone(),
        data_directory: options.cluster_directory.clone(),
        topology: Some(Topology::new_uniform(CLUSTER_SIZE, SITE_COUNT, SITE_ROUND_TRIP_MS)?),
        first_port: Some(0),
        overrides,
    };
    let recorder = Recorder::create(history_path, &generate_run_id(), 0)?;
    if options.scenario.has_random_migration {
        recorder.record_event(Event::Migration);
    }
    let bundle = create_bundle(0, options.scenario.has_random_migration);
    let application = LocalApplication { bundle, secrets: [].into() };
    let cluster = LocalCluster::start_with_buckets(
        cluster_options,
        Some(&application),
        Some(options.scenario.bucket_count),
    )
    .await?;
    let cluster_file = cluster.get_cluster_file();
    let client = Client::new(cluster_file.create_client_config())?;
    let workload = Workload::prepare(&client, options.workload, recorder).await?;
    let injector = Injector::new(cluster, client.clone(), workload.clone())?;

    let recorder = injector.get_recorder();
    run_workload(&workload, options.seed, async {
        let stop = CancellationToken::new();
        let (rounds_result, bookings_result, messages_result) = tokio::join!(
            run_rounds(&injector, options, random).inspect(|_| stop.cancel()),
            run_bookings(&client, &workload.client.hosts, &stop),
            run_messages(&client, options.seed, &stop),
        );
        recorder.record_failure(rounds_result);
        recorder.record_failure(bookings_result);
        recorder.record_failure(messages_result);
    })
    .await?;
    injector.restart_exited_processes()?;
    recorder.record_failure(verify_archive(&injector.nodes[0].command).await);
    injector.kill_all_processes().await?;
    recorder.finish_history()
}

/// Records the workload against a running cluster, into which something else injects faults.
pub async fn record_history(
    client: &Client,
    options: &RecordOptions,
    history_path: &Path,
) -> anyhow::Result<()> {
    if options.should_deploy {
        deploy_application(client, 0).await?;
    }
    let probe = client.get_entity(LEDGER_CLASS, "probe")?.read::<LedgerState>("readState", ()).await;
    probe.context("cannot read a ledger; --deploy replaces the cluster's application with the ledgers")?;
    let run_id = options.run_id.clone().unwrap_or_else(|| generate_run_id().to_string());
    let recorder = Recorder::create(history_path, &run_id, options.recorder_index)?;
    let workload = Workload::prepare(client, options.workload, recorder).await?;
    tracing::info!(run_id, "recording");
    let seed = options.seed.wrapping_add(options.recorder_index.into());
    run_workload(&workload, seed, sleep(options.duration)).await?;
    workload.client.recorder.finish_history()
}

/// Generates load until `activity` ends, and then records the final state.
async fn run_workload(
    workload: &Arc<Workload>,
    seed: u64,
    activity: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let stop = CancellationToken::new();
    let load = AbortOnDropHandle::new(tokio::spawn(workload.clone().generate_load(seed, stop.clone())));
    tokio::join!(activity.inspect(|()| stop.cancel()), workload.generate_bounded_reads(seed, &stop));
    load.await??;
    tracing::info!("writing to every ledger and exporting it");
    workload.record_final_state().await;
    Ok(())
}

async fn run_rounds(injector: &Injector, options: &RunOptions, mut random: StdRng) -> anyhow::Result<()> {
    let (hosts, requirements) = (&injector.workload.client.hosts, options.scenario.requirements);
    let read_metric = async |name| wait_until_ok(async || sum_metric(hosts, name).await).await;
    // A restart resets a node's counters, so they are read after each round.
    let mut positive_metrics = BTreeSet::new();
    let inject_rounds = async {
        injector.heal_cluster().await?;
        let deadline = Instant::now() + options.duration;
        let mut rounds = options.scenario.list_rounds();
        rounds.shuffle(&mut random);
        for faults in rounds.into_iter().cycle() {
            run_round(injector, faults, &mut random)
                .await
                .with_context(|| format!("in the round {faults:?}"))?;
            for &requirement in requirements {
                if let Requirement::PositiveMetric(name) = requirement
                    && read_metric(name).await? > 0.0
                {
                    positive_metrics.insert(name);
                }
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        anyhow::Ok(())
    };
    let (result, interval) = injector.get_recorder().measure_interval(inject_rounds).await;
    result?;
    for &requirement in requirements {
        let event = match requirement {
            Requirement::NoFailedCall => Event::Condition { condition: Condition::NoFailedCall, interval },
            Requirement::NoFailover if read_metric("pindb_cluster_lost_logs_total").await? > 0.0 => {
                Event::Failure("a host lost its log to a failover".to_owned())
            }
            Requirement::PositiveMetric(name) if !positive_metrics.contains(name) => {
                Event::Failure(format!("{name} stayed 0, so the run did not test its mechanism"))
            }
            _ => continue,
        };
        injector.get_recorder().record_event(event);
    }
    Ok(())
}

async fn run_round(injector: &Injector, faults: &[Fault], random: &mut StdRng) -> anyhow::Result<()> {
    sleep_for_random_time(random, 1500..4000).await;
    let target = &Target::select(injector, random).await?;
    let probe = StaleReadProbe::prepare(injector, &target.owner).await?;
    let mut next_delay = Duration::ZERO;
    let injections = faults.iter().map(|&fault| {
        let (delay, seed) = (next_delay, random.random());
        // The steps of an operation take between a millisecond and a second, so the delays span that range.
        next_delay += Duration::from_secs_f64(10_f64.powf(random.random_range(-2.5..0.0)));
        async move {
            sleep(delay).await;
            inject_fault(injector, fault, target, seed).await
        }
    });
    let stop = CancellationToken::new();
    let inject_and_heal = async {
        let _stop_guard = stop.drop_guard_ref();
        let result: anyhow::Result<()> = join_all(injections).await.into_iter().collect();
        result.and(injector.heal_cluster().await)
    };
    tokio::join!(inject_and_heal, join_all(probe.iter().map(|probe| probe.send_probes(&stop)))).0
}

/// `node_command` starts with the executable, `node`, `--config` and the path of the configuration.
async fn verify_archive(node_command: &[String]) -> anyhow::Result<()> {
    let mut command = Command::new(&node_command[0]);
    let output =
        command.args(["archive", "verify"]).args(&node_command[2..4]).kill_on_drop(true).output().await?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "`pindb archive verify` failed: {text}");
    Ok(())
}
