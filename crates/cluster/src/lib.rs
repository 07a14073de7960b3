//! Membership, partitions, routing, failover and site coordinators.
