//! Protects the child rows of a client that may still believe that foreign keys are off.
//!
//! libSQL clients close their stream, and so lose its pragmas, after a statement outside a transaction. Their next
//! stream has only its HTTP headers in common with the closed one. So the entity stores a flag for each such client,
//! which is set while that client's latest `PRAGMA foreign_keys` is `OFF`.
//!
//! libSQL's Rust client keeps its baton only if a request of the pipeline fails. So after a failed script, the stream
//! stays open with foreign keys off, until a request without an error closes it. Neither request sets the flag.

use std::hash::Hash;

use pindb_storage::{ActionRefusal, find_last_foreign_keys_value, tokenize_sql};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128_with_seed};

use super::checkpoint::Checkpoint;
use super::stream_runner::StreamRunner;
use super::{SqlCommand, SqlStep, SqlStreamRequest};
use crate::CallError;
use crate::idempotency::{StoredFlag, read_flag, write_flag};

/// How long a flag has an effect, unless it is set and its client has [`PragmaScope::Connection`].
const RETENTION_MS: u64 = 600_000;
/// Separates the keys of flags from idempotency keys.
const FLAG_KEY_SEED: u64 = 1;

/// For how long the users of a client library expect a pragma to last. The values are the top 32 bits of a stream id,
/// whose next 32 bits identify the client. So the request needs no field that older nodes cannot decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum PragmaScope {
    /// The library documents each stream as a separate connection.
    Stream = 0x7069_6e00,
    /// The library presents a series of streams as one connection.
    Connection = 0x7069_6e01,
}

impl PragmaScope {
    /// `client` must be equal for all streams of one connection.
    pub fn create_stream_id(self, client: impl Hash, random_bits: u64) -> u128 {
        let mut hasher = Xxh3Default::new();
        client.hash(&mut hasher);
        (self as u128) << 96 | u128::from(hasher.digest() as u32) << 64 | u128::from(random_bits)
    }
}

#[derive(Clone, Copy)]
pub(super) struct StreamClient {
    scope: PragmaScope,
    flag_key: u128,
}

impl StreamClient {
    /// Returns `None` if `stream_id` is not from [`PragmaScope::create_stream_id`].
    pub fn from_stream_id(stream_id: u128) -> Option<Self> {
        let scope = [PragmaScope::Stream, PragmaScope::Connection]
            .into_iter()
            .find(|scope| *scope as u128 == stream_id >> 96)?;
        Some(Self { scope, flag_key: xxh3_128_with_seed(&(stream_id >> 64).to_le_bytes(), FLAG_KEY_SEED) })
    }

    fn select_refusal(self, flag: Option<StoredFlag>) -> ActionRefusal {
        match flag.map(|flag| (flag.is_set, flag.age_ms < RETENTION_MS)) {
            Some((true, is_recent)) if is_recent || self.scope == PragmaScope::Connection => {
                ActionRefusal::All
            }
            // Generated migrations turn foreign keys on between two rebuilds.
            Some((_, true)) => ActionRefusal::DropTable,
            _ => ActionRefusal::None,
        }
    }
}

fn get_executed_sql(step: &SqlStep) -> Option<&str> {
    match &step.command {
        SqlCommand::Execute { statement, .. } => Some(&statement.sql),
        SqlCommand::ExecuteScript(sql) => Some(sql),
        SqlCommand::Describe(_) | SqlCommand::GetAutocommit | SqlCommand::Close => None,
    }
}

/// Whether `step` can write, or read the pragma.
fn needs_flag(step: &SqlStep) -> bool {
    const FUNCTION_NAME: &str = "pragma_foreign_keys";
    let Some(sql) = get_executed_sql(step) else { return false };
    // A quoted name is one token with its quotes.
    let is_function =
        |token: &str| token.trim_matches(['"', '\'', '`', '[', ']']).eq_ignore_ascii_case(FUNCTION_NAME);
    let mut tokens = tokenize_sql(sql);
    matches!(step.command, SqlCommand::ExecuteScript(_))
        || !tokens.next().is_some_and(|keyword| keyword.eq_ignore_ascii_case("select"))
        || tokens.any(is_function)
}

impl StreamRunner<'_, '_> {
    /// Precedes `steps` on a new session, before it gets the stream's connection state.
    pub fn load_lost_pragma(&mut self, client: StreamClient, steps: &[SqlStep]) -> Result<(), CallError> {
        if !steps.iter().any(needs_flag) {
            return Ok(());
        }
        let flag = read_flag(&mut self.store, client.flag_key)?;
        let refusal = client.select_refusal(flag);
        self.store.session.set_action_refusal(refusal);
        if refusal == ActionRefusal::All
            && flag.is_some_and(|flag| flag.age_ms > RETENTION_MS / 2)
            && client.scope == PragmaScope::Connection
        {
            // This postpones the flag's expiry. After an error, the client's next request tries again.
            _ = write_flag(&mut self.store, client.flag_key, true, || self.responder.claim());
        }
        Ok(())
    }

    /// Whether the last `PRAGMA foreign_keys` assignment in `steps` is `ON`, and its step failed or was skipped.
    fn has_skipped_enabling_pragma(&self, steps: &[SqlStep]) -> bool {
        let is_skipped = steps.iter().zip(&self.results).rev().find_map(|(step, result)| {
            Some(find_last_foreign_keys_value(get_executed_sql(step)?)? && !matches!(result, Some(Ok(_))))
        });
        is_skipped == Some(true)
    }

    /// Follows the last step of a request, outside a transaction. `is_refused` means that the request has only
    /// turned foreign keys off, and gets an error for that. Returns whether it has failed the request's `Close` step,
    /// so that the stream stays open. Updates `checkpoint.has_private_pragma`.
    pub fn store_lost_pragma(
        &mut self,
        client: StreamClient,
        request: &SqlStreamRequest,
        checkpoint: &mut Checkpoint,
        is_closing: bool,
        is_refused: bool,
    ) -> Result<bool, CallError> {
        let (session, steps) = (&self.store.session, &request.steps);
        let (has_new_pragma, is_off) = (session.take_foreign_keys_pragma(), !session.enforces_foreign_keys());
        let is_connection = client.scope == PragmaScope::Connection;
        // A request without SQL closes the stream because its connection has ended.
        let is_losing_pragma = is_connection
            && is_off
            && is_closing
            && steps.iter().any(|step| get_executed_sql(step).is_some());
        let needs_update = match client.scope {
            // Such a library can open a second stream for a transaction, or abandon a stream after an error.
            PragmaScope::Connection => has_new_pragma || is_losing_pragma,
            PragmaScope::Stream if is_off => is_closing,
            PragmaScope::Stream => has_new_pragma,
        };
        if !needs_update {
            return Ok(false);
        }
        let connection_state = session.get_connection_state();
        let was_set =
            client.select_refusal(read_flag(&mut self.store, client.flag_key)?) == ActionRefusal::All;
        // `executescript` of the Python package `libsql` hides the refusal.
        let may_rely_on_pragma = !is_refused || is_connection;
        // A script that ends with `ON` means its `OFF` for no other connection, even if one of its statements fails.
        let is_inherited = checkpoint.has_private_pragma && !has_new_pragma;
        let is_private = is_inherited || self.has_skipped_enabling_pragma(steps);
        checkpoint.has_private_pragma = is_off && is_private;
        // After a failed `Close` the library does not update its autocommit state, so that must not have changed.
        let close_error = (self.results.iter().flatten().find_map(|result| result.as_ref().err()))
            .filter(|_| {
                is_losing_pragma && is_private && !was_set && !is_refused && !request.is_in_transaction
            })
            .cloned();
        let is_set = is_off && (was_set || (may_rely_on_pragma && !is_private));
        if (is_off || was_set) && !is_inherited {
            write_flag(&mut self.store, client.flag_key, is_set, || self.responder.claim())?;
        }
        self.store.session.set_connection_state(connection_state);
        let Some((error, close_result)) = close_error.zip(self.results.last_mut()) else { return Ok(false) };
        *close_result = Some(Err(error));
        Ok(true)
    }
}
