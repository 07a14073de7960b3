//! The stored formats of segments and layers. Nothing here does I/O.
//!
//! Both consist of *runs*. A run holds the *pieces* of one partition's entities in order of key hash, packed
//! into compressed *blocks*, and has an index. A segment has a run of log fragments for each partition, and a
//! layer is one run of merged page deltas. A dormant layer has the same blocks, and an index without an entry for each entity.

pub mod block;
pub mod dormant;
#[cfg(test)]
mod fixture_tests;
pub mod frame;
#[cfg(test)]
mod fuzz_tests;
pub mod name_filter;
pub mod paths;
pub mod run;
pub mod segment;
