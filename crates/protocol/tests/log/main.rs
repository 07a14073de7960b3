//! Tests of the log writer, relays and recovery together, in virtual time.

mod admission_checks;
mod append_rounds;
mod backpressure;
mod decoding;
mod ensemble_change;
mod failover;
mod harness;
mod metadata;
mod relay;
mod remote_members;
mod write_path;
