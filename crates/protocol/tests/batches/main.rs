//! Tests of the encoding of batches, on disk and between a writer and its relays.

mod link_compression;
mod merged_records;
mod support;
