//! Runs one scenario against a pindb cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures::future::OptionFuture;
use pindb_client::{Client, ClientConfig, ClusterFile, Entity, Location};

use crate::client_target::{ClientTarget, SETUP_TIMEOUT};
use crate::failover::{wait_for_host_failure, write_every_flight};
use crate::faults::{FaultEndpoint, inject_fault};
use crate::floor::{build_floor_stream, measure_idle_floor_ms};
use crate::generator::{Schedule, run_streams};
use crate::matrix::run_matrix;
use crate::memory::sample_memory;
use crate::neighbors::build_neighbor_stream;
use crate::nginx::NginxProxy;
use crate::options::ForwardedFlights;
use crate::placement::Placement;
use crate::plain_client::PlainClientConfig;
use crate::report::{FORMAT_VERSION, Failover, Report};
use crate::search::build_search_streams;
use crate::usage::{UsageMonitor, connect_to_node};
use crate::workload::{FlightGroup, Workload};
use crate::{Options, Scenario};

const PLAIN_ATTEMPT_TIMEOUT_MS: u64 = 400;

pub struct ClusterAccess {
    pub client_config: ClientConfig,
    /// Present for a local cluster, whose object store can then be measured.
    pub cluster_file: Option<ClusterFile>,
    /// Whether the cluster exists for this run alone, so that faults may be injected into it.
    pub is_temporary: bool,
}

pub(crate) struct Runner<'a> {
    pub options: &'a Options,
    pub access: &'a ClusterAccess,
    pub placement: Placement,
    pub target: Arc<ClientTarget>,
}

pub async fn run_benchmark(options: &Options, access: &ClusterAccess) -> anyhow::Result<Report> {
    ensure!(
        access.is_temporary || !options.scenario.needs_temporary_cluster(),
        "this scenario stops nodes or needs its own classes, so it runs only with --local"
    );
    ensure!(
        options.hold_ttl.is_none() || options.scenario == Scenario::Peak,
        "--hold-ttl needs the scenario peak"
    );
    ensure!(
        !options.nginx || options.scenario == Scenario::RetryStorm,
        "--nginx needs the scenario retry-storm"
    );
    let placement = Placement::discover(Client::new(access.client_config.clone())?, options).await?;

    let target = ClientTarget::new(placement.client.get_config().clone(), placement.find_forwarding_url());
    let runner = Runner { options, access, placement, target };
    if let Some(cluster) = runner.get_temporary_cluster() {
        FaultEndpoint::new(cluster)?.simulate_cloud_object_store().await?;
    }
    let mut report = Report {
        format_version: FORMAT_VERSION,
        options: serde_json::to_value(options)?,
        generator_count: 1,
        duration_seconds: options.get_duration().as_secs_f64(),
        timeline_interval_ms: options.timeline_interval_ms.get(),
        ..Report::default()
    };
    match options.scenario {
        Scenario::Matrix => run_matrix(&runner, &mut report).await?,
        Scenario::Memory => {
            let session = runner.target.connect(SETUP_TIMEOUT);
            report.memory =
                sample_memory(options, &runner.placement, &*session, access.cluster_file.as_ref()).await?;
        }
        _ => runner.run_workload(&mut report).await?,
    }
    report.update_totals();
    Ok(report)
}

async fn wait_for_start_file(path: &Path) -> anyhow::Result<u64> {
    eprintln!("prepared; waiting for {}", path.display());
    while !path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    std::fs::read_to_string(path)?.trim().parse().context("--start-file must contain a Unix time in seconds")
}

impl Runner<'_> {
    fn get_temporary_cluster(&self) -> Option<&ClusterFile> {
        self.access.cluster_file.as_ref().filter(|_| self.access.is_temporary)
    }

    async fn run_workload(&self, report: &mut Report) -> anyhow::Result<()> {
        let Self { options, placement, target, .. } = self;
        let is_survivor = |id: &str| {
            let is_in_dead_site = options.scenario == Scenario::SiteDeath
                && placement
                    .nodes
                    .iter()
                    .any(|node| node.id == id && node.site == placement.loaded_hosts[0].site);
            !placement.is_loaded(id) && !is_in_dead_site
        };
        let node_url = options.forward.and_then(|_| placement.find_forwarding_url());
        let node_url = node_url.unwrap_or_else(|| placement.loaded_hosts[0].url.clone());
        let proxy =
            OptionFuture::from(options.nginx.then(|| NginxProxy::start(&node_url))).await.transpose()?;
        let plain_client_config = Arc::new(PlainClientConfig {
            url: proxy.as_ref().map_or(node_url, |proxy| proxy.url.clone()),
            token: target.config.token.clone(),
            connection_count: options.connections,
            attempt_timeout: Duration::from_millis(
                options.attempt_timeout_ms.map_or(PLAIN_ATTEMPT_TIMEOUT_MS, Into::into),
            ),
        });
        let locate_flights = async |group: FlightGroup, label: &str, count: usize| match group {
            FlightGroup::Survivor => placement.find_entities_where("Flight", label, count, is_survivor).await,
            _ => {
                let mut flights = placement.find_entities("Flight", label, count).await?;
                if options
                    .forward
                    .is_some_and(|forward| forward == ForwardedFlights::All || group == FlightGroup::Hot)
                {
                    target.ensure_forwarding_host()?;
                    flights.iter_mut().for_each(|flight| flight.is_forwarded = true);
                }
                if options.scenario == Scenario::RetryStorm && group == FlightGroup::Hot {
                    let config = Some(plain_client_config.clone());
                    flights.iter_mut().for_each(|flight| flight.plain_client_config = config.clone());
                }
                Ok(flights)
            }
        };
        let config = options.build_workload_config(placement.loaded_hosts.len(), target.config.timeout);
        let workload = Workload::prepare(target.clone(), config, locate_flights).await?;
        report.cold_flight_count = workload.cold_flights.len();
        let first_flight = &workload
            .hot_flights
            .first()
            .or(workload.cold_flights.first())
            .context("both rates are 0")?
            .address;
        let entity = placement.client.get_entity("Flight", &first_flight.name)?;
        let Location { epoch: initial_epoch, url: owner_url, .. } = entity.get_location().await?;

        let mut streams = workload.build_streams();
        streams.extend(build_neighbor_stream(options, placement, target.clone()).await?);
        if options.scenario == Scenario::Search {
            streams.extend(build_search_streams(options, placement, target, &workload).await?);
        }
        if options.has_floor_probe() && options.floor_rate > 0 {
            streams.push(build_floor_stream(options, target.clone(), owner_url));
        } else if options.has_floor_probe() {
            report.idle_floor_ms = measure_idle_floor_ms(target, &owner_url).await;
        }
        let monitor = (!options.no_server_metrics)
            .then(|| UsageMonitor::new(placement, self.access.cluster_file.as_ref()))
            .transpose()?;
        let start_at = match &options.start_file {
            Some(path) => Some(wait_for_start_file(path).await?),
            None => options.start_at,
        };
        report.options["start_at"] = start_at.into();
        let schedule = Schedule {
            is_busy_polling: options.busy_poll,
            max_in_flight: options.max_in_flight,
            send_interval: Duration::from_millis(options.send_interval_ms),
            ..self.build_schedule(start_at)?
        };
        let measure_usage = async {
            OptionFuture::from(monitor.as_ref().map(|monitor| monitor.measure_usage(schedule)))
                .await
                .transpose()
        };
        let fault_time;
        (report.streams, report.usage, (fault_time, report.failover)) = tokio::try_join!(
            run_streams(streams, schedule),
            measure_usage,
            self.run_fault(&workload, &entity, schedule)
        )?;

        report.fault_offset_ms = fault_time.map(|time| (time - schedule.start).as_millis() as u64);
        if options.scenario.has_overload_end() {
            report.overload_recovery_ms = report.compute_recovery_ms();
        }
        report.has_owner_changed =
            !entity.get_location().await.is_ok_and(|location| location.epoch == initial_epoch);
        report.verification = workload.verify().await?;
        Ok(())
    }

    fn build_schedule(&self, start_at: Option<u64>) -> anyhow::Result<Schedule> {
        let delay = match start_at {
            Some(seconds) => Duration::from_secs(seconds)
                .checked_sub(SystemTime::UNIX_EPOCH.elapsed()?)
                .context("--start-at passed before the flights were prepared")?,
            None => Duration::ZERO,
        };
        let timeline_interval = Duration::from_millis(self.options.timeline_interval_ms.get());
        Ok(Schedule::new(
            delay,
            Duration::from_secs(self.options.warmup),
            self.options.get_duration(),
            timeline_interval,
        ))
    }

    /// Causes the scenario's fault, if any, a third into the measured interval, and times the failover.
    async fn run_fault(
        &self,
        workload: &Arc<Workload>,
        entity: &Entity,
        schedule: Schedule,
    ) -> anyhow::Result<(Option<Instant>, Option<Failover>)> {
        let scenario = self.options.scenario;
        let planned_time = schedule.start + (schedule.end - schedule.start) / 3;
        let fault_time = if scenario == Scenario::ExternalFailover {
            tokio::time::sleep_until(schedule.start.into()).await;
            wait_for_host_failure(
                &connect_to_node(&self.placement, &self.placement.loaded_hosts[0])?,
                schedule.end,
            )
            .await
        } else if scenario.has_overload_end() {
            Some(*workload.overload_end_time.get_or_init(|| planned_time))
        } else if let Some(cluster) = self.get_temporary_cluster() {
            if scenario != Scenario::SlowRelays {
                tokio::time::sleep_until(planned_time.into()).await;
            }
            inject_fault(scenario, cluster, &entity.get_location().await?).await?
        } else {
            None
        };
        match fault_time {
            Some(time) if scenario.has_failover() => {
                Ok((fault_time, Some(write_every_flight(workload, time).await?)))
            }
            _ => Ok((fault_time, None)),
        }
    }
}
