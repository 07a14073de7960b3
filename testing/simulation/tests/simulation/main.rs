//! Named scenarios and a few random seeds. The checkers watch every one of them, and each ends with the check that
//! every entity accepts writes again.

mod backpressure;
mod bucket_copies;
mod bucket_outages;
mod bucket_replacements;
mod clocks;
mod dormancy;
mod failovers;
mod known_bugs;
mod manifest_rollbacks;
#[cfg(feature = "mutations")]
mod mutations;
mod overload;
mod relay_faults;
mod runtime;
mod seeds;
mod slow_nodes;
mod stale_reads;
mod stalled_claims;
mod stalled_moves;
mod standby_support;
mod standbys;
mod support;
