//! A JSON batch of statements that runs as one transaction.

use bytes::Bytes;
use pindb_storage::{Session, SqlPermissions, split_first_statement};

use super::batch_body::JsonBatch;
use super::json::{count_large_value_bytes, write_json, write_value};
use super::statement::{create_sql_error, has_only_pragma_assignments};
use super::{DeclaredTransaction, SqlStatement, parse_transaction_control};
use crate::error::SqlResult;
use crate::idempotency::{Fingerprint, Progress};
use crate::memory::ResponseMemory;
use crate::responder::{CallResult, Responder};
use crate::store::Store;
use crate::{CallError, Response};

/// Ends a JSON array whose elements were each written with a trailing comma.
fn close_array(output: &mut Vec<u8>) {
    output.pop_if(|byte| *byte == b',');
    output.push(b']');
}

/// Writes the statement's result. If its text holds several statements, the last one gives the result.
fn run_statement(
    memory: &mut ResponseMemory<'_>,
    session: &Session,
    statement: &SqlStatement,
    read_only: bool,
    transaction: &mut DeclaredTransaction,
    output: &mut Vec<u8>,
) -> Result<(), CallError> {
    let (mut remaining_sql, result_offset) = (statement.sql.as_str(), output.len());
    while let Some((sql, tail)) = split_first_statement(remaining_sql) {
        if output.len() > result_offset && !statement.positional_parameters.is_empty() {
            return Err(create_sql_error("sql with positional parameters must be a single statement"));
        }
        remaining_sql = tail;
        output.truncate(result_offset);
        let can_write = !read_only && !transaction.is_read_only();
        session.set_permissions(SqlPermissions { can_write, can_use_savepoints: true });
        if let Some(control) = parse_transaction_control(sql) {
            transaction.execute_control(session, control, sql)?;
            output.extend_from_slice(br#"{"rows":[],"columns":[],"rows_affected":0}"#);
            continue;
        }
        let mut prepared = session.prepare(sql).map_sql_error(session)?;
        output.extend_from_slice(br#"{"rows":["#);
        let changed_row_count = statement.execute(session, &mut prepared, |row| {
            output.push(b'[');
            for index in 0..row.as_ref().column_count() {
                let value = row.get_ref(index).map_sql_error(session)?;
                memory.reserve_total(output.len() + count_large_value_bytes(value))?;
                write_value(output, value);
                output.push(b',');
            }
            close_array(output);
            output.push(b',');
            Ok(())
        })?;
        close_array(output);
        // A cached statement's columns are current only after it has run.
        output.extend_from_slice(br#","columns":"#);
        let column_names: Vec<_> = prepared.column_names().collect();
        let name_bytes = column_names.iter().map(|name| crate::count_json_string_bytes(name.as_bytes()));
        memory.reserve_total(output.len() + name_bytes.sum::<usize>())?;
        write_json(output, &column_names);
        output.extend_from_slice(br#","rows_affected":"#);
        write_json(output, &changed_row_count);
        output.push(b'}');
    }
    if output.len() == result_offset {
        return Err(create_sql_error("sql holds no statement"));
    }
    Ok(())
}

/// Sets `has_written` if the statements have changed the database. The commit of a read's idempotency key does not count.
pub(crate) fn run_batch(
    store: &mut Store<'_>,
    responder: &Responder,
    body: &[u8],
    read_only: bool,
    idempotency_key: Option<&str>,
    has_written: &mut bool,
) -> CallResult {
    let idempotency_key = idempotency_key.filter(|_| !read_only);
    let batch = JsonBatch::parse(body, idempotency_key.is_some())?;
    let fingerprint = idempotency_key.map(|key| Fingerprint::new(key, "\0sql", body, batch.hash));
    if let Some(fingerprint) = fingerprint
        && let Some(result) = fingerprint.find_result(store)?
    {
        responder.claim()?;
        return result;
    }

    let (mut memory, interrupt) = (ResponseMemory::new(store.slot.get_host()), store.interrupt.clone());
    // An abandoned batch can neither commit nor be answered.
    interrupt.stop_when_abandoned(responder.get_abandonment_flag());
    let session = store.begin_for_application()?;
    let mut output = vec![b'['];
    let mut transaction = DeclaredTransaction::default();
    let mut has_only_pragmas = true;
    let result = batch.visit_statements(|statement| {
        if interrupt.should_stop() {
            return Err(CallError::deadline_exceeded());
        }
        run_statement(&mut memory, session, statement, read_only, &mut transaction, &mut output)?;
        has_only_pragmas = has_only_pragmas && has_only_pragma_assignments(&statement.sql);
        output.push(b',');
        Ok(())
    });
    session.set_permissions(SqlPermissions::default());
    result?;
    // A batch is a transaction itself, whose commit releases its savepoints.
    if transaction.has_open_begin() {
        transaction.check_ended()?;
    }
    // The caller means the setting for its next batches, in which a table rebuild would then delete child rows.
    if !session.enforces_foreign_keys() && has_only_pragmas {
        return Err(create_sql_error(
            "PRAGMA foreign_keys = OFF lasts only for its batch; send it together with the statements that need it",
        ));
    }
    close_array(&mut output);
    memory.reserve_total(output.len())?;

    let (body, has_changes) = (Bytes::from(output), store.has_changes());
    match fingerprint {
        Some(fingerprint) if store.stored.exists() || has_changes => {
            fingerprint.insert_row(store, Progress::Succeeded(body.clone()))?;
        }
        Some(fingerprint) => {
            // A retry gets the kept result, so the loss of this response must not become `not_applied`.
            responder.claim()?;
            fingerprint.insert_read_result(store, &body);
        }
        None => {}
    }
    store.commit(|| responder.claim())?;
    *has_written = has_changes && store.has_committed;
    Ok(Response { body, sequence: store.get_sequence() })
}
