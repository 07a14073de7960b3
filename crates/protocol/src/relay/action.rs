//! The outputs of the relay's state machine.

use crate::{Batch, BatchIndex, LogId, NodeId, NodeInstance, RelayMessage, WriterMessage};

/// What a [`RelayCore`](super::RelayCore) asks its caller to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RelayAction {
    /// Write the batch after those of all earlier `Store` actions, sync it, then call `handle_synced`.
    Store {
        log_id: LogId,
        batch: Batch,
    },
    /// The batches up to `archived_index` may be deleted.
    Trim {
        log_id: LogId,
        archived_index: BatchIndex,
    },
    /// All batches of the log that were stored so far may be deleted.
    DropLog {
        log_id: LogId,
    },
    Reply {
        writer: NodeId,
        message: WriterMessage,
    },
    Send {
        recipients: Vec<NodeId>,
        message: RelayMessage,
    },
    /// Try to read the log's manifest, then call `handle_manifest`.
    ReadManifest {
        log_id: LogId,
    },
    /// This relay will probably run a recovery when the failure timeout ends. It may upload its batches now.
    PrepareRecovery {
        log_id: LogId,
    },
    /// Run a recovery, then call `handle_recovery_ended`.
    Recover {
        log_id: LogId,
    },
    /// The writer is silent, and a failover may follow.
    Suspected {
        log_id: LogId,
        writer: NodeInstance,
    },
    Closed {
        log_id: LogId,
    },
}
