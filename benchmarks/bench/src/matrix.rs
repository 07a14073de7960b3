//! Times many kinds of call, one at a time: first at a light open-loop rate, then at saturation.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;
use pindb_client::Error;
use serde::Serialize;

use crate::Report;
use crate::client_target::{ClientSession, SETUP_TIMEOUT};
use crate::flight::FlightSession;
use crate::generator::{Pace, Sample, Schedule, Stream, run_streams};
use crate::progress::run_per_entity;
use crate::report::WRONG_ANSWER_CODE;
use crate::runner::Runner;
use crate::usage::UsageMonitor;
use crate::workload::{Workload, WorkloadConfig, generate_run_id};
use operations::{LARGE_PAYLOAD_BYTES, SMALL_PAYLOAD_BYTES, get_revision, put_revision};
use token_table::TokenTable;
use wallet::Wallet;

mod operations;
mod token_table;
mod wallet;

const WARMUP: Duration = Duration::from_millis(300);
/// New entities get names for this rate.
const MAX_CREATION_RATE: f64 = 100_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum MatrixCase {
    Flights,
    Schemas,
    Wallet,
    Forwarded,
    Creation,
    LargeDatabase,
    LargePayload,
    LargeBlob,
    LargeSql,
    LargeForwarded,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Routing {
    Direct,
    Forwarded,
}

#[derive(Clone, Copy)]
struct Load {
    light_rate: f64,
    concurrency: usize,
}

const NORMAL_LOAD: Load = Load { light_rate: 500.0, concurrency: 1024 };
const LARGE_PAYLOAD_LOAD: Load = Load { light_rate: 20.0, concurrency: 16 };

struct Matrix<'a> {
    runner: &'a Runner<'a>,
    monitor: UsageMonitor<'a>,
    report: &'a mut Report,
    tables: Vec<Arc<TokenTable>>,
}

pub async fn run_matrix(runner: &Runner<'_>, report: &mut Report) -> anyhow::Result<()> {
    let monitor = UsageMonitor::new(&runner.placement, runner.access.cluster_file.as_ref())?;
    let mut matrix = Matrix { runner, monitor, report, tables: Vec::new() };
    let cases = &runner.options.cases;
    for case in if cases.is_empty() { MatrixCase::value_variants() } else { cases } {
        match case {
            MatrixCase::Flights => matrix.measure_flights().await?,
            MatrixCase::Schemas => matrix.measure_schemas().await?,
            MatrixCase::Wallet => matrix.measure_wallet().await?,
            MatrixCase::Forwarded => matrix.measure_forwarded_calls().await?,
            MatrixCase::Creation => matrix.measure_creation().await?,
            MatrixCase::LargeDatabase => matrix.measure_large_database().await?,
            MatrixCase::LargePayload => matrix.measure_large_payloads("1 MB", Routing::Direct).await?,
            MatrixCase::LargeBlob => matrix.measure_large_blobs().await?,
            MatrixCase::LargeSql => {
                matrix.measure_sql::<LARGE_PAYLOAD_BYTES>("1 MB SQL", LARGE_PAYLOAD_LOAD).await?
            }
            MatrixCase::LargeForwarded => {
                matrix.measure_large_payloads("forwarded 1 MB", Routing::Forwarded).await?
            }
        }
    }
    let session = runner.target.connect(SETUP_TIMEOUT);
    for verification in
        run_per_entity("verifying", 1, matrix.tables.iter().map(|table| table.verify(&session))).await?
    {
        matrix.report.verification.merge(verification);
    }
    Ok(())
}

impl Matrix<'_> {
    async fn measure_case(
        &mut self,
        name: &str,
        load: Load,
        build_stream: impl Fn(&str, Pace) -> Stream,
    ) -> anyhow::Result<()> {
        let duration = self.runner.options.get_duration();
        for (label, pace) in [
            ("light", Pace::Open { rate_per_second: load.light_rate }),
            ("saturated", Pace::Closed { concurrency: load.concurrency }),
        ] {
            let schedule = Schedule::new(Duration::ZERO, WARMUP, duration, duration);
            let streams = vec![build_stream(&format!("{name}, {label}"), pace)];
            let (mut reports, usage) =
                tokio::try_join!(run_streams(streams, schedule), self.monitor.measure_usage(schedule))?;
            let call_count = reports[0].goodput_per_second * duration.as_secs_f64();
            reports[0].server_cpu_us_per_call =
                matches!(pace, Pace::Closed { .. }).then(|| usage.cpu_seconds * 1e6 / call_count);
            if reports[0].failures_by_code.contains_key(WRONG_ANSWER_CODE) {
                self.report.verification.add_violation(format!("{name} got a wrong answer"));
            }
            self.report.streams.append(&mut reports);
        }
        Ok(())
    }

    async fn measure_calls<T: Send + Sync + 'static, F: Future<Output = Result<Sample, Error>> + 'static>(
        &mut self,
        name: &str,
        load: Load,
        state: &Arc<T>,
        operation: fn(Arc<T>, Rc<ClientSession>) -> F,
    ) -> anyhow::Result<()> {
        let target = &self.runner.target;
        let build_stream = |name: &str, pace| {
            let (target, state) = (target.clone(), state.clone());
            Stream::new(
                name,
                pace,
                move || target.connect(target.config.timeout),
                move |session| operation(state.clone(), session),
            )
        };
        self.measure_case(name, load, build_stream).await
    }

    async fn create_table(
        &mut self,
        class: &'static str,
        table_name: &'static str,
        routing: Routing,
    ) -> anyhow::Result<Arc<TokenTable>> {
        let mut entity = self.runner.placement.find_entities(class, &generate_run_id(), 1).await?.remove(0);
        if routing == Routing::Forwarded {
            self.runner.target.ensure_forwarding_host()?;
            entity.is_forwarded = true;
        }
        let table = TokenTable::new(entity, table_name);
        self.tables.push(table.clone());
        Ok(table)
    }

    async fn measure_flights(&mut self) -> anyhow::Result<()> {
        let Runner { options, placement, target, .. } = self.runner;
        let pace = Pace::Closed { concurrency: NORMAL_LOAD.concurrency };
        let config = WorkloadConfig {
            hot_pace: pace,
            cold_pace: pace,
            hot_flight_count: 1,
            cold_flight_count: options.entities.get(),
            max_size_kb: options.max_size_kb.min(50),
            has_surrounding_traffic: false,
            duration: options.get_duration() + WARMUP,
            ..options.build_workload_config(1, target.config.timeout)
        };
        let workload = Workload::prepare(target.clone(), config, async |_, label, count| {
            placement.find_entities("Flight", label, count).await
        })
        .await?;
        self.measure_case("hot hold", NORMAL_LOAD, |name, pace| {
            workload.build_stream(name, pace, Workload::hold_hot_seat)
        })
        .await?;
        self.measure_case("hot read", NORMAL_LOAD, |name, pace| {
            workload.build_stream(name, pace, Workload::read_hot_seat)
        })
        .await?;
        self.measure_case("cold hold", NORMAL_LOAD, |name, pace| {
            workload.build_stream(name, pace, Workload::hold_cold_seat)
        })
        .await?;
        self.measure_case("cold read", NORMAL_LOAD, |name, pace| {
            workload.build_stream(name, pace, Workload::read_cold_seat)
        })
        .await?;
        self.measure_case("retried hold", NORMAL_LOAD, |name, pace| {
            workload.build_stream(name, pace, Workload::retry_hold)
        })
        .await?;
        self.measure_case("declined hold", NORMAL_LOAD, |name, pace| {
            workload.build_stream(name, pace, Workload::hold_taken_seat)
        })
        .await?;
        self.report.verification.merge(workload.verify().await?);
        Ok(())
    }

    async fn measure_documents<const BYTES: usize>(
        &mut self,
        name: &str,
        load: Load,
        table: &Arc<TokenTable>,
    ) -> anyhow::Result<()> {
        self.measure_calls(&format!("{name} write"), load, table, put_revision::<BYTES>).await?;
        self.measure_calls(&format!("{name} read"), load, table, get_revision::<BYTES>).await
    }

    async fn measure_sql<const BYTES: usize>(&mut self, name: &str, load: Load) -> anyhow::Result<()> {
        let table = self.create_table("Document", "revisions", Routing::Direct).await?;
        self.measure_calls(&format!("{name} insert"), load, &table, operations::insert_with_sql::<BYTES>)
            .await?;
        self.measure_calls(&format!("{name} select"), load, &table, operations::select_with_sql::<BYTES>)
            .await
    }

    async fn measure_schemas(&mut self) -> anyhow::Result<()> {
        let account = self.create_table("Account", "entries", Routing::Direct).await?;
        self.measure_calls("ledger entry", NORMAL_LOAD, &account, operations::post_entry).await?;
        self.measure_calls("ledger list of 20", NORMAL_LOAD, &account, operations::list_entries).await?;
        let room = self.create_table("Room", "messages", Routing::Direct).await?;
        self.measure_calls("full-text insert", NORMAL_LOAD, &room, operations::post_message).await?;
        self.measure_calls("full-text search", NORMAL_LOAD, &room, operations::find_message).await?;
        self.measure_sql::<SMALL_PAYLOAD_BYTES>("SQL", NORMAL_LOAD).await?;
        let document = self.create_table("Document", "revisions", Routing::Direct).await?;
        self.measure_documents::<SMALL_PAYLOAD_BYTES>("100 B", NORMAL_LOAD, &document).await
    }

    async fn measure_wallet(&mut self) -> anyhow::Result<()> {
        let entity = self.runner.placement.find_entities("Wallet", &generate_run_id(), 1).await?.remove(0);
        let wallet = Wallet::new(entity);
        self.measure_calls("wallet deposit", NORMAL_LOAD, &wallet, Wallet::deposit_cent).await?;
        self.measure_calls("wallet balance", NORMAL_LOAD, &wallet, Wallet::read_balance).await?;
        self.report.verification.merge(wallet.verify(self.runner.target.connect(SETUP_TIMEOUT)).await?);
        Ok(())
    }

    async fn measure_forwarded_calls(&mut self) -> anyhow::Result<()> {
        let document = self.create_table("Document", "revisions", Routing::Forwarded).await?;
        self.measure_documents::<SMALL_PAYLOAD_BYTES>("forwarded 100 B", NORMAL_LOAD, &document).await
    }

    async fn measure_creation(&mut self) -> anyhow::Result<()> {
        let name_count =
            (MAX_CREATION_RATE * (self.runner.options.get_duration() + WARMUP).as_secs_f64()) as usize;
        let entities = self.runner.placement.find_entities("Account", &generate_run_id(), name_count).await?;
        let tables: Vec<_> = entities.into_iter().map(|entity| TokenTable::new(entity, "entries")).collect();
        let state = Arc::new((tables, AtomicUsize::new(0)));
        self.measure_calls("entity creation", NORMAL_LOAD, &state, |state, session| async move {
            let (tables, next_index) = &*state;
            match tables.get(next_index.fetch_add(1, Ordering::Relaxed)) {
                Some(table) => operations::post_entry(table.clone(), session).await,
                None => Ok(Sample::Skipped),
            }
        })
        .await?;
        let used_count = state.1.load(Ordering::Relaxed);
        ensure!(
            used_count <= name_count,
            "entities were created faster than {MAX_CREATION_RATE} per second, and names ran out"
        );
        self.tables.extend_from_slice(&state.0[..used_count]);
        Ok(())
    }

    async fn measure_large_database(&mut self) -> anyhow::Result<()> {
        let size_kb = self.runner.options.max_size_kb;
        if size_kb >= 1000 {
            let document = self.create_table("Document", "revisions", Routing::Direct).await?;
            self.runner.target.connect(SETUP_TIMEOUT).add_padding(&document.entity, size_kb).await?;
            self.measure_documents::<SMALL_PAYLOAD_BYTES>(
                &format!("{} MB database", size_kb / 1000),
                NORMAL_LOAD,
                &document,
            )
            .await?;
        }
        Ok(())
    }

    async fn measure_large_payloads(&mut self, name: &str, routing: Routing) -> anyhow::Result<()> {
        let document = self.create_table("Document", "revisions", routing).await?;
        self.measure_documents::<LARGE_PAYLOAD_BYTES>(name, LARGE_PAYLOAD_LOAD, &document).await
    }

    async fn measure_large_blobs(&mut self) -> anyhow::Result<()> {
        let document = self.create_table("Document", "revisions", Routing::Direct).await?;
        self.measure_calls("1 MB blob write", LARGE_PAYLOAD_LOAD, &document, operations::put_blob).await?;
        self.measure_calls("1 MB blob read", LARGE_PAYLOAD_LOAD, &document, operations::get_blob).await
    }
}
