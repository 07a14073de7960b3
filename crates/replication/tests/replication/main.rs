//! Writers, relays and recoveries together, in virtual time.

mod backpressure;
mod failover;
mod test_cluster;
mod test_entity;
