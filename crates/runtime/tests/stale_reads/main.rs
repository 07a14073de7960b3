//! Reads with bounded staleness.

mod cluster;
mod concurrent_commits;
mod random_histories;
mod scenarios;
