//! Watches one host's commits and outputs for the checkers, and gives its turns a duration in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{
    AppendRefusal, CommitLog, ConfirmCallback, EntityKey, LogEnded, LogId, LogRecord, OwnedPartition,
    Sequence,
};
use tokio::time::{Instant, Sleep};

use super::complete_source::CompleteSource;
use crate::checkers::{CallStart, Version};
use crate::{Settings, Simulator};

pub(super) struct HostObserver {
    pub simulator: Arc<Simulator>,
    pub settings: Arc<Settings>,
    /// Each entity's latest commit since the host opened its partition.
    appended_sequences: Mutex<BTreeMap<EntityKey, Sequence>>,
    /// Ends when the CPU time of the turns so far has passed.
    busy_period: Mutex<Pin<Box<Sleep>>>,
    /// The runtime's callbacks that wait for the log, in the order of their creation.
    pending_callbacks: Mutex<VecDeque<Weak<Mutex<Option<ConfirmCallback>>>>>,
}

impl HostObserver {
    pub fn new(simulator: Arc<Simulator>, settings: Arc<Settings>) -> Arc<Self> {
        let busy_period = Mutex::new(Box::pin(tokio::time::sleep(Duration::ZERO)));
        Arc::new(Self {
            simulator,
            settings,
            appended_sequences: Mutex::default(),
            busy_period,
            pending_callbacks: Mutex::default(),
        })
    }

    /// A turn takes no virtual time. Instead, the host's next slice starts `duration` later.
    pub fn use_cpu_time(&self, duration: Duration) {
        let mut period = self.busy_period.lock();
        let end_time = period.deadline().max(Instant::now()) + duration;
        period.as_mut().reset(end_time);
    }

    pub fn poll_idle_cpu(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut period = self.busy_period.lock();
        if period.deadline() <= Instant::now() { Poll::Ready(()) } else { period.as_mut().poll(context) }
    }

    pub fn record_observation(&self, key: &EntityKey, version: Version) -> usize {
        let sequence = self.appended_sequences.lock().get(key).copied().unwrap_or_default();
        self.simulator.calls.lock().record_observation(key, version, sequence)
    }

    /// The log of an ended process calls no callback, and each of them would keep the runtime's files open.
    pub fn fail_pending_callbacks(&self) {
        let callbacks = std::mem::take(&mut *self.pending_callbacks.lock());
        for callback in callbacks.iter().filter_map(|callback| callback.upgrade()?.lock().take()) {
            callback(Err(LogEnded));
        }
    }

    fn register_callback(&self, callback: ConfirmCallback) -> ConfirmCallback {
        let (callback, mut callbacks) = (Arc::new(Mutex::new(Some(callback))), self.pending_callbacks.lock());
        while callbacks.pop_front_if(|callback| callback.strong_count() == 0).is_some() {}
        callbacks.push_back(Arc::downgrade(&callback));
        Box::new(move |result| {
            let Some(callback) = callback.lock().take() else { return };
            callback(result);
        })
    }

    /// Returns `owned` with a log that reports its appends and confirmations.
    pub fn observe_partition(self: &Arc<Self>, owned: OwnedPartition) -> OwnedPartition {
        self.appended_sequences.lock().retain(|key, _| !owned.partition.contains(key));
        let mut calls = self.simulator.calls.lock();
        owned
            .source
            .visit_active_entities(&mut |key, metadata| calls.record_durable_commit(key, metadata.sequence));
        calls.record_source(&owned.source);
        let log = Arc::new(ObservedLog { log: owned.log, observer: self.clone() });
        OwnedPartition {
            log,
            source: Arc::new(CompleteSource(owned.source, self.simulator.clone())),
            ..owned
        }
    }
}

impl Simulator {
    /// Checks that an output may leave its entity now, and that the version which it reveals is linearizable.
    pub(super) fn check_output(&self, observation_index: usize, start: CallStart) -> Version {
        let result = self.calls.lock().check_output(observation_index);
        let Ok((key, version)) = result.map_err(|violation| self.report_violation(violation)) else {
            return Version::default();
        };
        // The runtime does not name the epoch of an output.
        self.check_history(&key, |history| history.check_response(start, 0, version));
        version
    }
}

struct ObservedLog {
    log: Arc<dyn CommitLog>,
    observer: Arc<HostObserver>,
}

impl ObservedLog {
    fn observe_confirmation(&self, record: &LogRecord, on_confirmed: ConfirmCallback) -> ConfirmCallback {
        let (key, sequence) = (record.key.clone(), record.metadata.sequence);
        let (simulator, log_id) = (self.observer.simulator.clone(), self.log_id());
        let on_confirmed = self.observer.register_callback(on_confirmed);
        Box::new(move |result| {
            if result.is_ok() {
                simulator.check_confirmation(log_id, &key, sequence.0);
                simulator.calls.lock().record_durable_commit(&key, sequence);
            }
            on_confirmed(result);
        })
    }
}

impl CommitLog for ObservedLog {
    fn try_append(
        &self,
        record: LogRecord,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, AppendRefusal> {
        let (key, sequence) = (record.key.clone(), record.metadata.sequence);
        let on_confirmed = self.observe_confirmation(&record, on_confirmed);
        let result = self.log.try_append(record, queue_time, on_confirmed);
        self.observer.simulator.calls.lock().record_append(result.is_ok().then_some(sequence));
        self.observer.appended_sequences.lock().extend(result.is_ok().then_some((key, sequence)));
        result
    }

    fn try_reserve(&self, key: &EntityKey, byte_count: u64) -> bool {
        let is_admitted = self.log.try_reserve(key, byte_count);
        if is_admitted {
            self.observer.simulator.calls.lock().begin_group();
        }
        is_admitted
    }

    fn append_reserved(
        &self,
        record: LogRecord,
        reserved_bytes: u64,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, LogEnded> {
        let (key, sequence) = (record.key.clone(), record.metadata.sequence);
        if record.metadata.merged_count > 0 {
            self.observer.simulator.increment_counter("commit_groups");
        }
        let on_confirmed = self.observe_confirmation(&record, on_confirmed);
        let result = self.log.append_reserved(record, reserved_bytes, queue_time, on_confirmed);
        self.observer.simulator.calls.lock().end_group(result.is_ok().then_some(sequence));
        self.observer.appended_sequences.lock().extend(result.is_ok().then_some((key, sequence)));
        result
    }

    fn log_id(&self) -> LogId {
        self.log.log_id()
    }

    fn check_admission(&self, key: &EntityKey) -> Result<(), AppendRefusal> {
        self.log.check_admission(key)
    }

    fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64 {
        self.log.get_unconfirmed_bytes(key)
    }

    fn has_lease(&self, sender_time_ms: Option<u64>) -> bool {
        self.log.has_lease(sender_time_ms)
    }

    fn get_quorum_age(&self) -> Option<Duration> {
        self.log.get_quorum_age()
    }

    fn confirm_quorum(&self, on_confirmed: ConfirmCallback) {
        self.log.confirm_quorum(self.observer.register_callback(on_confirmed));
    }
}
