//! Paces and times streams of calls.
//!
//! Each stream has its own threads and connections, so a busy stream cannot delay a quiet one inside the
//! generator. A call is scheduled, sent and completed on one thread.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, try_join_all};
use pindb_client::Error;
use rand_distr::{Distribution, Exp};
use tokio::task::{JoinSet, LocalSet};

use crate::progress::Progress;
use crate::statistics::StreamReport;
use crate::timer::PreciseTimer;

const MAX_RATE_PER_THREAD: f64 = 6_000.0;
const MAX_CONCURRENCY_PER_THREAD: usize = 512;
/// A thread with this many calls in flight counts further ones as failures instead of sending them.
const MAX_IN_FLIGHT_PER_THREAD: usize = 32_768;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    /// Poisson arrivals, whatever the responses do.
    Open { rate_per_second: f64 },
    /// Each of `concurrency` clients starts a call when its previous one ends.
    Closed { concurrency: usize },
}

impl Pace {
    fn split_among_threads(self) -> Vec<Self> {
        match self {
            Self::Open { rate_per_second } => {
                let thread_count = (rate_per_second / MAX_RATE_PER_THREAD).ceil();
                vec![Self::Open { rate_per_second: rate_per_second / thread_count }; thread_count as usize]
            }
            Self::Closed { concurrency } => {
                let thread_count = concurrency.div_ceil(MAX_CONCURRENCY_PER_THREAD);
                (0..thread_count)
                    .map(|index| Self::Closed { concurrency: (concurrency + index) / thread_count })
                    .collect()
            }
        }
    }
}

/// How a successful call is timed.
pub enum Sample {
    /// From its scheduled start until now.
    Elapsed,
    /// By the call itself.
    Measured(Duration),
    /// Not at all, because it had nothing to send.
    Skipped,
}

type Operation = Rc<dyn Fn() -> LocalBoxFuture<'static, Result<Sample, Error>>>;

pub struct Stream {
    name: String,
    pace: Pace,
    create_operation: Box<dyn Fn() -> Operation + Send + Sync>,
    success_count: AtomicU64,
    /// When a call last succeeded, relative to the start of the measured interval.
    last_success_us: AtomicU64,
}

impl Stream {
    /// Each of the stream's threads calls `open_session` once, and `operation` for each call.
    pub fn new<S: ?Sized + 'static, F: Future<Output = Result<Sample, Error>> + 'static>(
        name: &str,
        pace: Pace,
        open_session: impl Fn() -> Rc<S> + Send + Sync + 'static,
        operation: impl Fn(Rc<S>) -> F + Send + Sync + 'static,
    ) -> Self {
        let operation = Arc::new(operation);
        let create_operation = Box::new(move || -> Operation {
            let (session, operation) = (open_session(), operation.clone());
            Rc::new(move || operation(session.clone()).boxed_local())
        });
        Self {
            name: name.to_owned(),
            pace,
            create_operation,
            success_count: 0.into(),
            last_success_us: 0.into(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Schedule {
    pub warmup_start: Instant,
    /// The start of the measured interval.
    pub start: Instant,
    pub end: Instant,
    pub timeline_interval: Duration,
    /// Whether open-loop threads poll instead of sleeping. See `Options::busy_poll`.
    pub is_busy_polling: bool,
    /// See `Options::send_interval_ms`. It is off by default because it adds latency. Turn it on where packets,
    /// not calls, limit the machines (journal/fleet-measurements.md).
    pub send_interval: Duration,
    /// See `Options::max_in_flight`. It is off by default because it limits the load that reaches an overloaded
    /// server. Turn it on where a thread runs near its capacity, since after a fault it would time out its own
    /// backlog and never catch up (journal/fleet-measurements.md).
    pub max_in_flight: Option<NonZeroUsize>,
}

impl Schedule {
    pub fn new(delay: Duration, warmup: Duration, duration: Duration, timeline_interval: Duration) -> Self {
        let warmup_start = Instant::now() + delay;
        Self {
            warmup_start,
            start: warmup_start + warmup,
            end: warmup_start + warmup + duration,
            timeline_interval,
            is_busy_polling: false,
            send_interval: Duration::ZERO,
            max_in_flight: None,
        }
    }
}

struct Worker {
    stream: Arc<Stream>,
    schedule: Schedule,
    operation: Operation,
    report: RefCell<StreamReport>,
}

impl Worker {
    async fn run(self: Rc<Self>, pace: Pace) -> anyhow::Result<StreamReport> {
        let (timer, mut calls) = (PreciseTimer::new()?, JoinSet::new());
        timer.sleep_until(self.schedule.warmup_start).await?;
        match pace {
            Pace::Open { rate_per_second } => {
                let mut scheduled_at = self.schedule.warmup_start;
                let mut send_at = scheduled_at;
                for interval_seconds in Exp::new(rate_per_second)?.sample_iter(rand::rng()) {
                    if interval_seconds >= (self.schedule.end - scheduled_at).as_secs_f64() {
                        break;
                    }
                    scheduled_at += Duration::from_secs_f64(interval_seconds);
                    while self.schedule.is_busy_polling && Instant::now() < scheduled_at {
                        tokio::task::yield_now().await;
                    }
                    if send_at < scheduled_at {
                        send_at = scheduled_at + self.schedule.send_interval;
                    }
                    timer.sleep_until(send_at).await?;
                    tokio::task::coop::consume_budget().await;
                    while let Some(result) = calls.try_join_next() {
                        result?;
                    }
                    if self.schedule.max_in_flight.is_some_and(|limit| calls.len() >= limit.get()) {
                        calls.join_next().await.transpose()?;
                    }
                    if calls.len() < MAX_IN_FLIGHT_PER_THREAD {
                        calls.spawn_local(self.clone().run_call(scheduled_at));
                    } else {
                        self.record_failure(
                            scheduled_at,
                            "generator_backlog",
                            "too many calls are in flight",
                        );
                    }
                }
            }
            Pace::Closed { concurrency } => {
                for worker in std::iter::repeat_n(self.clone(), concurrency) {
                    calls.spawn_local(async move {
                        while Instant::now() < worker.schedule.end {
                            worker.clone().run_call(Instant::now()).await;
                            tokio::task::coop::consume_budget().await;
                        }
                    });
                }
            }
        }
        calls.join_all().await;
        Ok(self.report.take())
    }

    async fn run_call(self: Rc<Self>, scheduled_at: Instant) {
        if scheduled_at >= self.schedule.start {
            self.report.borrow_mut().generator_lag.record(Some(scheduled_at.elapsed()));
        }
        let result = (self.operation)().await;
        let now = Instant::now();
        match result {
            Ok(Sample::Elapsed) => self.record_latency(scheduled_at, Some(now - scheduled_at)),
            Ok(Sample::Measured(latency)) => self.record_latency(scheduled_at, Some(latency)),
            Ok(Sample::Skipped) => return,
            Err(error) => return self.record_failure(scheduled_at, &error.code, &error.message),
        }
        if (self.schedule.start..self.schedule.end).contains(&now) {
            self.stream.success_count.fetch_add(1, Ordering::Relaxed);
        }
        let now_us = (now - self.schedule.start).as_micros() as u64;
        let gap_us = now_us.saturating_sub(self.stream.last_success_us.fetch_max(now_us, Ordering::Relaxed));
        let mut report = self.report.borrow_mut();
        report.longest_gap_ms = report.longest_gap_ms.max(gap_us as f64 / 1000.0);
    }

    fn record_failure(&self, scheduled_at: Instant, code: &str, message: &str) {
        self.record_latency(scheduled_at, None);
        if scheduled_at >= self.schedule.start {
            let mut report = self.report.borrow_mut();
            *report.failures_by_code.entry(code.to_owned()).or_default() += 1;
            report.first_failure.get_or_insert_with(|| message.to_owned());
        }
    }

    fn record_latency(&self, scheduled_at: Instant, latency: Option<Duration>) {
        if let Some(offset) = scheduled_at.checked_duration_since(self.schedule.start) {
            let mut report = self.report.borrow_mut();
            report.latency.record(latency);
            report
                .get_interval_mut(offset.div_duration_f64(self.schedule.timeline_interval) as usize)
                .record(latency);
        }
    }
}

/// Runs a future on a new thread with a single-threaded runtime.
pub async fn run_on_thread<T: Send + 'static>(
    task: impl AsyncFnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("generator".to_owned()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Into::into);
        drop(sender.send(runtime.and_then(|runtime| LocalSet::new().block_on(&runtime, task()))));
    })?;
    receiver.await.context("a generator thread panicked")?
}

async fn run_stream(stream: Arc<Stream>, schedule: Schedule) -> anyhow::Result<StreamReport> {
    let workers = stream.pace.split_among_threads().into_iter().map(|pace| {
        let stream = stream.clone();
        run_on_thread(async move || {
            let operation = (stream.create_operation)();
            Rc::new(Worker { stream, schedule, operation, report: RefCell::default() }).run(pace).await
        })
    });
    let mut report = StreamReport { name: stream.name.clone(), ..StreamReport::default() };
    try_join_all(workers).await?.into_iter().for_each(|worker_report| report.merge(worker_report));
    report.goodput_per_second =
        stream.success_count.load(Ordering::Relaxed) as f64 / (schedule.end - schedule.start).as_secs_f64();
    let last_success_time =
        schedule.start + Duration::from_micros(stream.last_success_us.load(Ordering::Relaxed));
    report.longest_gap_ms =
        report.longest_gap_ms.max((schedule.end - last_success_time).as_secs_f64() * 1000.0);
    Ok(report)
}

/// Runs `streams` together, and returns when their last calls have ended. A stream with no load has no report.
pub async fn run_streams(streams: Vec<Stream>, schedule: Schedule) -> anyhow::Result<Vec<StreamReport>> {
    let streams: Vec<_> = streams
        .into_iter()
        .filter(|stream| !stream.pace.split_among_threads().is_empty())
        .map(Arc::new)
        .collect();
    let progress = Progress::start("running", (schedule.end - schedule.warmup_start).as_secs());
    let mut reports = try_join_all(streams.iter().map(|stream| run_stream(stream.clone(), schedule)));
    loop {
        if let Ok(result) = tokio::time::timeout(Duration::from_millis(250), &mut reports).await {
            return result;
        }
        let success_count: u64 =
            streams.iter().map(|stream| stream.success_count.load(Ordering::Relaxed)).sum();
        progress
            .update(schedule.warmup_start.elapsed().as_secs(), format!("s, {success_count} calls measured"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_gap_that_lasts_until_the_end_of_the_run_is_reported() {
        let duration = Duration::from_millis(250);
        let fail = async |_: Rc<()>| Err(Error::from_timeout(Duration::ZERO));
        let stream = Stream::new("failing", Pace::Open { rate_per_second: 100.0 }, Rc::default, fail);
        let schedule = Schedule::new(Duration::ZERO, Duration::ZERO, duration, duration);
        assert_eq!(run_streams(vec![stream], schedule).await.unwrap()[0].longest_gap_ms, 250.0);
    }

    #[tokio::test]
    async fn a_stalled_generator_omits_no_call_and_counts_its_lag() {
        let schedule =
            Schedule::new(Duration::ZERO, Duration::ZERO, Duration::from_secs(1), Duration::from_secs(1));
        let stall_until_end = move |_: Rc<()>| async move {
            std::thread::sleep(schedule.end.saturating_duration_since(Instant::now()));
            Ok(Sample::Elapsed)
        };
        let stream =
            Stream::new("stalled", Pace::Open { rate_per_second: 10_000.0 }, Rc::default, stall_until_end);
        let latency = &run_streams(vec![stream], schedule).await.unwrap()[0].latency;
        assert!((9_000..11_000).contains(&latency.count_successes()));
        assert!(latency.get_quantile_ms(0.5).unwrap() > 400.0);
    }
}
