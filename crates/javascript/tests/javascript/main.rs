//! JavaScript applications on the real runtime and storage, with an in-memory log.

mod allocation_failures;
mod call_order;
mod concurrent_calls;
mod crashes;
mod direct_calls;
mod durable_methods;
mod durable_objects;
mod event_blocks;
mod fetch;
mod language;
mod limits;
mod modules;
mod nesting;
mod outcomes;
mod random_programs;
mod read_copies;
mod read_only;
mod refused_commits;
mod reset_keys;
mod shared_isolates;
mod stale_fields;
mod support;
mod transactions;
mod uncaught_exceptions;
mod values;
mod web_sockets;
