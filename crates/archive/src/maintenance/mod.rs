//! Background work that bounds the cost of a restore and the size of the archive.

pub mod checkpoint;
pub mod compaction;
pub mod demotion;
mod dormant_merge;
mod dormant_output;
mod due_snapshots;
pub mod garbage_collection;
pub mod layer_writer;
pub mod schedule;
pub mod segment_merge;

pub(crate) use schedule::maintain_partition;
