//! Reading entities back: from manifests to runs, from runs to pieces, and from pieces to pages.

mod background;
mod commit_pages;
mod dormant_scan;
pub mod entities;
mod fingerprint_filter;
pub mod history;
mod history_deltas;
mod index_rebuild;
mod page_peek;
pub mod page_source;
pub mod pieces;
pub mod prefetch;
pub mod reader;
pub mod replay;
pub mod run;
pub mod snapshot;
pub mod stale_reads;
mod time_search;
mod upgrade_time;
pub mod view;
