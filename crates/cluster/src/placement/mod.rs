//! Decides where partitions and relays belong.

pub(crate) mod candidates;
pub(crate) mod capacity;
pub(crate) mod host_policy;
pub(crate) mod partition_sizes;
pub(crate) mod rebalance;
pub(crate) mod relay_selection;
mod relief_plan;
mod return_limits;
pub(crate) mod saturation;
mod site_backoffs;
pub(crate) mod successors;
