//! The stored formats of segments and layers. Nothing here does I/O.
//!
//! Both consist of *runs*. A run holds the *pieces* of one partition's entities in order of key hash, packed
//! into compressed *blocks*, and has an index. A segment has a run of log fragments for each partition, and a
//! layer is one run of merged page deltas.

pub mod block;
#[cfg(test)]
mod fixture_tests;
pub mod frame;
#[cfg(test)]
mod fuzz_tests;
pub mod paths;
pub mod run;
pub mod segment;
