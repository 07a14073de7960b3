//! Runs the log writer, relay and recovery state machines on a network, a disk and an archive.

mod action_queue;
mod archive_requests;
mod blocked_recoveries;
mod final_close;
mod floor_probe;
mod host_log;
mod log_monitor;
mod lost_relay;
mod messaging;
mod operator_decisions;
mod prepared_tail;
mod probe_messages;
mod published_progress;
mod read_lease;
mod recovery;
mod relay_config;
mod relay_service;
mod wakeup;
mod writer_liveness;

pub use blocked_recoveries::{BlockedRecovery, list_blocked_recoveries, list_unrecovered_logs};
pub use floor_probe::{ProbeError, probe_floor};
pub use host_log::{HostLog, RelaySelector};
pub use log_monitor::monitor_request;
pub use lost_relay::answer_as_lost_relay;
pub use operator_decisions::{
    DECISIONS_PATH, OperatorDecisions, accept_loss, delete_recovery_state, read_operator_decisions,
    remove_node,
};
pub use pindb_protocol::LogWriterConfig as LogConfig;
pub use recovery::{RecoveryError, recover_log, recover_log_if_silent};
pub use relay_config::RelayConfig;
pub use relay_service::{RelayEvent, RelayService};
