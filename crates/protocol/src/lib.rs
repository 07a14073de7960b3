//! Identifiers, records, messages and the sans-IO log writer, relay and recovery.

mod batch;
mod commit_log;
mod encoding;
mod ensemble;
mod entity_key;
mod identifiers;
mod log_manifest;
mod messages;
mod mutation;
pub mod page_delta;
mod partition;
mod partition_host;
pub mod partition_manifest;
mod record;
mod record_assembler;
mod recovery;
mod relay;
mod segment_reference;
mod writer;

pub use batch::*;
pub use commit_log::*;
pub use encoding::*;
pub use ensemble::*;
pub use entity_key::*;
pub use identifiers::*;
pub use log_manifest::*;
pub use messages::*;
pub use mutation::*;
pub use partition::*;
pub use partition_host::*;
pub use record::*;
pub use record_assembler::*;
pub use recovery::*;
pub use relay::*;
pub use segment_reference::*;
pub use writer::*;
