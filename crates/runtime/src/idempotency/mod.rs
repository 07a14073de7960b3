//! The results of requests with idempotency keys. See journal/key-order.md.
//!
//! A key is in the entity's database, where it commits with its request, or in the name's key store. The log orders the
//! commits of the two. So a key that is written to one before it leaves the other survives every failover.

mod dormant_stores;
mod erasure;
mod expiry;
mod fingerprint;
mod first_format;
mod internal_values;
mod key_index;
mod key_store;
mod keys;
mod request_hash;
mod restore;
mod row;
mod table;
mod transaction;
mod transfer;
mod unknown_keys;

pub(crate) use dormant_stores::clear_dormant_key_stores;
pub(crate) use erasure::{begin_erasure, erase_database_results, finish_erasure};
pub use fingerprint::Fingerprint;
pub(crate) use fingerprint::check_key_length;
pub(crate) use first_format::convert_first_format;
pub(crate) use internal_values::find_internal_values;
pub(crate) use key_store::compute_key_store_base_sequence;
pub(crate) use keys::{IdempotencyKeys, clear_unneeded_key_stores};
pub(crate) use request_hash::{combine_hashes, hash_json_value};
pub(crate) use restore::{RestoredKeys, restore_keys};
pub(crate) use row::Progress;
pub(crate) use table::{Cursor, create_table, drop_table};
pub(crate) use transaction::KeyChanges;
pub(crate) use transfer::copy_keys;
