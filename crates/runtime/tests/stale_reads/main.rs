//! Reads with bounded staleness, on three hosts in virtual time.

mod cluster;
mod random_histories;
mod scenarios;
