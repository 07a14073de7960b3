//! The table with the latest message that an entity has run from each sender. Its first message creates it.

use pindb_protocol::{EntityKey, Sequence};
use pindb_storage::Session;
use rusqlite::{OptionalExtension, Result};
use serde::{Deserialize, Serialize};

use super::{Position, encode_key, read_key};

pub(super) const TABLE_NAME: &str = "_pindb_inbox";

/// The values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RunState {
    /// The method has returned, or is a stored durable call.
    Finished = 0,
    /// The method may have had an effect, and is running or has failed.
    Unfinished = 1,
    /// The sender has withdrawn the message before it had an effect.
    Skipped = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct InboxRow {
    pub position: Position,
    pub state: RunState,
}

impl InboxRow {
    /// The columns `epoch`, `position` and `state`.
    pub fn encode(self) -> [i64; 3] {
        [self.position.epoch, self.position.index, self.state as i64]
    }

    pub fn decode([epoch, index, number]: [i64; 3]) -> Result<Self> {
        let states = [RunState::Finished, RunState::Unfinished, RunState::Skipped];
        let state = (states.into_iter().find(|state| *state as i64 == number))
            .ok_or(rusqlite::Error::IntegralValueOutOfRange(2, number))?;
        Ok(Self { position: Position { epoch, index }, state })
    }

    fn read(row: &rusqlite::Row<'_>) -> Result<Self> {
        Self::decode([row.get(0)?, row.get(1)?, row.get(2)?])
    }
}

/// The row without a sender. It has these fields in its columns `position` and `sequence`.
#[derive(Clone, Copy, Default)]
pub(super) struct InboxHeader {
    pub sender_count: i64,
    /// The latest commit that has deleted a row.
    pub removal_sequence: Sequence,
}

pub(super) fn create_table(session: &Session) -> Result<()> {
    const CREATE: &str = "CREATE TABLE IF NOT EXISTS _pindb_inbox \
        (sender BLOB PRIMARY KEY, epoch INTEGER, position INTEGER, state INTEGER, sequence INTEGER) WITHOUT ROWID";
    session.prepare_internal(CREATE)?.execute([]).map(drop)
}

pub(super) fn read_header(session: &Session) -> Result<InboxHeader> {
    const SELECT: &str = "SELECT position, sequence FROM _pindb_inbox WHERE sender = x''";
    let row = session.prepare_internal(SELECT)?.query_row([], |row| <(i64, i64)>::try_from(row));
    let (sender_count, sequence) = row.optional()?.unwrap_or_default();
    Ok(InboxHeader { sender_count, removal_sequence: Sequence(sequence as u64) })
}

pub(super) fn write_header(session: &Session, header: InboxHeader) -> Result<()> {
    const REPLACE: &str = "REPLACE INTO _pindb_inbox VALUES (x'', 0, ?, 0, ?)";
    session
        .prepare_internal(REPLACE)?
        .execute([header.sender_count, header.removal_sequence.0 as i64])
        .map(drop)
}

pub(super) fn read_row(session: &Session, sender: &EntityKey) -> Result<Option<InboxRow>> {
    const SELECT: &str = "SELECT epoch, position, state FROM _pindb_inbox WHERE sender = ?";
    session.prepare_internal(SELECT)?.query_row([encode_key(sender)], InboxRow::read).optional()
}

/// Lists up to `count` rows in the order of their senders, after the first `offset`.
pub(super) fn list_rows(session: &Session, offset: i64, count: i64) -> Result<Vec<(EntityKey, InboxRow)>> {
    const SELECT: &str = "SELECT epoch, position, state, sender FROM _pindb_inbox WHERE sender > x'' ORDER BY sender LIMIT ?, ?";
    let read_entry = |row: &rusqlite::Row<'_>| Ok((read_key(row, 3)?, InboxRow::read(row)?));
    session.prepare_internal(SELECT)?.query_map([offset, count], read_entry)?.collect()
}

/// Writes the row of `sender` in the commit with `sequence`. Returns the number of senders if this one is new.
pub(super) fn write_row(
    session: &Session,
    sender: &EntityKey,
    row: InboxRow,
    sequence: Sequence,
) -> Result<Option<i64>> {
    const UPDATE: &str =
        "UPDATE _pindb_inbox SET epoch = ?2, position = ?3, state = ?4, sequence = ?5 WHERE sender = ?1";
    let values =
        (&encode_key(sender), row.position.epoch, row.position.index, row.state as i64, sequence.0 as i64);
    if session.prepare_internal(UPDATE)?.execute(values)? > 0 {
        return Ok(None);
    }
    session.prepare_internal("INSERT INTO _pindb_inbox VALUES (?, ?, ?, ?, ?)")?.execute(values)?;
    let mut header = read_header(session)?;
    header.sender_count += 1;
    write_header(session, header).map(|()| Some(header.sender_count))
}

/// Lists the senders whose rows were written least recently.
pub(super) fn list_oldest_senders(session: &Session, count: i64) -> Result<Vec<(EntityKey, Position)>> {
    const SELECT: &str =
        "SELECT sender, epoch, position FROM _pindb_inbox WHERE sender > x'' ORDER BY sequence LIMIT ?";
    let read_sender = |row: &rusqlite::Row<'_>| {
        Ok((read_key(row, 0)?, Position { epoch: row.get(1)?, index: row.get(2)? }))
    };
    session.prepare_internal(SELECT)?.query_map([count], read_sender)?.collect()
}

/// Returns false, and deletes nothing, unless the row of `sender` has `position`.
pub(super) fn delete_row(session: &Session, sender: &EntityKey, position: Position) -> Result<bool> {
    const DELETE: &str = "DELETE FROM _pindb_inbox WHERE sender = ? AND epoch = ? AND position = ?";
    Ok(session.prepare_internal(DELETE)?.execute((encode_key(sender), position.epoch, position.index))? > 0)
}

/// Makes `sender` the most recent one.
pub(super) fn touch_row(session: &Session, sender: &EntityKey, sequence: Sequence) -> Result<()> {
    const UPDATE: &str = "UPDATE _pindb_inbox SET sequence = ? WHERE sender = ?";
    session.prepare_internal(UPDATE)?.execute((sequence.0 as i64, encode_key(sender))).map(drop)
}

pub(super) fn copy_rows(source: &Session, destination: &Session) -> Result<()> {
    let mut insert = destination.prepare_internal("INSERT INTO _pindb_inbox VALUES (?, ?, ?, ?, ?)")?;
    let mut select = source.prepare_internal("SELECT * FROM _pindb_inbox")?;
    let mut rows = select.query_map([], |row| <(Vec<u8>, i64, i64, i64, i64)>::try_from(row))?;
    rows.try_for_each(|row| insert.execute(row?).map(drop))
}
