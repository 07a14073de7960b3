//! The host's side of ownership: its log, and the claims and releases of partitions.

pub(crate) mod claim;
pub(crate) mod early_claim;
pub(crate) mod log_lifecycle;
mod move_preparation;
pub(crate) mod owned_log;
pub(crate) mod reclaim;
pub(crate) mod release;
mod reservation;
mod stalled_claim;
pub(crate) mod sweep;
pub(crate) mod warm_up;
