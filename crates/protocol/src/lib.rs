//! Identifiers, records, messages and the sans-IO log writer, relay and recovery.

mod commit_log;
mod encoding;
mod entity_key;
mod identifiers;
pub mod page_delta;
mod partition;
mod partition_host;
pub mod partition_manifest;
mod record;

pub use commit_log::*;
pub use encoding::*;
pub use entity_key::*;
pub use identifiers::*;
pub use partition::*;
pub use partition_host::*;
pub use record::*;
