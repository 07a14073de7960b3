//! A log whose confirmations, lease and refusals a test controls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{AppendRefusal, CommitLog, ConfirmCallback, EntityKey, LogEnded, LogId, LogRecord};
use tokio::sync::mpsc;
use tokio::time::Instant;

#[derive(Default)]
struct LogState {
    /// Records, and quorum rounds without one.
    unconfirmed: VecDeque<(Option<LogRecord>, ConfirmCallback)>,
    confirmed: Vec<LogRecord>,
    refusal: Option<AppendRefusal>,
    free_bytes: Option<usize>,
    throttle_delay: Duration,
    reserved_bytes: u64,
    accepts_reservations: Option<bool>,
    /// Since when the log has been paused or sealed.
    silence_time: Option<Instant>,
    is_paused: bool,
    is_throughput_unknown: bool,
    is_lease_expired: bool,
    is_sealed: bool,
}

pub struct MemoryLog {
    id: LogId,
    state: Mutex<LogState>,
    completions: mpsc::UnboundedSender<(ConfirmCallback, Result<(), LogEnded>)>,
}

impl MemoryLog {
    /// Runs the callbacks on a thread of their own.
    pub fn start() -> Arc<Self> {
        let (log, run_callbacks) = Self::new();
        std::thread::spawn(|| futures::executor::block_on(run_callbacks));
        log
    }

    /// Runs the callbacks in a task of the current tokio runtime.
    pub fn start_simulated() -> Arc<Self> {
        let (log, run_callbacks) = Self::new();
        tokio::spawn(run_callbacks);
        log
    }

    fn new() -> (Arc<Self>, impl Future<Output = ()> + Send) {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let (completions, mut receiver) = mpsc::unbounded_channel::<(ConfirmCallback, _)>();
        let run_callbacks = async move {
            while let Some((callback, result)) = receiver.recv().await {
                callback(result);
            }
        };
        let id = LogId(NEXT_ID.fetch_add(1, Ordering::Relaxed));
        (Arc::new(Self { id, state: Mutex::default(), completions }), run_callbacks)
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut LogState) -> T) -> T {
        let mut state = self.state.lock();
        let output = update(&mut state);
        let is_silent = state.is_sealed || state.is_paused;
        state.silence_time = is_silent.then(|| state.silence_time.unwrap_or_else(Instant::now));
        while (state.is_sealed || !state.is_paused) && self.complete_first(&mut state) {}
        output
    }

    fn complete_first(&self, state: &mut LogState) -> bool {
        let Some((record, callback)) = state.unconfirmed.pop_front() else { return false };
        let result = if state.is_sealed { Err(LogEnded) } else { Ok(()) };
        state.confirmed.extend(record.filter(|_| result.is_ok()));
        self.completions.send((callback, result)).is_ok()
    }

    /// A paused log confirms nothing by itself.
    pub fn set_paused(&self, is_paused: bool) {
        self.update_state(|state| state.is_paused = is_paused);
    }

    /// Confirms the oldest record or quorum round of a paused log.
    pub fn confirm_next(&self) {
        assert!(self.complete_first(&mut self.state.lock()), "nothing awaits confirmation");
    }

    pub fn set_lease_expired(&self, is_expired: bool) {
        self.state.lock().is_lease_expired = is_expired;
    }

    pub fn set_throughput_unknown(&self, is_unknown: bool) {
        self.state.lock().is_throughput_unknown = is_unknown;
    }

    pub fn set_throttle_delay(&self, delay: Duration) {
        self.state.lock().throttle_delay = delay;
    }

    pub fn set_refusal(&self, refusal: Option<AppendRefusal>) {
        self.state.lock().refusal = refusal;
    }

    /// Refuses each record with more bytes of deltas.
    pub fn set_free_bytes(&self, free_bytes: usize) {
        self.state.lock().free_bytes = Some(free_bytes);
    }

    /// Without reservations, each commit gets a record of its own. By default only a paused log refuses them, so that a
    /// test can count and confirm single commits.
    pub fn set_accepts_reservations(&self, accepts_reservations: bool) {
        self.state.lock().accepts_reservations = Some(accepts_reservations);
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.state.lock().reserved_bytes
    }

    /// Ends the log and loses its unconfirmed records.
    pub fn seal(&self) {
        self.update_state(|state| state.is_sealed = true);
    }

    /// The number of records and quorum rounds that await confirmation.
    pub fn get_unconfirmed_count(&self) -> usize {
        self.state.lock().unconfirmed.len()
    }

    pub fn take_confirmed_records(&self) -> Vec<LogRecord> {
        std::mem::take(&mut self.state.lock().confirmed)
    }
}

impl CommitLog for MemoryLog {
    fn log_id(&self) -> LogId {
        self.id
    }

    fn try_append(
        &self,
        record: LogRecord,
        _queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, AppendRefusal> {
        self.update_state(|state| {
            state
                .is_sealed
                .then_some(LogEnded.into())
                .or_else(|| state.refusal.clone())
                .map_or(Ok(()), Err)?;
            if state.free_bytes.is_some_and(|free_bytes| record.deltas.len() > free_bytes) {
                return Err(AppendRefusal::Backlog { retry_after: Duration::from_secs(1) });
            }
            state.unconfirmed.push_back((Some(record), on_confirmed));
            Ok(state.throttle_delay)
        })
    }

    fn must_wait_for_throughput(&self, _: &LogRecord) -> bool {
        self.state.lock().is_throughput_unknown
    }

    fn try_reserve(&self, _: &EntityKey, byte_count: u64) -> bool {
        let mut state = self.state.lock();
        let is_admitted = !state.is_sealed
            && state.refusal.is_none()
            && state.accepts_reservations.unwrap_or(!state.is_paused);
        state.reserved_bytes += if is_admitted { byte_count } else { 0 };
        is_admitted
    }

    fn append_reserved(
        &self,
        record: LogRecord,
        reserved_bytes: u64,
        _queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, LogEnded> {
        self.update_state(|state| {
            state.reserved_bytes -= reserved_bytes;
            if state.is_sealed {
                return Err(LogEnded);
            }
            state.unconfirmed.push_back((Some(record), on_confirmed));
            Ok(state.throttle_delay)
        })
    }

    fn check_admission(&self, _: &EntityKey) -> Result<(), AppendRefusal> {
        let refusal = self.state.lock().refusal.clone();
        refusal
            .filter(|refusal| matches!(refusal, AppendRefusal::Backlog { .. } | AppendRefusal::NoQuorum))
            .map_or(Ok(()), Err)
    }

    fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64 {
        let state = self.state.lock();
        let records = state.unconfirmed.iter().filter_map(|(record, _)| record.as_ref());
        records.filter(|record| record.key == *key).map(|record| record.deltas.len() as u64).sum()
    }

    fn has_lease(&self, _: Option<u64>) -> bool {
        let state = self.state.lock();
        !state.is_lease_expired && !state.is_sealed
    }

    fn get_quorum_age(&self) -> Option<Duration> {
        Some(self.state.lock().silence_time.map_or(Duration::ZERO, |time| time.elapsed()))
    }

    fn confirm_quorum(&self, on_confirmed: ConfirmCallback) {
        self.update_state(|state| state.unconfirmed.push_back((None, on_confirmed)));
    }
}
