//! The messages between log writers, relays and recoveries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    Batch, BatchIndex, BootId, DecodeError, Ensemble, Generation, LogId, NodeInstance, decode_versioned,
    encode_versioned,
};

const WIRE_FORMAT_VERSION: u8 = 1;
/// The encoding of an append with a round: its number, then the other fields.
const ROUND_APPEND_FORMAT_VERSION: u8 = 2;

/// The versioned encoding of a message.
pub trait WireMessage: Serialize + DeserializeOwned {
    fn encode(&self) -> Bytes {
        encode_versioned(WIRE_FORMAT_VERSION, self)
    }

    fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(WIRE_FORMAT_VERSION, encoded)
    }

    /// Like `decode`, but the message may refer to `encoded` instead of copying from it.
    fn decode_shared(encoded: &Bytes) -> Result<Self, DecodeError> {
        Self::decode(encoded)
    }
}

/// The fields of [`RelayMessage::Append`], without `round_number`.
type AppendFields<'a> = (LogId, Arc<[BootId]>, BatchIndex, Vec<(BatchIndex, &'a [u8])>);

impl WireMessage for RelayMessage {
    fn encode(&self) -> Bytes {
        match self {
            Self::Append { log_id, boot_ids, archived_index, batches, round_number: Some(number) } => {
                encode_versioned(
                    ROUND_APPEND_FORMAT_VERSION,
                    &(number, (log_id, boot_ids, archived_index, batches)),
                )
            }
            _ => encode_versioned(WIRE_FORMAT_VERSION, self),
        }
    }

    fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_shared(&Bytes::copy_from_slice(encoded))
    }

    fn decode_shared(encoded: &Bytes) -> Result<Self, DecodeError> {
        const APPEND_VARIANT_INDEX: u8 = 0;
        let (round_number, (log_id, boot_ids, archived_index, batches)) = match encoded[..] {
            [WIRE_FORMAT_VERSION, APPEND_VARIANT_INDEX, ..] => {
                (None, decode_versioned::<(u8, AppendFields<'_>)>(WIRE_FORMAT_VERSION, encoded)?.1)
            }
            [ROUND_APPEND_FORMAT_VERSION, ..] => decode_versioned(ROUND_APPEND_FORMAT_VERSION, encoded)
                .map(|(number, fields)| (Some(number), fields))?,
            _ => return decode_versioned(WIRE_FORMAT_VERSION, encoded),
        };
        let batches =
            batches.into_iter().map(|(index, payload)| Batch { index, payload: encoded.slice_ref(payload) });
        Ok(Self::Append { log_id, boot_ids, archived_index, batches: batches.collect(), round_number })
    }
}

impl WireMessage for WriterMessage {}
impl WireMessage for RecoveryRequest {}
impl WireMessage for RecoveryReply {}

/// What a relay's failure detector has to know about a log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogDescription {
    pub writer: NodeInstance,
    pub ensemble: Ensemble,
    pub failure_timeout_ms: u64,
}

/// Identifies a heartbeat, or an append that asks for a lease. Relays return it, or its number, unchanged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HeartbeatRound {
    /// Counts the writer's rounds from 1.
    pub number: u64,
    /// The writer's monotonic time, read before the message was sent.
    pub send_time: Duration,
}

/// A one-way message to a relay. `boot_ids` names the processes that may accept it (R4).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RelayMessage {
    /// Consecutive batches.
    Append {
        log_id: LogId,
        boot_ids: Arc<[BootId]>,
        archived_index: BatchIndex,
        batches: Vec<Batch>,
        /// Asks for a lease too. Only a relay of protocol version 4 can decode a message with it.
        #[serde(skip)]
        round_number: Option<u64>,
    },
    /// Asks for a lease.
    Heartbeat {
        log_id: LogId,
        boot_ids: Arc<[BootId]>,
        archived_index: BatchIndex,
        round: HeartbeatRound,
        /// Present until the recipient reports the ensemble's generation.
        description: Option<LogDescription>,
        /// Asks relays that can reach the object store to recover the log.
        is_object_store_unreachable: bool,
    },
    /// The sending member has heard nothing from the writer for `silence`.
    Suspect { log_id: LogId, description: LogDescription, silence: Duration },
    /// The sender has seen the log's manifest closed.
    Closed { log_id: LogId },
    /// The writer has recorded an ensemble without the recipient.
    Dismissed { log_id: LogId, description: LogDescription },
    /// Every past and future lease on the log is shorter than its failure timeout by at least `reduction`. Only a
    /// writer of protocol version 3 reads `recipient`, which is the process of the relay.
    ShortLeases { log_id: LogId, recipient: BootId, reduction: Duration },
}

impl RelayMessage {
    /// Whether the message must not queue behind appends.
    pub fn is_control(&self) -> bool {
        !matches!(self, Self::Append { .. })
    }
}

/// A relay's progress on one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayProgress {
    /// Every batch up to this index is synced on the relay or archived.
    pub durable_index: BatchIndex,
    /// How many bytes beyond `durable_index` the relay can store for this log (R12).
    pub credit_bytes: u64,
}

/// A one-way message from a relay to a log's writer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterMessage {
    pub log_id: LogId,
    pub response: RelayResponse,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RelayResponse {
    Appended(RelayProgress),
    /// An append was dropped because it does not follow `received_index`.
    Gap {
        received_index: BatchIndex,
    },
    /// Grants a lease. `generation` is that of the ensemble which the relay knows, or 0.
    LeaseGranted {
        round: HeartbeatRound,
        generation: Generation,
        progress: RelayProgress,
    },
    /// The message did not name the relay's boot id, or the relay's disk has failed.
    NotMember,
    Sealed,
    /// The credit that the log would have if the relay held no unarchived data. It follows some leases.
    Capacity {
        capacity_bytes: u64,
    },
    /// The idle share of the relay's CPU. It follows some leases.
    CpuLoad {
        idle_cpu_percent: u8,
    },
    /// Like `Appended`, and grants the lease that the append with `round_number` asked for.
    AppendedWithLease {
        round_number: u64,
        progress: RelayProgress,
    },
}

impl WriterMessage {
    /// Whether the message must not queue behind appends.
    pub fn is_control(&self) -> bool {
        !matches!(
            self.response,
            RelayResponse::Appended(_) | RelayResponse::AppendedWithLease { .. } | RelayResponse::Gap { .. }
        )
    }
}

/// A request from a recovery to a relay.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// `member` is the recipient as the log manifest records it.
    Seal { log_id: LogId, member: NodeInstance },
    /// Asks for a prefix of `first_index..=last_index`: one batch, and more until they reach `max_bytes`.
    Read { log_id: LogId, first_index: BatchIndex, last_index: BatchIndex, max_bytes: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryReply {
    Sealed(SealReply),
    /// Empty if the relay does not hold `first_index`.
    Batches(Vec<Batch>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SealReply {
    pub status: MemberStatus,
    /// The relay has acknowledged nothing beyond this index, and never will (R7).
    pub last_index: BatchIndex,
    /// The time since the relay last granted a lease on this log or, if it never did, since it started. It includes
    /// the `reduction` of [`RelayMessage::ShortLeases`], so the lease has ended when it reaches the failure timeout.
    pub time_since_lease: Duration,
}

/// How a relay relates to the boot id that an ensemble records for its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MemberStatus {
    /// The recorded process still runs, or the disk has its exit record. The reply covers all that it acknowledged.
    Running,
    /// A later process, whose disk records the boot id but not its exit. The disk could be an old copy.
    Restarted,
    /// The disk does not record the boot id, or it is corrupt.
    Lost,
    /// Like `Restarted`, but the files are known to be a copy, of unknown age.
    Copied,
}
