//! The metadata of a commit, and its two stored formats.
//!
//! ```text
//! metadata = sequence, page_count, checksum, variant, commit_time_ms
//! variant  = 0 | 1, alarm            (format 1)
//!          | 2, flags, alarm option  (format 2)
//!          | 3, flags, alarm option, merged_count  (format 2, for a record with several commits)
//!          | 4, flags, alarm option, merged_count, message time  (format 2, for an entity with messages to send)
//! ```
//!
//! Each value names its own format, and keeps it in every batch, segment, layer and index into which it is copied. So
//! only the owner that makes a commit consults the cluster's version.

pub mod format_1;

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use self::format_1::Format1Metadata;
use crate::{EntityKey, Sequence};

/// An owner starts a purge within the retention window divided by this after the commit that needs it. The archive
/// compacts a changed partition that much before its oldest layer is a window old, so that a purge delays no erasure.
pub const PURGES_PER_RETENTION_WINDOW: u32 = 8;

bitflags::bitflags! {
    /// Properties of an entity after a commit. A decoder rejects a bit that is not listed here.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
    pub struct CommitFlags: u16 {
        /// The database has unfinished durable calls, which an owner must resume.
        const HAS_DURABLE_CALLS = 1 << 0;
        /// With `HAS_DURABLE_CALLS`: only the database knows the entity's alarm, and `alarm_time_ms` is `None`.
        const HAS_UNKNOWN_ALARM = 1 << 1;
        /// The commit gives an empty key store its first pages.
        const CREATES_KEY_STORE = 1 << 2;
        /// The same bit in an entity's commit without pages: it only raises the sequence of a name without a database.
        const KEEPS_ABSENT_ENTITY = 1 << 2;
        /// An unfinished import, restore or fork may have left pages beside the database's file.
        const HAS_STAGED_PAGES = 1 << 3;
        /// All pages belong to an unfinished import, restore or fork to a name that has no database.
        const HAS_ONLY_STAGED_PAGES = 1 << 4;
        /// Full-text indexes or index samples may hold data of deleted rows.
        const NEEDS_PURGE = 1 << 5;
        /// Another build of SQLite has written pages, so any of them may hold data of deleted rows.
        const NEEDS_FULL_PURGE = 1 << 6;
        /// Application code made the commit, so its batch may merge it with adjacent ones that have this flag.
        const IS_MERGEABLE = 1 << 7;

        /// Format 1 has no such field, so both are set in every decoded value of that format that has pages.
        const PURGE = Self::NEEDS_PURGE.bits() | Self::NEEDS_FULL_PURGE.bits();
        const STAGING = Self::HAS_STAGED_PAGES.bits() | Self::HAS_ONLY_STAGED_PAGES.bits();
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum MetadataFormat {
    /// Has no flags field. Only [`EntityMetadata::convert_to_format_1`] and the decoder create such a value.
    V1,
    #[default]
    V2,
}

/// What is known about an entity after a commit without opening its database.
/// The default value describes an entity that was never written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "EncodedMetadata", try_from = "EncodedMetadata")]
pub struct EntityMetadata {
    pub sequence: Sequence,
    /// The number of earlier commits that share this commit's record, and so its time. Their states are not stored.
    /// It is 0 in format 1, for a key store and for a deletion.
    pub merged_count: u32,
    /// The database size in pages. It is 0 after a deletion, which keeps `sequence` rising.
    pub page_count: u32,
    /// The rolling checksum: the XOR of the checksums of all pages.
    pub checksum: u64,
    /// Unix time of the entity's own alarm. An owner schedules the entity by [`Self::get_due_time_ms`].
    pub alarm_time_ms: Option<u64>,
    /// The Unix time by which an owner must open the entity's outbox, which is empty without one. Format 1 has none.
    pub message_time_ms: Option<NonZeroU64>,
    /// The owner's Unix time at the commit. It never decreases within an entity.
    pub commit_time_ms: u64,
    pub flags: CommitFlags,
    pub format: MetadataFormat,
}

impl EntityMetadata {
    /// The `message_time_ms` of an entity with messages that are due or have failed.
    pub const BACKLOG_TIME_MS: NonZeroU64 = NonZeroU64::MIN;

    /// The sequence of the first commit in this commit's record.
    pub fn get_first_sequence(&self) -> Sequence {
        Sequence(self.sequence.0 - u64::from(self.merged_count))
    }

    /// Whether the change feed reports this commit of an entity as a deletion. One that stages an import's pages is none.
    pub fn is_reported_deletion(&self) -> bool {
        self.page_count == 0 && !self.flags.contains(CommitFlags::KEEPS_ABSENT_ENTITY)
    }

    /// Whether this commit of `key` deletes the pages of a key store.
    pub fn clears_key_store(&self, key: &EntityKey) -> bool {
        key.is_key_store() && self.page_count == 0
    }

    /// Whether this commit of `key` needs none of its predecessors. The archive forgets a cleared key store, so such a
    /// commit may follow any lower sequence (journal/key-stores.md).
    pub fn resets_key_store(&self, key: &EntityKey) -> bool {
        self.clears_key_store(key)
            || key.is_key_store() && self.flags.contains(CommitFlags::CREATES_KEY_STORE)
    }

    /// Whether this commit's record of `key` can be applied to the state at sequence `previous`.
    pub fn can_follow(&self, key: &EntityKey, previous: Sequence) -> bool {
        self.get_first_sequence() == previous.next() || self.sequence > previous && self.resets_key_store(key)
    }

    /// Whether the entity has a database.
    pub fn exists(&self) -> bool {
        self.page_count > 0 && !self.flags.contains(CommitFlags::HAS_ONLY_STAGED_PAGES)
    }

    /// When the owner must run the entity: at time 0 with unfinished durable calls, and otherwise at its alarm.
    pub fn get_due_time_ms(&self) -> Option<u64> {
        if self.flags.contains(CommitFlags::HAS_DURABLE_CALLS) { Some(0) } else { self.alarm_time_ms }
    }

    /// The times at which the owner must open the entity without a request.
    pub fn list_wakeup_times_ms(&self) -> impl Iterator<Item = u64> + use<> {
        self.get_due_time_ms().into_iter().chain(self.message_time_ms.map(NonZeroU64::get))
    }

    /// Returns `alarm_time_ms`, or `None` if only the database knows the alarm.
    pub fn get_known_alarm(&self) -> Option<Option<u64>> {
        (!self.flags.contains(CommitFlags::HAS_UNKNOWN_ALARM)).then_some(self.alarm_time_ms)
    }

    /// Sets the results of [`Self::get_due_time_ms`] and, if that is 0, of [`Self::get_known_alarm`].
    pub fn set_due_time(&mut self, due_time_ms: Option<u64>, known_alarm: Option<Option<u64>>) {
        let has_durable_calls = due_time_ms == Some(0);
        self.flags.set(CommitFlags::HAS_DURABLE_CALLS, has_durable_calls);
        self.flags.set(CommitFlags::HAS_UNKNOWN_ALARM, has_durable_calls && known_alarm.is_none());
        self.alarm_time_ms = if has_durable_calls { known_alarm.flatten() } else { due_time_ms };
    }

    /// Returns what a decoder gets after this value is stored in format 1. The staging flags then follow from the
    /// checksum, so the commit's pages must have been prepared for that format.
    pub fn convert_to_format_1(self) -> Self {
        Format1Metadata::from(self).into()
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedMetadata {
    sequence: Sequence,
    page_count: u32,
    checksum: u64,
    variant: Variant,
    commit_time_ms: u64,
}

/// In postcard, the first two variants have the same bytes as the `Option<u64>` that format 1 defines.
#[derive(Serialize, Deserialize)]
enum Variant {
    Format1WithoutAlarm,
    Format1(u64),
    Format2 { flags: u64, alarm_time_ms: Option<u64> },
    Format2Range { flags: u64, alarm_time_ms: Option<u64>, merged_count: u32 },
    Format2Outbox { flags: u64, alarm_time_ms: Option<u64>, merged_count: u32, message_time_ms: NonZeroU64 },
}

impl From<EntityMetadata> for EncodedMetadata {
    fn from(metadata: EntityMetadata) -> Self {
        let EntityMetadata {
            sequence,
            merged_count,
            page_count,
            checksum,
            alarm_time_ms,
            commit_time_ms,
            ..
        } = metadata;
        let flags = metadata.flags.bits().into();
        let variant = match metadata.format {
            MetadataFormat::V1 => Format1Metadata::from(metadata)
                .alarm_time_ms
                .map_or(Variant::Format1WithoutAlarm, Variant::Format1),
            MetadataFormat::V2 if let Some(message_time_ms) = metadata.message_time_ms => {
                Variant::Format2Outbox { flags, alarm_time_ms, merged_count, message_time_ms }
            }
            MetadataFormat::V2 if merged_count == 0 => Variant::Format2 { flags, alarm_time_ms },
            MetadataFormat::V2 => Variant::Format2Range { flags, alarm_time_ms, merged_count },
        };
        Self { sequence, page_count, checksum, variant, commit_time_ms }
    }
}

impl TryFrom<EncodedMetadata> for EntityMetadata {
    type Error = String;

    fn try_from(encoded: EncodedMetadata) -> Result<Self, String> {
        let EncodedMetadata { sequence, page_count, checksum, variant, commit_time_ms } = encoded;
        let decode_format_1 = |alarm_time_ms| {
            Format1Metadata { sequence, page_count, checksum, alarm_time_ms, commit_time_ms }.into()
        };
        let (bits, alarm_time_ms, merged_count, message_time_ms) = match variant {
            Variant::Format1WithoutAlarm => return Ok(decode_format_1(None)),
            Variant::Format1(alarm) => return Ok(decode_format_1(Some(alarm))),
            Variant::Format2 { flags, alarm_time_ms } => (flags, alarm_time_ms, 0, None),
            Variant::Format2Range { merged_count, .. } | Variant::Format2Outbox { merged_count, .. }
                if u64::from(merged_count) >= sequence.0 =>
            {
                return Err(format!(
                    "the commit with sequence {sequence} cannot have {merged_count} predecessors"
                ));
            }
            Variant::Format2Range { flags, alarm_time_ms, merged_count } => {
                (flags, alarm_time_ms, merged_count, None)
            }
            Variant::Format2Outbox { flags, alarm_time_ms, merged_count, message_time_ms } => {
                (flags, alarm_time_ms, merged_count, Some(message_time_ms))
            }
        };
        let flags = u16::try_from(bits).ok().and_then(CommitFlags::from_bits).ok_or_else(|| {
            format!("the commit with sequence {sequence} has the flags {bits:#x}, of which this build does not know all")
        })?;
        let format = MetadataFormat::V2;
        Ok(Self {
            sequence,
            merged_count,
            page_count,
            checksum,
            alarm_time_ms,
            message_time_ms,
            commit_time_ms,
            flags,
            format,
        })
    }
}
