//! Manifests, segments, checkpoints, restore and garbage collection in the object store.

mod archive;
mod config;
mod copy;
mod error;
mod format;
mod maintenance;
mod partition_archive;
mod restore;
mod store;
mod verification;

pub use archive::Archive;
pub use config::ArchiveConfig;
pub use error::{ArchiveError, UpdateError};
pub use partition_archive::PartitionArchive;
pub use restore::history::RestoreTarget;
pub use store::connection::{ObjectStoreConfig, connect_object_store};
pub use verification::VerificationReport;
