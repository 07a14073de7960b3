//! Tests of the public interface, with plain SQLite as the reference.

mod cache;
mod differential;
mod erasure;
mod guard;
mod import;
mod replacement;
mod session;
mod snapshot;
mod support;
