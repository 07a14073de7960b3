//! Copies of a bucket whose cluster may be running, so that each object is of another instant.

pub mod fence;
pub(crate) mod reconciliation;
mod transfer;

const CONCURRENT_REQUESTS: usize = 16;
