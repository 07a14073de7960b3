//! Entities that use as much of the loaded host as they can.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_client::{ErrorKind, Statement};

use crate::Scenario;
use crate::generator::{Pace, Sample, Stream};
use crate::http_target::{CallPolicy, HttpSession, HttpTarget};
use crate::placement::Placement;

const PAUSE_BETWEEN_CALLS: Duration = Duration::from_secs(1);

fn build_insert(row_count: u32, row_bytes: u32) -> Vec<Statement> {
    let insert = "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < ?)
        INSERT OR REPLACE INTO bench_rows SELECT id, randomblob(?) FROM ids";
    vec![
        Statement::new("CREATE TABLE IF NOT EXISTS bench_rows (id INTEGER PRIMARY KEY, data BLOB)"),
        Statement::new(insert).bind(row_count).bind(row_bytes),
    ]
}

/// Returns the scenario's noisy neighbor, if it has one.
pub async fn build_neighbor_stream(
    scenario: Scenario,
    placement: &Placement,
    target: Arc<HttpTarget>,
) -> anyhow::Result<Option<Stream>> {
    let (class, statements) = match scenario {
        Scenario::LargeCommit => ("Flight", build_insert(1_000, 100_000)),
        Scenario::IndexBuild => (
            "Flight",
            ["DROP INDEX IF EXISTS bench_index", "CREATE INDEX bench_index ON bench_rows (data)"]
                .map(Statement::new)
                .into(),
        ),
        Scenario::EndlessLoop => ("Neighbor", Vec::new()),
        _ => return Ok(None),
    };
    let entity = placement.find_entities(class, &format!("{scenario:?}"), 1).await?.remove(0);
    if scenario == Scenario::IndexBuild {
        target.connect(CallPolicy::SETUP).execute_sql(&entity, &build_insert(1_000_000, 16), None).await?;
    }
    let operation = move |session: Rc<HttpSession>| {
        let (entity, statements, start) = (entity.clone(), statements.clone(), Instant::now());
        async move {
            if scenario == Scenario::EndlessLoop {
                return match session.call::<()>(&entity, "loopForever", [(); 0], None).await {
                    Err(error) if !matches!(error.kind, ErrorKind::Application | ErrorKind::Timeout) => {
                        tokio::time::sleep(PAUSE_BETWEEN_CALLS).await;
                        Err(error)
                    }
                    _ => Ok(Sample::Elapsed),
                };
            }
            let result = session
                .execute_sql(&entity, &statements, None)
                .await
                .map(|_| Sample::Measured(start.elapsed()));
            tokio::time::sleep(PAUSE_BETWEEN_CALLS).await;
            result
        }
    };
    let open_session = move || target.connect(CallPolicy::SINGLE_ATTEMPT);
    Ok(Some(Stream::new("neighbor", Pace::Closed { concurrency: 1 }, open_session, operation)))
}
