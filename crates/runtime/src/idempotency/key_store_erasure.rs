//! Erases the results in a key store that its entity's `deleteAll()`, replacement or deletion has outlived.
//!
//! A row's `sequence` is the entity's at the time of the read, so the rows to erase are those below the erasing commit's.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_protocol::Sequence;
use pindb_storage::Session;

use super::{ERASED, ResultRow};
use crate::gate::Output;
use crate::slot::Slot;
use crate::{CallError, ErrorCode};

/// A commit overwrites this many bytes of results with zeros, or else a single result.
const MAX_BYTES_PER_COMMIT: i64 = 256 << 10;
const ROW_BYTES: i64 = 128;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Erases the first results from `first_id` on that precede `sequence`. Returns the next `first_id` if any may remain.
fn erase_results(session: &Session, first_id: i64, sequence: Sequence) -> rusqlite::Result<Option<i64>> {
    macro_rules! erasable_rows {
        () => {
            " WHERE id >= ?1 AND sequence < ?2 AND (length(body) > 4 OR body NOT IN (x'', CAST('null' AS BLOB)))"
        };
    }
    const SELECT: &str =
        concat!("SELECT id, length(body) FROM _pindb_results", erasable_rows!(), " ORDER BY id");
    const ERASE: &str =
        concat!("UPDATE _pindb_results SET status = ?4, body = x''", erasable_rows!(), " AND id < ?3");
    let (sequence, mut next_id, mut total_bytes) = (sequence.0 as i64, None, 0);
    for row in session.prepare_internal(SELECT)?.query_map([first_id, sequence], |row| row.try_into())? {
        let (row_id, body_bytes): (i64, i64) = row?;
        if total_bytes > 0 && total_bytes + body_bytes > MAX_BYTES_PER_COMMIT {
            next_id = Some(row_id);
            break;
        }
        total_bytes += ROW_BYTES + body_bytes;
    }
    session.prepare_internal(ERASE)?.execute((first_id, sequence, next_id.unwrap_or(i64::MAX), ERASED))?;
    Ok(next_id)
}

/// Each commit is a job of its own, so that the entity's calls run in between.
async fn erase_all_results(slot: Arc<Slot>, sequence: Sequence) {
    use ErrorCode::{ArchiveBacklog, NoQuorum, Overloaded, Unavailable};
    let mut next_id = Some(0);
    while let Some(first_id) = next_id.filter(|_| !slot.partition.is_closed()) {
        let erasure = slot.run_internal_action(move |state, slot| {
            let entity_exists = state.get_stored().metadata.exists();
            slot.update_needed_key_store(entity_exists, |session| {
                Ok(erase_results(session, first_id, sequence)?)
            })
        });
        match erasure.await {
            Some(Ok(result)) => next_id = result.flatten(),
            None
            | Some(Err(CallError { code: ArchiveBacklog | NoQuorum | Overloaded | Unavailable, .. })) => {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Some(Err(error)) => {
                return tracing::warn!(entity = %slot.key, %error, "cannot erase the results in the key store");
            }
        }
    }
}

impl Slot {
    /// Follows the entity's commit with `sequence`. The key store changes only once no failover can undo that commit.
    pub fn start_key_store_erasure(self: &Arc<Self>, sequence: Sequence) {
        let archived_metadata = || self.partition.owned.source.get_metadata(&self.key.to_key_store());
        if self
            .get_key_store_metadata()
            .or_else(archived_metadata)
            .is_some_and(|metadata| metadata.page_count > 0)
        {
            self.key_store_erasure_sequence.store(sequence.0, Ordering::Relaxed);
            self.send_output(
                sequence,
                true,
                Output::Task(Box::pin(erase_all_results(self.clone(), sequence))),
            );
        }
    }

    /// Returns a row of the key store as a running erasure will leave it.
    pub(super) fn apply_key_store_erasure(&self, mut row: ResultRow) -> ResultRow {
        if row.sequence < self.key_store_erasure_sequence.load(Ordering::Relaxed) as i64 {
            row.erase_result();
        }
        row
    }
}
