//! Manifests, segments, checkpoints, restore and garbage collection in the object store.

#![expect(
    clippy::mutable_key_type,
    reason = "the order of `BlockAddress` ignores its entry in the disk cache"
)]

mod archive;
mod changes;
mod config;
mod copy;
mod disk_cache;
mod dormant;
mod duty_cycle;
mod error;
mod format;
mod maintenance;
mod partition_archive;
mod replicated_store;
mod restore;
mod standby;
mod store;
mod verification;

pub use archive::Archive;
pub use changes::{Change, ChangeCursor, ChangeFeed, ChangeFeedError, ChangePage, PartitionDirectory, Shard};
pub use config::ArchiveConfig;
pub use disk_cache::{CacheDisk, CacheFile, DiskAccess, LocalCacheDisk};
pub use error::{ArchiveError, UpdateError};
pub use partition_archive::PartitionArchive;
pub use replicated_store::{ConvertingStore, CopyReport, ReplicatedStore, StoredCopy, TransferReport};
pub use restore::history::RestoreTarget;
pub use standby::{CatchUpMode, PartitionStandby};
pub use store::claim_reservations::{ClaimReservation, ReservationRejection};
pub use store::connection::{ObjectStoreConfig, connect_object_store};
pub use store::credentials::CredentialSource;
pub use store::listing_check::ListingCheckConnector;
pub use verification::VerificationReport;
