//! The runtime on real storage, with an in-memory log and archive.

mod administration;
mod alarms;
mod asynchronous_calls;
mod deleted_keys;
mod dormant_entities;
mod first_format;
mod fixtures;
mod group_commit;
mod handover;
mod idempotency;
mod idle_entities;
mod imported_files;
mod isolation;
mod key_lifetime;
mod key_stores;
mod memory_limits;
mod migrations;
mod output_gate;
mod overload;
mod purges;
mod random_faults;
mod sql_batches;
mod sql_differential;
mod sql_streams;
mod stored_results;
mod web_sockets;
