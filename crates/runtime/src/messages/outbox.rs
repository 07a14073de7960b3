//! The table of the messages that an entity has yet to deliver. Its first message creates it.

use std::ops::{AddAssign, SubAssign};

use pindb_protocol::{EntityKey, PAGE_BYTES};
use pindb_storage::Session;
use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{OptionalExtension, Params, Result};
use serde::Serialize;

use super::{Message, Position, encode_key, read_key};

pub(super) const TABLE_NAME: &str = "_pindb_outbox";

/// The values are stored. All states but the last count toward the backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum MessageState {
    /// It is delivered after the receiver's earlier messages.
    Queued = 0,
    /// Its run has failed after a possible effect, so only an operator repeats it.
    Stopped = 1,
    /// A timer whose run has failed without an effect.
    Postponed = 2,
    Delayed = 3,
}

impl FromSql for MessageState {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let number = value.as_i64()?;
        let states = [Self::Queued, Self::Stopped, Self::Postponed, Self::Delayed];
        states.into_iter().find(|state| *state as i64 == number).ok_or(FromSqlError::OutOfRange(number))
    }
}

/// The size of a backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Backlog {
    pub message_count: i64,
    pub argument_bytes: i64,
    pub failed_count: i64,
}

impl AddAssign for Backlog {
    fn add_assign(&mut self, other: Self) {
        self.message_count += other.message_count;
        self.argument_bytes += other.argument_bytes;
        self.failed_count += other.failed_count;
    }
}

impl SubAssign for Backlog {
    fn sub_assign(&mut self, other: Self) {
        self.message_count -= other.message_count;
        self.argument_bytes -= other.argument_bytes;
        self.failed_count -= other.failed_count;
    }
}

/// `Text` is `&str` for a new message, which saves the copies.
pub(super) struct OutboxRow<Text = String> {
    pub state: MessageState,
    /// 0 unless the state is `Postponed` or `Delayed`.
    pub due_time_ms: i64,
    pub receiver: EntityKey,
    pub position: Position,
    /// The index of the message's first position.
    pub id: i64,
    pub send_time_ms: i64,
    pub is_timer: bool,
    pub attempt_count: u32,
    pub error: Option<Text>,
    pub replacement_key: Option<Text>,
    pub method: Text,
    pub arguments: Text,
}

impl<Text: AsRef<str>> OutboxRow<Text> {
    /// The row and the entry of its replacement key can each change a page.
    pub fn estimate_commit_bytes(&self) -> usize {
        self.arguments.as_ref().len() + 2 * PAGE_BYTES
    }

    fn measure_backlog(&self) -> Backlog {
        if self.state == MessageState::Delayed {
            return Backlog::default();
        }
        let argument_bytes = self.arguments.as_ref().len() as i64;
        Backlog { message_count: 1, argument_bytes, failed_count: self.error.is_some().into() }
    }
}

pub(super) fn create_table(session: &Session) -> Result<()> {
    const CREATE_TABLE: &str = "CREATE TABLE _pindb_outbox (state INTEGER, due_time_ms INTEGER, receiver BLOB, \
        position INTEGER, epoch INTEGER, id INTEGER, send_time_ms INTEGER, is_timer INTEGER, attempt_count INTEGER, \
        error TEXT, replacement_key TEXT, method TEXT, arguments TEXT, \
        PRIMARY KEY (state, due_time_ms, receiver, position)) WITHOUT ROWID";
    const CREATE_INDEX: &str = "CREATE UNIQUE INDEX _pindb_outbox_keys ON _pindb_outbox (receiver, replacement_key) \
        WHERE replacement_key IS NOT NULL";
    session.prepare_internal(CREATE_TABLE)?.execute([])?;
    session.prepare_internal(CREATE_INDEX)?.execute([]).map(drop)
}

/// Selects the [`Backlog`] of the rows that match a condition.
macro_rules! measure {
    ($condition:literal) => {
        concat!(
            "SELECT count(*), ifnull(sum(octet_length(arguments)), 0), count(error) FROM _pindb_outbox ",
            $condition
        )
    };
}

fn query_backlog(session: &Session, sql: &str, parameters: impl Params) -> Result<Backlog> {
    let (message_count, argument_bytes, failed_count) =
        session.prepare_internal(sql)?.query_row(parameters, |row| row.try_into())?;
    Ok(Backlog { message_count, argument_bytes, failed_count })
}

pub(super) fn measure_backlog(session: &Session) -> Result<Backlog> {
    query_backlog(session, measure!("WHERE state < 3"), [])
}

/// Adds `row`, and deletes the row with its receiver and replacement key.
pub(super) fn insert_row(
    session: &Session,
    row: &OutboxRow<impl AsRef<str>>,
    backlog: &mut Backlog,
) -> Result<()> {
    const MEASURE_REPLACED: &str =
        measure!("INDEXED BY _pindb_outbox_keys WHERE receiver = ? AND replacement_key = ? AND state < 3");
    const REPLACE: &str = "REPLACE INTO _pindb_outbox VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let (receiver, key) = (encode_key(&row.receiver), row.replacement_key.as_ref().map(AsRef::as_ref));
    let replaced = key.map(|key| query_backlog(session, MEASURE_REPLACED, (&receiver, key))).transpose()?;
    session.prepare_internal(REPLACE)?.execute((
        row.state as i64,
        row.due_time_ms,
        &receiver,
        row.position.index,
        row.position.epoch,
        row.id,
        row.send_time_ms,
        row.is_timer,
        row.attempt_count,
        row.error.as_ref().map(AsRef::as_ref),
        key,
        row.method.as_ref(),
        row.arguments.as_ref(),
    ))?;
    *backlog -= replaced.unwrap_or_default();
    *backlog += row.measure_backlog();
    Ok(())
}

pub(super) fn delete_row(session: &Session, row: &OutboxRow, backlog: &mut Backlog) -> Result<()> {
    const DELETE: &str =
        "DELETE FROM _pindb_outbox WHERE state = ? AND due_time_ms = ? AND receiver = ? AND position = ?";
    let primary_key = (row.state as i64, row.due_time_ms, encode_key(&row.receiver), row.position.index);
    session.prepare_internal(DELETE)?.execute(primary_key)?;
    *backlog -= row.measure_backlog();
    Ok(())
}

/// Deletes the queued messages of `receiver` up to `last_index`.
pub(super) fn delete_delivered_rows(
    session: &Session,
    receiver: &EntityKey,
    last_index: i64,
    backlog: &mut Backlog,
) -> Result<()> {
    const MEASURE: &str = measure!("WHERE state = 0 AND due_time_ms = 0 AND receiver = ? AND position <= ?");
    const DELETE: &str =
        "DELETE FROM _pindb_outbox WHERE state = 0 AND due_time_ms = 0 AND receiver = ? AND position <= ?";
    let parameters = (&encode_key(receiver), last_index);
    *backlog -= query_backlog(session, MEASURE, parameters)?;
    session.prepare_internal(DELETE)?.execute(parameters).map(drop)
}

/// Passes the rows that `sql` selects with `*` to `visitor`, until that returns false.
pub(super) fn visit_rows(
    session: &Session,
    sql: &str,
    parameters: impl Params,
    mut visitor: impl FnMut(OutboxRow) -> Result<bool>,
) -> Result<()> {
    let mut statement = session.prepare_internal(sql)?;
    let mut rows = statement.query(parameters)?;
    while let Some(row) = rows.next()? {
        let row = OutboxRow {
            state: row.get(0)?,
            due_time_ms: row.get(1)?,
            receiver: read_key(row, 2)?,
            position: Position { index: row.get(3)?, epoch: row.get(4)? },
            id: row.get(5)?,
            send_time_ms: row.get(6)?,
            is_timer: row.get(7)?,
            attempt_count: row.get(8)?,
            error: row.get(9)?,
            replacement_key: row.get(10)?,
            method: row.get(11)?,
            arguments: row.get(12)?,
        };
        if !visitor(row)? {
            break;
        }
    }
    Ok(())
}

/// Bounds the work and the commit of one job.
pub(super) const MAX_READ_BYTES: usize = 4 << 20;

/// Returns the first `max_count` rows of [`visit_rows`], or fewer if they are large.
pub(super) fn read_rows(
    session: &Session,
    sql: &str,
    parameters: impl Params,
    max_count: usize,
) -> Result<Vec<OutboxRow>> {
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    if max_count > 0 {
        visit_rows(session, sql, parameters, |row| {
            byte_count += row.arguments.len();
            rows.push(row);
            Ok(rows.len() < max_count && byte_count < MAX_READ_BYTES)
        })?;
    }
    Ok(rows)
}

pub(super) fn read_row(
    session: &Session,
    state: MessageState,
    due_time_ms: i64,
    receiver: &EntityKey,
    index: i64,
) -> Result<Option<OutboxRow>> {
    const SELECT: &str =
        "SELECT * FROM _pindb_outbox WHERE state = ? AND due_time_ms = ? AND receiver = ? AND position = ?";
    Ok(read_rows(session, SELECT, (state as i64, due_time_ms, encode_key(receiver), index), 1)?.pop())
}

pub(super) fn read_due_delayed_timers(
    session: &Session,
    now_ms: i64,
    max_count: usize,
) -> Result<Vec<OutboxRow>> {
    read_rows(
        session,
        "SELECT * FROM _pindb_outbox WHERE state = 3 AND due_time_ms <= ?",
        [now_ms],
        max_count,
    )
}

/// Lists the receiver, the due time and the position's index of those that are due after `start_ms`, up to `end_ms`.
pub(super) fn list_postponed_timers(
    session: &Session,
    start_ms: i64,
    end_ms: i64,
) -> Result<Vec<(EntityKey, (i64, i64))>> {
    const SELECT: &str = "SELECT receiver, due_time_ms, position FROM _pindb_outbox \
        WHERE state = 2 AND due_time_ms > ? AND due_time_ms <= ?";
    let read_timer = |row: &rusqlite::Row<'_>| Ok((read_key(row, 0)?, (row.get(1)?, row.get(2)?)));
    session.prepare_internal(SELECT)?.query_map([start_ms, end_ms], read_timer)?.collect()
}

/// Considers only the times after `start_ms`.
pub(super) fn find_first_due_time_ms(
    session: &Session,
    state: MessageState,
    start_ms: i64,
) -> Result<Option<i64>> {
    const SELECT: &str = "SELECT min(due_time_ms) FROM _pindb_outbox WHERE state = ? AND due_time_ms > ?";
    session.prepare_internal(SELECT)?.query_row([state as i64, start_ms], |row| row.get(0))
}

pub(super) fn find_next_timer_ms(session: &Session) -> Result<Option<i64>> {
    let find_time = |state| find_first_due_time_ms(session, state, 0);
    Ok(find_time(MessageState::Postponed)?.into_iter().chain(find_time(MessageState::Delayed)?).min())
}

/// Passes the queued messages of `receiver` to `visitor` in order, until that returns false.
pub(super) fn visit_queued_messages(
    session: &Session,
    receiver: &EntityKey,
    mut visitor: impl FnMut(Message) -> bool,
) -> Result<()> {
    const SELECT: &str = "SELECT epoch, position, method, arguments, is_timer FROM _pindb_outbox \
        WHERE state = 0 AND due_time_ms = 0 AND receiver = ? ORDER BY position";
    let mut statement = session.prepare_internal(SELECT)?;
    for row in statement.query_map([encode_key(receiver)], |row| row.try_into())? {
        let (epoch, index, method, arguments, is_timer) = row?;
        if !visitor(Message { position: Position { epoch, index }, method, arguments, is_timer }) {
            break;
        }
    }
    Ok(())
}

/// Lists the receivers of queued messages, with one search for each.
pub(super) fn list_receivers(session: &Session) -> Result<Vec<EntityKey>> {
    const SELECT: &str = "SELECT receiver FROM _pindb_outbox WHERE state = 0 AND due_time_ms = 0 AND receiver > ? \
        ORDER BY receiver LIMIT 1";
    let (mut statement, mut receivers) = (session.prepare_internal(SELECT)?, Vec::new());
    while let Some(receiver) = (statement
        .query_row([receivers.last().map(encode_key).unwrap_or_default()], |row| read_key(row, 0)))
    .optional()?
    {
        receivers.push(receiver);
    }
    Ok(receivers)
}
