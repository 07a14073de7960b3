//! Linearizable reads and conditional puts of mutable objects (Q2, Q3).
//!
//! Of several conditional puts to one bucket, one always wins, but rounds can preempt each other. So a process runs one
//! round for an object at a time, avoids a round whenever a read decides the outcome, and backs off before it would
//! preempt one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::Result;
use object_store::path::Path;
use parking_lot::Mutex;
use pindb_executor::Environment;
use pindb_protocol::Mutation;
use tokio::time::{Instant, sleep_until, timeout};

use super::bucket::BucketSet;
use super::catch_up::CatchUpQueue;
use super::cell::Cell;
use super::round::{RoundOutcome, Views, run_round};
use super::{create_error, create_quorum_error};

/// At this count, the state of the objects that are not in use is dropped.
const MAX_IDLE_REGISTERS: usize = 512;
/// An attempt is a round or a backoff.
const MAX_ATTEMPTS: u32 = 12;
/// Leaves time for a round within a request's timeout.
const MAX_BACKOFF: Duration = Duration::from_secs(4);

/// Outlives an operation, since the duplicates and retries of a request would otherwise each start without a backoff.
#[derive(Default)]
struct Backoff {
    /// The nonce of this process's latest round.
    own_nonce: Option<u64>,
    /// The ballot of the latest rival round, and the time until which it must not be preempted.
    rival: Option<(u64, Instant)>,
    /// The number of rival rounds since the one with `completed_ballot`.
    rival_count: u32,
    completed_ballot: u64,
}

#[derive(Default)]
struct Register {
    views: Arc<Views>,
    /// Locked for the duration of a change.
    backoff: tokio::sync::Mutex<Backoff>,
}

pub(super) struct Registers {
    registers: Mutex<BTreeMap<Path, Arc<Register>>>,
    catch_up_queue: Arc<CatchUpQueue>,
    environment: Arc<dyn Environment>,
}

/// Returns the cell whose accepted ballot two buckets hold, or `None` if two have answered and no two agree (Q3).
async fn read_agreed_cell(buckets: &BucketSet, path: &Path, views: &Arc<Views>) -> Result<Option<Cell>> {
    // The slowest read continues in its task, and so records its view and the bucket's health.
    let mut reads = FuturesUnordered::from_iter(buckets.iter().cloned().map(|bucket| {
        let (path, views) = (path.clone(), views.clone());
        tokio::spawn(async move {
            let cell = views.record_view(&bucket, bucket.read_cell(&path).await?).cell;
            bucket.confirm_cell(&cell).await.map(|()| cell)
        })
    }));
    let (mut cells, mut failures) = (Vec::<Cell>::new(), Vec::new());
    while failures.len() < 2 {
        let read = match cells.len() {
            0 | 1 => reads.next().await,
            _ => timeout(buckets.get_hedge_delay(), reads.next()).await.unwrap_or_default(),
        };
        let Some(read) = read else { return Ok(None) };
        match read.unwrap_or_else(|error| Err(create_error(error.to_string()))) {
            Ok(cell) if Mutation::Q3ReadOneBucket.is_active() => return Ok(Some(cell)),
            Ok(cell) if cells.iter().any(|other| other.accepted == cell.accepted) => return Ok(Some(cell)),
            Ok(cell) => cells.push(cell),
            Err(error) => failures.push(error),
        }
    }
    Err(create_quorum_error(&failures))
}

fn create_preemption_error(path: &Path) -> object_store::Error {
    create_error(format!("other processes preempted or delayed {MAX_ATTEMPTS} rounds on {path}"))
}

impl Registers {
    pub fn new(environment: Arc<dyn Environment>) -> Self {
        Self { registers: Mutex::default(), catch_up_queue: Arc::default(), environment }
    }

    fn get_register(&self, path: &Path) -> Arc<Register> {
        let mut registers = self.registers.lock();
        if registers.len() >= MAX_IDLE_REGISTERS && !registers.contains_key(path) {
            registers.retain(|_, register| Arc::strong_count(register) > 1);
        }
        registers.entry(path.clone()).or_default().clone()
    }

    /// Runs a round, unless `views` show a rival round whose backoff has not ended. It then only waits for that end.
    ///
    /// The hedge delay follows the reads, and a round can take far longer. So the backoff doubles with each rival until
    /// a round completes.
    async fn run_round_or_back_off(
        &self,
        buckets: &BucketSet,
        path: &Path,
        views: &Arc<Views>,
        backoff: &mut Backoff,
        derive_value: impl Fn(Option<&Bytes>) -> Option<Bytes>,
    ) -> Result<RoundOutcome> {
        let completed_ballot = views.find_completed_ballot();
        if completed_ballot > backoff.completed_ballot {
            (backoff.completed_ballot, backoff.rival_count) = (completed_ballot, 0);
        }
        if let Some(ballot) = views.find_rival_ballot(backoff.own_nonce) {
            backoff.rival.take_if(|(awaited_ballot, _)| *awaited_ballot != ballot);
            let &mut (_, end_time) = backoff.rival.get_or_insert_with(|| {
                let limit = MAX_BACKOFF.min(buckets.get_hedge_delay() * (1 << backoff.rival_count.min(16)));
                let fraction = self.environment.generate_random() as f64 / u64::MAX as f64;
                backoff.rival_count = backoff.rival_count.saturating_add(1);
                (ballot, Instant::now() + limit.mul_f64(0.5 + fraction / 2.0))
            });
            if end_time > Instant::now() {
                sleep_until(end_time).await;
                return Ok(RoundOutcome::Preempted);
            }
        }
        let nonce = *backoff.own_nonce.insert(self.environment.generate_random());
        let outcome = run_round(buckets, path, views, nonce, derive_value).await?;
        match &outcome {
            RoundOutcome::Completed { chosen, .. } => {
                self.catch_up_queue.enqueue_cell(buckets, path, chosen, views)
            }
            RoundOutcome::Preempted => metrics::counter!("pindb_bucket_preempted_rounds_total").increment(1),
        }
        Ok(outcome)
    }

    pub async fn read_value(&self, buckets: &BucketSet, path: &Path) -> Result<Option<Bytes>> {
        let register = self.get_register(path);
        if let Some(cell) = read_agreed_cell(buckets, path, &register.views).await? {
            self.catch_up_queue.enqueue_cell(buckets, path, &cell, &register.views);
            return Ok(cell.value);
        }
        // Usually a round is in progress, which ends before the next read.
        self.change_value(buckets, path, |_| false, None).await
    }

    /// Stores `value` if the current value satisfies `is_base`, and returns whether it did. As on a single bucket,
    /// `false` can also answer the repetition of a put that has taken effect.
    pub async fn replace_value(
        &self,
        buckets: &BucketSet,
        path: &Path,
        is_base: impl Fn(Option<&Bytes>) -> bool,
        value: Option<Bytes>,
    ) -> Result<bool> {
        Ok(is_base(self.change_value(buckets, path, &is_base, value).await?.as_ref()))
    }

    /// The cells stay, since a bucket must never forget a promise.
    pub async fn delete_value(&self, buckets: &BucketSet, path: &Path) -> Result<()> {
        self.change_value(buckets, path, |current| current.is_some(), None).await.map(drop)
    }

    /// Returns once two buckets have accepted a ballot of the current generation (Q6).
    pub async fn rewrite_value(&self, buckets: &BucketSet, path: &Path) -> Result<()> {
        let (views, first_ballot) = (Arc::default(), buckets.get_membership().get_first_ballot());
        let mut backoff = Backoff::default();
        for _ in 0..MAX_ATTEMPTS {
            let cell = read_agreed_cell(buckets, path, &views).await?;
            if cell.is_some_and(|cell| cell.accepted >= first_ballot) {
                return Ok(());
            }
            let attempt =
                self.run_round_or_back_off(buckets, path, &views, &mut backoff, |adopted| adopted.cloned());
            if let RoundOutcome::Completed { .. } = attempt.await? {
                return Ok(());
            }
        }
        Err(create_preemption_error(path))
    }

    /// Like [`Self::replace_value`], but returns the value that was current.
    async fn change_value(
        &self,
        buckets: &BucketSet,
        path: &Path,
        is_base: impl Fn(Option<&Bytes>) -> bool,
        value: Option<Bytes>,
    ) -> Result<Option<Bytes>> {
        let register = self.get_register(path);
        let mut backoff = register.backoff.lock().await;
        // A rejected put stores the adopted value. Otherwise a value on one bucket could fail every put, while reads
        // return its base from the other two.
        let derive_value =
            |adopted: Option<&Bytes>| if is_base(adopted) { value.clone() } else { adopted.cloned() };
        let is_base_expected = is_base(register.views.predict_value().flatten().as_ref());
        for attempt_index in 0..MAX_ATTEMPTS {
            if (attempt_index > 0 || !is_base_expected)
                && let Some(cell) = read_agreed_cell(buckets, path, &register.views).await?
                && !is_base(cell.value.as_ref())
            {
                return Ok(cell.value);
            }
            let attempt =
                self.run_round_or_back_off(buckets, path, &register.views, &mut backoff, derive_value);
            if let RoundOutcome::Completed { adopted, .. } = attempt.await? {
                return Ok(adopted);
            }
        }
        Err(create_preemption_error(path))
    }
}
