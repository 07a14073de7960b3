//! Runs the Worker's `scheduled` handler at least once for the latest tick of each cron expression. See docs/worker.md.
//!
//! The *leader* is the owner of one fixed name's partition, so it fails over like an entity. It records a tick in the
//! bucket after the tick's run, and a new leader continues from that record.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, maybe_done};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pindb_cluster::Route;
use pindb_protocol::{EntityKey, Mutation};
use pindb_runtime::{ErrorCode, WORKER_CLASS};
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;

use crate::node::Node;

#[cfg(test)]
mod tests;

const RECORD_PATH: &str = "application/cron-ticks";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const STORE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a tick waits for the record that a successor may have written. It then runs, so that a slow bucket loses none.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

/// A Unix time in milliseconds for each cron expression.
type Ticks = BTreeMap<String, u64>;

#[derive(Default, Serialize, Deserialize)]
struct TickRecord {
    /// The latest tick that needs no run.
    finished_ticks: Ticks,
}

/// The latest tick of each expression that this node need not start. Only a test clock reads it.
#[derive(Clone, Default)]
pub(crate) struct CronProgress(Arc<parking_lot::Mutex<Ticks>>);

impl CronProgress {
    fn add_finished_ticks(&self, ticks: &Ticks) {
        let progress = &mut *self.0.lock();
        *progress = merge_ticks(progress, ticks);
    }
}

trait CronHost: Send + Sync + 'static {
    /// Returns when a test may have advanced the time.
    fn wait_for_test_clock(&self) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Returns the latest tick of each deployed expression, or `None` unless this node is the leader.
    fn list_due_ticks(&self) -> Option<Ticks>;

    fn read_ticks(&self) -> impl Future<Output = anyhow::Result<Ticks>> + Send;

    /// Applies [`merge_ticks`] to the record.
    fn store_ticks(&self, ticks: &Ticks) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Returns false if the host, and not the handler, has failed the run.
    fn run_tick(&self, cron: &str, time_ms: u64) -> impl Future<Output = bool> + Send;
}

/// Keeps the expressions of `ticks`. A former leader cannot lower a time.
fn merge_ticks(stored_ticks: &Ticks, ticks: &Ticks) -> Ticks {
    let merge_tick =
        |(cron, time_ms): (&String, &u64)| (cron.clone(), *stored_ticks.get(cron).unwrap_or(&0).max(time_ms));
    ticks.iter().map(merge_tick).collect()
}

pub(crate) async fn run_cron_triggers(node: Arc<Node>) {
    run_ticks(&*node).await;
}

async fn run_ticks(host: &impl CronHost) {
    // `None` until this node has read the record as the leader.
    let mut finished_ticks: Option<Ticks> = None;
    let (mut stored_ticks, mut store) = (Ticks::new(), None::<BoxFuture<'_, anyhow::Result<Ticks>>>);
    let (mut runs, mut running_crons) = (FuturesUnordered::new(), BTreeSet::new());
    let mut polls = tokio::time::interval(POLL_INTERVAL);
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some((cron, time_ms, is_finished)) = runs.next() => {
                running_crons.remove(&cron);
                match finished_ticks.as_mut().and_then(|ticks| ticks.get_mut(&cron)) {
                    Some(finished_ms) if is_finished => *finished_ms = u64::max(*finished_ms, time_ms),
                    _ => continue,
                }
            }
            Some(result) = OptionFuture::from(store.as_mut()) => {
                store = None;
                match result {
                    Ok(ticks) => stored_ticks = ticks,
                    Err(error) => tracing::warn!(%error, "cannot record the finished cron ticks"),
                }
                continue;
            }
            _ = polls.tick() => {}
            () = host.wait_for_test_clock() => {}
        }
        let Some(due_ticks) = host.list_due_ticks() else {
            finished_ticks = None;
            continue;
        };
        let is_startable = |ticks: &Ticks, (cron, time_ms): (&String, &u64)| {
            ticks.get(cron).is_some_and(|finished_ms| time_ms > finished_ms) && !running_crons.contains(cron)
        };
        // A leader that was paused or cut off may not know its successor yet.
        if let Some(ticks) = &mut finished_ticks
            && due_ticks.iter().any(|tick| is_startable(ticks, tick))
        {
            if let Ok(Ok(record)) = tokio::time::timeout(REFRESH_TIMEOUT, host.read_ticks()).await {
                *ticks = merge_ticks(&record, ticks);
            }
            if host.list_due_ticks().is_none() {
                continue;
            }
        }
        if finished_ticks.is_none() && !due_ticks.is_empty() {
            match host.read_ticks().await {
                Ok(_) if Mutation::IgnoreTickRecord.is_active() => finished_ticks = Some(Ticks::new()),
                Ok(ticks) => (stored_ticks, finished_ticks) = (ticks.clone(), Some(ticks)),
                Err(error) => tracing::warn!(%error, "cannot read the finished cron ticks"),
            }
        }
        let Some(ticks) = &mut finished_ticks else { continue };
        ticks.retain(|cron, _| due_ticks.contains_key(cron));
        for (cron, time_ms) in due_ticks {
            // A new expression begins with its next tick.
            if time_ms > *ticks.entry(cron.clone()).or_insert(time_ms) && running_crons.insert(cron.clone()) {
                if Mutation::RecordStartedTicks.is_active() {
                    ticks.insert(cron.clone(), time_ms);
                }
                runs.push(async move {
                    let is_finished = host.run_tick(&cron, time_ms).await;
                    (cron, time_ms, is_finished)
                });
            }
        }
        if store.is_none() && *ticks != stored_ticks {
            let ticks = ticks.clone();
            store = Some(async move { host.store_ticks(&ticks).await.map(|()| ticks) }.boxed());
        }
    }
}

impl Node {
    /// The time until the leader starts its next run. Other nodes return `None`.
    pub(crate) fn get_cron_delay_ms(&self) -> Option<u64> {
        // The time is read first, so that a tick between the two readings counts as due.
        let now_ms = self.context.environment.get_application_time_ms();
        let (due_ticks, progress) = (self.list_due_ticks()?, self.cron_progress.0.lock());
        if due_ticks.iter().any(|(cron, time_ms)| progress.get(cron) < Some(time_ms)) {
            return Some(0);
        }
        Some(self.runtime.as_ref()?.get_worker()?.find_next_tick(now_ms)? - now_ms)
    }
}

impl CronHost for Node {
    async fn wait_for_test_clock(&self) {
        match self.context.environment.get_test_clock() {
            Some(clock) => clock.wait_for_wakeup().await,
            None => std::future::pending().await,
        }
    }

    fn list_due_ticks(&self) -> Option<Ticks> {
        let runtime = self
            .runtime
            .as_ref()
            .filter(|runtime| runtime.has_application() && !runtime.suspends_scheduled_work())?;
        let Some(worker) = runtime.get_worker() else { return Some(Ticks::new()) };
        let leader_key = EntityKey::new(WORKER_CLASS, "scheduled").expect("the class and the name are valid");
        matches!(self.cluster.get_route(&leader_key), Route::Local { .. })
            .then(|| worker.list_previous_ticks(self.context.environment.get_application_time_ms()))
    }

    async fn read_ticks(&self) -> anyhow::Result<Ticks> {
        let record =
            tokio::time::timeout(STORE_TIMEOUT, self.archive.read_manifest::<TickRecord>(RECORD_PATH));
        let ticks = match record.await? {
            // Whether the latest ticks have run is unknown, so they run again.
            Err(error) if error.is_damage() => {
                self.list_due_ticks().unwrap_or_default().into_keys().map(|cron| (cron, 0)).collect()
            }
            result => result?.unwrap_or_default().finished_ticks,
        };
        self.cron_progress.add_finished_ticks(&ticks);
        Ok(ticks)
    }

    async fn store_ticks(&self, ticks: &Ticks) -> anyhow::Result<()> {
        let merge_record = |record: &TickRecord| {
            Ok::<_, std::convert::Infallible>(TickRecord {
                finished_ticks: merge_ticks(&record.finished_ticks, ticks),
            })
        };
        let update = async {
            match self.archive.read_manifest::<TickRecord>(RECORD_PATH).await {
                Ok(None) => drop(self.archive.create_manifest(RECORD_PATH, TickRecord::default()).await?),
                Err(error) if error.is_damage() => {
                    let record = TickRecord { finished_ticks: ticks.clone() };
                    self.archive.replace_damaged_manifest(RECORD_PATH, &record).await?;
                }
                result => drop(result?),
            }
            self.archive.update_manifest(RECORD_PATH, merge_record).await?;
            Ok(())
        };
        let result = tokio::time::timeout(STORE_TIMEOUT, update).await?;
        self.cron_progress.add_finished_ticks(ticks);
        result
    }

    async fn run_tick(&self, cron: &str, time_ms: u64) -> bool {
        let Some((runtime, worker)) =
            self.runtime.as_ref().and_then(|runtime| Some((runtime, runtime.get_worker()?)))
        else {
            return false;
        };
        // The first event loop, which runs this task, also serves replication.
        let (runtime, cron, progress) = (runtime.clone(), cron.to_owned(), self.cron_progress.clone());
        let run = async move {
            // From its first poll on, the invocation itself tells a test clock when it is due. No tick starts beside it.
            let mut run = pin!(maybe_done(runtime.run_scheduled_handler(&*worker, &cron, time_ms)));
            _ = futures::poll!(run.as_mut());
            progress.0.lock().insert(cron.clone(), u64::MAX);
            run.as_mut().await;
            progress.0.lock().insert(cron.clone(), time_ms);
            run.take_output().expect("the run has ended")
        };
        let Ok(Some(result)) = self.context.tasks.select_call_scope().spawn(run).await else { return false };
        metrics::counter!("pindb_worker_cron_runs_total").increment(1);
        !result.is_err_and(|error| matches!(error.code, ErrorCode::Overloaded | ErrorCode::Unavailable))
    }
}
