//! What operators see and change of an outbox, and what a deletion or a replacement of the database does to it.

use std::sync::Arc;
use std::time::Duration;

use pindb_storage::Session;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tokio::time::Instant;

use super::outbox::{self, Backlog, MessageState, OutboxRow};
use super::sending::INDEX_BITS;
use super::{has_table, inbox, record_deleted_inbox};
use crate::CallError;
use crate::error::SqlResult;
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::{Store, StoredEntity};

/// The messages that one request of an operator changes.
const MAX_CHANGED_COUNT: usize = 4096;
/// How long a deletion waits for the entity's due messages.
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const MAX_COPY_STEP_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageSelection {
    Failed,
    /// An id from the list of messages.
    Id(String),
    Method(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxDescription {
    /// The messages that are due or have failed.
    pub backlog_count: i64,
    pub backlog_bytes: i64,
    pub failed_count: i64,
    pub timer_count: i64,
    pub next_timer_ms: Option<i64>,
    /// The error of a failed message, or else why the latest delivery did not arrive.
    pub last_error: Option<String>,
}

#[derive(Serialize)]
struct ListedMessage<'a> {
    id: String,
    state: MessageState,
    receiver_class: &'a str,
    receiver_name: &'a str,
    method: &'a str,
    arguments: Option<&'a RawValue>,
    replacement_key: Option<&'a str>,
    send_time_ms: i64,
    due_time_ms: Option<i64>,
    attempt_count: u32,
    error: Option<&'a str>,
}

impl<'a> From<&'a OutboxRow> for ListedMessage<'a> {
    fn from(row: &'a OutboxRow) -> Self {
        Self {
            id: format!("{}-{}", row.id >> INDEX_BITS, row.id % (1 << INDEX_BITS)),
            state: row.state,
            receiver_class: row.receiver.class(),
            receiver_name: row.receiver.name(),
            method: &row.method,
            arguments: serde_json::from_str(&row.arguments).ok(),
            replacement_key: row.replacement_key.as_deref(),
            send_time_ms: row.send_time_ms,
            due_time_ms: (row.due_time_ms > 0).then_some(row.due_time_ms),
            attempt_count: row.attempt_count,
            error: row.error.as_deref(),
        }
    }
}

fn parse_id(text: &str) -> Result<i64, CallError> {
    let parse_numbers = |(sequence, index): (&str, &str)| {
        let index = index.parse::<u32>().ok().filter(|index| index >> INDEX_BITS == 0)?;
        sequence.parse::<i64>().ok()?.checked_mul(1 << INDEX_BITS)?.checked_add(index.into())
    };
    (text.split_once('-').and_then(parse_numbers)).ok_or_else(|| {
        CallError::bad_request(format!("a message's id has the form 12-0, but this one is {text:?}"))
    })
}

/// Returns the first rows of `selection`, and the number of all. `is_failed` restricts them to failed messages.
fn select_rows(
    session: &Session,
    selection: &MessageSelection,
    is_failed: bool,
) -> Result<(Vec<OutboxRow>, usize), CallError> {
    macro_rules! select {
        ($columns:literal) => {
            concat!(
                "SELECT ",
                $columns,
                " FROM _pindb_outbox WHERE state < 4 - ?1 AND (NOT ?1 OR error IS NOT NULL) \
                 AND id = ifnull(?2, id) AND method = ifnull(?3, method)"
            )
        };
    }
    let parameters = match selection {
        MessageSelection::Failed => (true, None, None),
        MessageSelection::Id(id) => (is_failed, Some(parse_id(id)?), None),
        MessageSelection::Method(method) => (is_failed, None, Some(method)),
    };
    let count: i64 = session
        .prepare_internal(select!("count(*)"))
        .map_sql_error(session)?
        .query_row(parameters, |row| row.get(0))
        .map_sql_error(session)?;
    Ok((
        outbox::read_rows(session, select!("*"), parameters, MAX_CHANGED_COUNT).map_sql_error(session)?,
        count as usize,
    ))
}

impl EntityState {
    pub fn describe_outbox(&mut self, slot: &Slot) -> Result<OutboxDescription, CallError> {
        const COUNT_TIMERS: &str = "SELECT count(*) FROM _pindb_outbox WHERE state = 3";
        const FIND_ERROR: &str = "SELECT min(error) FROM _pindb_outbox WHERE state < 3";
        let description = self.read_table(slot, outbox::TABLE_NAME, |session| {
            let Backlog { message_count, argument_bytes, failed_count } = outbox::measure_backlog(session)?;
            Ok(OutboxDescription {
                backlog_count: message_count,
                backlog_bytes: argument_bytes,
                failed_count,
                timer_count: session.prepare_internal(COUNT_TIMERS)?.query_row([], |row| row.get(0))?,
                next_timer_ms: outbox::find_next_timer_ms(session)?,
                last_error: session.prepare_internal(FIND_ERROR)?.query_row([], |row| row.get(0))?,
            })
        });
        let mut description = description?.unwrap_or_default();
        if let Some(dispatcher) = slot.partition.messages.dispatchers.find_dispatcher(&slot.key) {
            description.last_error = description.last_error.or(dispatcher.state.lock().last_error.clone());
        }
        Ok(description)
    }

    pub(super) fn list_messages(&mut self, slot: &Slot, limit: usize) -> CallResult {
        const SELECT: &str = "SELECT * FROM _pindb_outbox WHERE state < 3 AND error IS NOT NULL \
            UNION ALL SELECT * FROM _pindb_outbox WHERE error IS NULL";
        #[derive(Serialize)]
        struct Listing<'a> {
            messages: Vec<ListedMessage<'a>>,
        }
        let rows = self
            .read_table(slot, outbox::TABLE_NAME, |session| outbox::read_rows(session, SELECT, [], limit))?;
        Ok(self.create_json_response(&Listing {
            messages: rows.iter().flatten().map(ListedMessage::from).collect(),
        }))
    }

    /// Commits `change` for each of the first messages of `selection`, and ends the delays before retries.
    fn change_messages(
        &mut self,
        slot: &Arc<Slot>,
        (selection, is_failed): (&MessageSelection, bool),
        responder: &Responder,
        change: impl Fn(&mut Store<'_>, OutboxRow) -> Result<(), CallError>,
    ) -> Result<(usize, usize), CallError> {
        let counts = self.change_tables(slot, |store| {
            if !store.open_outbox()?.has_table {
                return Ok((0, 0));
            }
            let (rows, total_count) = select_rows(&store.session, selection, is_failed)?;
            let count = rows.len();
            responder.claim()?;
            rows.into_iter().try_for_each(|row| change(store, row))?;
            let next_timer_ms = outbox::find_next_timer_ms(&store.session).map_sql_error(&store.session)?;
            store.transaction.outbox.as_mut().expect("the outbox is open").next_timer_ms = next_timer_ms;
            Ok((count, total_count - count))
        })?;
        if let Some(dispatcher) = slot.partition.messages.dispatchers.find_dispatcher(&slot.key) {
            dispatcher.retry_requested.notify_waiters();
        }
        slot.open_outbox(None);
        Ok(counts)
    }

    pub(super) fn retry_messages(
        &mut self,
        slot: &Arc<Slot>,
        selection: &MessageSelection,
        responder: &Responder,
    ) -> CallResult {
        let (count, remaining_count) =
            self.change_messages(slot, (selection, true), responder, |store, row| {
                store.delete_message(&row)?;
                // A queued message can be in flight, so it keeps its position.
                let position = if row.state == MessageState::Queued {
                    row.position
                } else {
                    store.allocate_position()?
                };
                store.insert_message(&OutboxRow {
                    state: MessageState::Queued,
                    due_time_ms: 0,
                    position,
                    error: None,
                    ..row
                })
            })?;
        Ok(self.create_json_response(&json!({ "count": count, "remaining_count": remaining_count })))
    }

    pub(super) fn discard_messages(
        &mut self,
        slot: &Arc<Slot>,
        selection: &MessageSelection,
        responder: &Responder,
    ) -> CallResult {
        let (count, remaining_count) =
            self.change_messages(slot, (selection, false), responder, |store, row| {
                store.delete_message(&row)
            })?;
        slot.report_discarded_messages(count as i64, "an operator");
        Ok(self.create_json_response(&json!({ "count": count, "remaining_count": remaining_count })))
    }

    /// Returns the number of messages that a deletion would discard now, or `None` if one that began at `start_time`
    /// should wait for queued messages, or for timers that were due then.
    pub fn count_messages_to_discard(
        &mut self,
        slot: &Slot,
        start_time: Instant,
        deadline: Instant,
    ) -> Result<Option<i64>, CallError> {
        const COUNT: &str = "SELECT count(*), \
            EXISTS (SELECT 1 FROM _pindb_outbox WHERE state IN (0, 2, 3) AND due_time_ms <= ?) FROM _pindb_outbox";
        if self.get_stored().metadata.message_time_ms.is_none() {
            return Ok(Some(0));
        }
        let now_ms = slot.get_host().environment.get_application_time_ms();
        let start_time_ms = now_ms.saturating_sub(start_time.elapsed().as_millis() as u64) as i64;
        let count_rows = |session: &Session| {
            session.prepare_internal(COUNT)?.query_row([start_time_ms], |row| row.try_into())
        };
        let (count, has_due_message): (i64, bool) =
            self.read_table(slot, outbox::TABLE_NAME, count_rows)?.unwrap_or_default();
        let has_waited = start_time.elapsed() >= DELETION_TIMEOUT.min((deadline - start_time) / 2);
        // A forced deletion has no time to wait. Any other must not discard messages that only a backup has held back.
        let is_held_back = deadline > start_time && slot.get_host().delivery_pause.may_have_caused_backlog();
        Ok((!has_due_message || (has_waited && !is_held_back)).then_some(count))
    }
}

impl Slot {
    pub fn report_discarded_messages(&self, count: i64, cause: &str) {
        if count > 0 {
            self.get_host().metrics.discarded_messages.increment(count as u64);
            tracing::warn!(entity = %self.key, count, "{cause} has discarded undelivered messages");
        }
    }
}

pub(crate) fn drop_tables(session: &Session) -> rusqlite::Result<()> {
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_outbox")?.execute([])?;
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_inbox")?.execute([]).map(drop)
}

/// Reads all of `table_name`. The error of a copy does not show which of its two databases is damaged.
fn is_table_damaged(slot: &Slot, stored: &StoredEntity, table_name: &str) -> bool {
    let read_rows = |session: &Session| {
        let mut statement = session.prepare_internal(&format!("SELECT * FROM {table_name}"))?;
        statement.query_map([], |_| Ok(()))?.collect::<rusqlite::Result<()>>()
    };
    stored.read_table(slot, table_name, read_rows).is_err_and(|error| error.is_damage())
}

/// Commits in steps, since the limit on a commit applies without a log too.
fn copy_outbox(source: &Session, store: &mut Store<'_>) -> Result<(), CallError> {
    outbox::create_table(store.begin()?).map_sql_error(&store.session)?;
    let (mut step_bytes, mut result) = (0, Ok(()));
    let mut copy_row = |row: OutboxRow| {
        outbox::insert_row(store.begin()?, &row, &mut Backlog::default()).map_sql_error(&store.session)?;
        step_bytes += row.estimate_commit_bytes();
        if step_bytes >= MAX_COPY_STEP_BYTES {
            step_bytes = 0;
            store.commit_without_log()?;
        }
        Ok(())
    };
    let visit_row = |row| {
        result = copy_row(row);
        Ok(result.is_ok())
    };
    outbox::visit_rows(source, "SELECT * FROM _pindb_outbox", [], visit_row).map_sql_error(source)?;
    result
}

fn copy_inbox(source: &Session, store: &mut Store<'_>) -> Result<(), CallError> {
    let destination = store.begin()?;
    let result = inbox::create_table(destination).and_then(|()| inbox::copy_rows(source, destination));
    result.map_sql_error(if source.get_failure().is_some() { source } else { destination })
}

/// Gives the replacement in `store`, which has neither table, the outbox and the inbox of `old`. A replacement is how an
/// operator repairs damage, so it succeeds without the rest of a table that is damaged.
pub(crate) fn copy_tables(old: &StoredEntity, store: &mut Store<'_>) -> Result<(), CallError> {
    type CopyTable = fn(&Session, &mut Store<'_>) -> Result<(), CallError>;
    let slot = store.slot;
    for (table_name, copy_table) in
        [(outbox::TABLE_NAME, copy_outbox as CopyTable), (inbox::TABLE_NAME, copy_inbox)]
    {
        let mut copy = || {
            if old.read_existence(slot)? {
                let source = slot.get_host().storage.open(&old.database)?;
                source.begin()?;
                if has_table(&source, table_name).map_sql_error(&source)? {
                    copy_table(&source, store)?;
                }
            }
            store.commit_without_log()
        };
        match copy() {
            Err(error) if error.is_damage() && is_table_damaged(slot, old, table_name) => {
                store.roll_back();
                tracing::error!(entity = %slot.key, table_name, %error, "cannot keep the replaced database's messages");
            }
            result => result?,
        }
    }
    if !old.exists() {
        record_deleted_inbox(store.begin()?, old.metadata.sequence).map_sql_error(&store.session)?;
    }
    store.commit_without_log()
}
