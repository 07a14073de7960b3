//! The interface through which the entity runtime uses its host's log.

use std::time::Duration;

use crate::{EntityKey, LogId, LogRecord};

/// The log was sealed or closed. A record that was appended but not confirmed has an unknown outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error("the host's log has ended")]
pub struct LogEnded;

/// Why a record was not queued. The record has no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendRefusal {
    #[error("the commit has {commit_bytes} bytes, and the limit is {limit_bytes}")]
    TooLarge { commit_bytes: u64, limit_bytes: u64 },
    #[error(
        "the commit has {commit_bytes} bytes, and the relays' disks (relay.max_disk_mib) limit it to {limit_bytes}"
    )]
    TooLargeForRelays { commit_bytes: u64, limit_bytes: u64 },
    #[error("the relays' queue or the archive backlog is at its limit")]
    Backlog { retry_after: Duration },
    #[error("fewer than three relays are reachable")]
    NoQuorum,
    #[error(transparent)]
    Ended(#[from] LogEnded),
}

/// Called once, on any thread, never from within the method that received it and with no lock of the log
/// held. It must not block.
pub type ConfirmCallback = Box<dyn FnOnce(Result<(), LogEnded>) + Send>;

/// One host log. Every method can be called from any thread, and none blocks.
pub trait CommitLog: Send + Sync + 'static {
    fn log_id(&self) -> LogId;

    /// Reserves the record's bytes and queues it, atomically (R12). `on_confirmed` succeeds once the record
    /// and every earlier batch are on three relays (R1). One entity's records are confirmed in order.
    /// After a refusal, `on_confirmed` is dropped without being called.
    /// `queue_time` is how long the record's request waited for its entity. A long wait permits a larger batch.
    ///
    /// Returns the throttle delay, by which the caller delays its response to the writer after the confirmation.
    fn try_append(
        &self,
        record: LogRecord,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, AppendRefusal>;

    /// Whether `record` would join a long queue of large records before the relays' throughput is known. An appended
    /// record cannot be refused any more, so the caller should wait until this is false.
    fn must_wait_for_throughput(&self, _record: &LogRecord) -> bool {
        false
    }

    /// Sets `byte_count` bytes aside for a record of `key` (R12), or returns false if such a commit would be refused.
    /// After a success the caller must call `append_reserved` without waiting for anything.
    fn try_reserve(&self, key: &EntityKey, byte_count: u64) -> bool;

    /// Like `try_append`, for a record with at most `reserved_bytes` of deltas. It ends the reservation.
    fn append_reserved(
        &self,
        record: LogRecord,
        reserved_bytes: u64,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, LogEnded>;

    /// Fails if backpressure or the lack of a quorum would now refuse an ordinary commit of `key`. It reserves nothing.
    fn check_admission(&self, key: &EntityKey) -> Result<(), AppendRefusal>;

    /// The bytes of `key`'s records that are queued or in flight.
    fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64;

    /// Whether the read lease is valid now, and also at the sender's Unix time if the request carried one (R6).
    fn has_lease(&self, sender_time_ms: Option<u64>) -> bool;

    /// Whether three relays have answered a recent heartbeat. This shows the host's health, and permits no read.
    fn has_recent_quorum(&self) -> bool {
        self.has_lease(None)
    }

    /// The time since the start of the latest round that a quorum has acknowledged. No other host had taken the log's
    /// partitions over by then (L3).
    fn get_quorum_age(&self) -> Option<Duration>;

    /// `on_confirmed` succeeds once a quorum has acknowledged a message that was sent after this call (R6).
    fn confirm_quorum(&self, on_confirmed: ConfirmCallback);
}
