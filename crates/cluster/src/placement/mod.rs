//! Decides where partitions and relays belong.

pub(crate) mod host_policy;
pub(crate) mod rebalance;
pub(crate) mod relay_selection;
pub(crate) mod successors;
