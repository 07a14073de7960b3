//! Gives an entity that an import creates the undelivered messages of the imported file.

use std::num::NonZeroU64;

use pindb_storage::Session;

use super::administration::MAX_COPY_STEP_BYTES;
use super::outbox::{self, Backlog, OutboxRow};
use super::{Position, has_table, inbox};
use crate::error::SqlResult;
use crate::store::Store;
use crate::{CallError, ErrorCode};

/// The table that [`adopt_outbox`] reads.
pub(crate) const ADOPTED_TABLE_NAME: &str = outbox::TABLE_NAME;

/// The positions in a file's inbox may be those of another cluster, and would hide the senders' new messages.
pub(crate) fn drop_inbox(session: &Session) -> rusqlite::Result<()> {
    session.prepare_internal(&format!("DROP TABLE IF EXISTS {}", inbox::TABLE_NAME))?.execute([]).map(drop)
}

/// Makes the outbox in `store` that of its entity, whose latest sequence `store` must have. Returns the entity's
/// `message_time_ms`.
///
/// A message keeps its position, so that a receiver which has run it does not run it again. A position that the entity
/// has not reached is from another entity or cluster. It is replaced, since the receiver would ignore later messages.
/// So is the message's id, which a later message would get too.
pub(crate) fn adopt_outbox(
    store: &mut Store<'_>,
    is_permitted: bool,
) -> Result<Option<NonZeroU64>, CallError> {
    // The epoch of a delayed timer is unused, since the timer gets a new position when it is due.
    const SELECT: &str =
        "SELECT * FROM _pindb_outbox WHERE (state < 3 AND epoch > ?) OR position >= ? ORDER BY position";
    if !has_table(store.begin()?, outbox::TABLE_NAME).map_sql_error(&store.session)? {
        return Ok(None);
    }
    // An invalid row would stop the entity's dispatcher.
    outbox::visit_rows(&store.session, "SELECT * FROM _pindb_outbox", [], |_| Ok(true))
        .map_sql_error(&store.session)?;
    let message_time_ms = store.open_outbox()?.get_message_time_ms();
    if message_time_ms.is_some() && !is_permitted {
        let message = "the file has undelivered messages, which can call any entity; resuming them needs the scope \"admin\"";
        return Err(CallError::not_applied(ErrorCode::Forbidden, message));
    }
    let (next_position, mut rows) = (store.allocate_position()?, Vec::new());
    let collect_row = |row| {
        rows.push(row);
        Ok(true)
    };
    outbox::visit_rows(&store.session, SELECT, [next_position.epoch, next_position.index], collect_row)
        .map_sql_error(&store.session)?;
    change_rows(store, &rows, outbox::delete_row)?;
    // An index can overflow into later sequences. The replacement has more commits than that, since it stores the rows.
    for (row, index) in rows.iter_mut().zip(next_position.index..) {
        (row.position, row.id) = (Position { index, ..next_position }, index);
    }
    change_rows(store, &rows, outbox::insert_row)?;
    Ok(message_time_ms)
}

/// Commits in steps, since the limit on a commit applies without a log too.
fn change_rows(
    store: &mut Store<'_>,
    rows: &[OutboxRow],
    change_row: impl Fn(&Session, &OutboxRow, &mut Backlog) -> rusqlite::Result<()>,
) -> Result<(), CallError> {
    let mut step_bytes = 0;
    for row in rows {
        change_row(store.begin()?, row, &mut Backlog::default()).map_sql_error(&store.session)?;
        step_bytes += row.estimate_commit_bytes();
        if step_bytes >= MAX_COPY_STEP_BYTES {
            step_bytes = 0;
            store.commit_without_log()?;
        }
    }
    store.commit_without_log()
}
