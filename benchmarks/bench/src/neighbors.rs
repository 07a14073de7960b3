//! Entities that use as much of the loaded host as they can.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use pindb_client::{ErrorKind, Idempotency, Method, Statement, format_entity_path};
use serde_json::json;

use crate::client_flights::decode_rows;
use crate::client_target::{ClientSession, ClientTarget, SETUP_TIMEOUT};
use crate::flight::{FlightSession, check_answer};
use crate::generator::{Pace, Sample, Stream};
use crate::mass_neighbors::{build_alarm_stream, build_broadcast_stream, build_fan_out_stream};
use crate::placement::Placement;
use crate::{Options, Scenario};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_BETWEEN_CALLS: Duration = Duration::from_secs(1);
const PAGE_IN_SIZE_KB: u64 = 1_000_000;
/// Each row fills a page.
const ROWS_PER_SCAN: i64 = 1_000;

fn build_insert(row_count: u32, row_bytes: u32) -> Vec<Statement> {
    let insert = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < ?)
        INSERT OR REPLACE INTO bench_rows SELECT id, randomblob(?) FROM ids";
    vec![
        Statement::new("CREATE TABLE IF NOT EXISTS bench_rows (id INTEGER PRIMARY KEY, data BLOB)"),
        Statement::new(insert).bind(row_count).bind(row_bytes),
    ]
}

/// Fills an entity on another host and moves it to the loaded one. The stream reads each of its pages once.
async fn build_page_in_stream(placement: &Placement, target: Arc<ClientTarget>) -> anyhow::Result<Stream> {
    let entity =
        placement.find_entities_where("Flight", "PageIn", 1, |id| !placement.is_loaded(id)).await?.remove(0);
    let session = target.connect(SETUP_TIMEOUT);
    session.add_padding(&entity, PAGE_IN_SIZE_KB).await?;
    let bounds =
        Statement::new("SELECT (SELECT min(id) FROM bench_padding), (SELECT max(id) FROM bench_padding)");
    let [[first_id, last_id]]: [[i64; 2]; 1] =
        decode_rows(session.execute_sql(&entity, &[bounds], Idempotency::ReadOnly).await?)?;
    let (path, pin) = (
        format_entity_path("Flight", &entity.name)? + "/pin",
        json!({ "node": placement.loaded_hosts[0].id }),
    );
    placement.client.request_json::<serde_json::Value>(Method::PUT, &path, Some(&pin)).await?;

    let next_id = AtomicI64::new(first_id);
    let scan_next_rows = move |session: Rc<ClientSession>| {
        let (entity, start_id) = (entity.clone(), next_id.fetch_add(ROWS_PER_SCAN, Ordering::Relaxed));
        async move {
            if start_id > last_id {
                tokio::time::sleep(PAUSE_BETWEEN_CALLS).await;
                return Ok(Sample::Skipped);
            }
            let end_id = (start_id + ROWS_PER_SCAN).min(last_id + 1);
            let scan = Statement::new("SELECT count(*) FROM bench_padding WHERE id >= ? AND id < ?")
                .bind(start_id)
                .bind(end_id);
            let [[row_count]]: [[i64; 1]; 1] =
                decode_rows(session.execute_sql(&entity, &[scan], Idempotency::ReadOnly).await?)?;
            check_answer("the rows of a scan", &entity, row_count, end_id - start_id)?;
            Ok(Sample::Elapsed)
        }
    };
    let open_session = move || target.connect(CALL_TIMEOUT);
    Ok(Stream::new("neighbor", Pace::Closed { concurrency: 1 }, open_session, scan_next_rows))
}

/// Returns the scenario's noisy neighbor, if it has one.
pub async fn build_neighbor_stream(
    options: &Options,
    placement: &Placement,
    target: Arc<ClientTarget>,
) -> anyhow::Result<Option<Stream>> {
    let scenario = options.scenario;
    let (class, statements) = match scenario {
        Scenario::LargeCommit => ("Flight", build_insert(1_000, 100_000)),
        Scenario::IndexBuild => (
            "Flight",
            ["DROP INDEX IF EXISTS bench_index", "CREATE INDEX bench_index ON bench_rows (data)"]
                .map(Statement::new)
                .into(),
        ),
        Scenario::EndlessLoop => ("Neighbor", Vec::new()),
        Scenario::PageIn => return build_page_in_stream(placement, target).await.map(Some),
        Scenario::Broadcast => return build_broadcast_stream(options, placement, target).await.map(Some),
        Scenario::FanOut => return build_fan_out_stream(options, placement, target).await.map(Some),
        Scenario::AlarmBurst => return build_alarm_stream(options, placement, target).await.map(Some),
        _ => return Ok(None),
    };
    let entity = placement.find_entities(class, &format!("{scenario:?}"), 1).await?.remove(0);
    if scenario == Scenario::IndexBuild {
        target
            .connect(SETUP_TIMEOUT)
            .execute_sql(&entity, &build_insert(1_000_000, 16), Idempotency::GeneratedKey)
            .await?;
    }
    let operation = move |session: Rc<ClientSession>| {
        let (entity, statements, start) = (entity.clone(), statements.clone(), Instant::now());
        async move {
            if scenario == Scenario::EndlessLoop {
                return match session.call::<()>(&entity, "loopForever", [(); 0], Idempotency::None).await {
                    Err(error) if !matches!(error.kind, ErrorKind::Application | ErrorKind::Timeout) => {
                        tokio::time::sleep(PAUSE_BETWEEN_CALLS).await;
                        Err(error)
                    }
                    _ => Ok(Sample::Elapsed),
                };
            }
            let result = session
                .execute_sql(&entity, &statements, Idempotency::None)
                .await
                .map(|_| Sample::Measured(start.elapsed()));
            tokio::time::sleep(PAUSE_BETWEEN_CALLS).await;
            result
        }
    };
    let open_session = move || target.connect(CALL_TIMEOUT);
    Ok(Some(Stream::new("neighbor", Pace::Closed { concurrency: 1 }, open_session, operation)))
}
