//! The open-loop, self-verifying seat hold workload.
