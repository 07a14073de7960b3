//! Tests of the public interface, with plain SQLite as the reference.

mod cache;
mod differential;
mod erasure;
mod free_pages;
mod full_text_search;
mod guard;
mod import;
mod leaf_splits;
mod purge;
mod replacement;
mod session;
mod small_commits;
mod snapshot;
mod support;
