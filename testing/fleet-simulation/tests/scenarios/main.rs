//! Placement and failover in virtual time. The simulated hosts also assert, at every claim, that no
//! acknowledged write is missing and that no other owner holds a lease.

mod bulk_load;
mod failover;
mod group_manifests;
mod membership;
mod outages;
mod partial_partitions;
mod placement;
mod replay;
mod saturation;
mod slow_nodes;
mod starved_hosts;
mod support;
mod three_buckets;
