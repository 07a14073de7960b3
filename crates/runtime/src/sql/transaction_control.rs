//! The transaction that SQL text declares with `BEGIN` or `SAVEPOINT`. SQLite is already inside the session's
//! transaction, so the runtime runs a declared one as a savepoint in it.

use pindb_storage::{Session, tokenize_sql, unquote_name};

use super::StepError;
use super::statement::create_sql_error;
use crate::CallError;

/// Savepoint names are unquoted and in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionControl {
    Begin { read_only: bool },
    Commit,
    RollBack,
    Savepoint(String),
    Release(String),
    RollBackTo(String),
}

fn is_name(token: &str) -> bool {
    let is_word =
        token.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_' || !first.is_ascii());
    (is_word && !matches!(token, "to" | "transaction")) || unquote_name(token).len() < token.len()
}

/// Returns `None` if the first statement of `sql` does not control a transaction.
pub fn parse_transaction_control(sql: &str) -> Option<TransactionControl> {
    use TransactionControl::*;
    const KEYWORDS: [&str; 6] = ["begin", "commit", "end", "rollback", "savepoint", "release"];
    /// One more than in `ROLLBACK TRANSACTION name TO SAVEPOINT name`.
    const MAX_TOKEN_COUNT: usize = 7;
    let mut tokens =
        tokenize_sql(sql).skip_while(|token| *token == ";").take_while(|token| *token != ";").peekable();
    tokens.peek().filter(|token| KEYWORDS.iter().any(|keyword| keyword.eq_ignore_ascii_case(token)))?;
    let words: Vec<String> = tokens.take(MAX_TOKEN_COUNT).map(str::to_ascii_lowercase).collect();
    let mut words: Vec<&str> = words.iter().map(String::as_str).collect();
    match words[..] {
        // An extension of libSQL, which its clients send for read transactions.
        ["begin", "readonly"]
        | ["begin", "transaction", "readonly"]
        | ["begin", "readonly", "transaction"] => {
            return Some(Begin { read_only: true });
        }
        ["savepoint", name] => return Some(Savepoint(unquote_name(name).into())),
        ["release", name] | ["release", "savepoint", name] => {
            return Some(Release(unquote_name(name).into()));
        }
        ["begin", "deferred" | "immediate" | "exclusive", ..] => _ = words.remove(1),
        _ => {}
    }
    let arguments = match &words[1..] {
        ["transaction", name, arguments @ ..] if is_name(name) => arguments,
        ["transaction", arguments @ ..] | arguments => arguments,
    };
    match (words[0], arguments) {
        ("begin", []) => Some(Begin { read_only: false }),
        ("commit" | "end", []) => Some(Commit),
        ("rollback", []) => Some(RollBack),
        ("rollback", ["to", name] | ["to", "savepoint", name]) => Some(RollBackTo(unquote_name(name).into())),
        _ => None,
    }
}

#[derive(Debug, Default)]
pub struct DeclaredTransaction {
    /// The open savepoints, outermost first. `None` is the `BEGIN` below them.
    levels: Vec<Option<String>>,
    read_only: bool,
    /// Whether SQLite has rolled the transaction back after an error, and the client has not ended it yet.
    pub(super) is_aborted: bool,
}

impl DeclaredTransaction {
    pub fn is_open(&self) -> bool {
        !self.levels.is_empty()
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.read_only && self.is_open()
    }

    /// Returns the number of levels after `control`, or SQLite's error for it.
    fn compute_depth(&self, control: &TransactionControl) -> Result<usize, CallError> {
        use TransactionControl::*;
        let find_savepoint = |name| {
            let index = self.levels.iter().rposition(|level| level.as_ref() == Some(name));
            index.ok_or_else(|| create_sql_error(format!("no such savepoint: {name}")))
        };
        match (control, self.is_open()) {
            (Begin { .. }, true) => Err(create_sql_error("cannot start a transaction within a transaction")),
            (Commit, false) => Err(create_sql_error("cannot commit - no transaction is active")),
            (RollBack, false) => Err(create_sql_error("cannot rollback - no transaction is active")),
            (Begin { .. } | Savepoint(_), _) => Ok(self.levels.len() + 1),
            (Commit | RollBack, true) => Ok(0),
            (Release(name), _) => find_savepoint(name),
            (RollBackTo(name), _) => Ok(find_savepoint(name)? + 1),
        }
    }

    /// Follows `control` without running it.
    pub fn track_control(&mut self, control: TransactionControl) -> Result<(), CallError> {
        let depth = self.compute_depth(&control)?;
        if !self.is_open() {
            self.read_only = control == TransactionControl::Begin { read_only: true };
        }
        let name = if let TransactionControl::Savepoint(name) = control { Some(name) } else { None };
        self.levels.resize(depth, name);
        Ok(())
    }

    /// Runs `control`, whose text is `sql`. After an error, the transaction is as it was.
    pub(crate) fn execute_control(
        &mut self,
        session: &Session,
        control: TransactionControl,
        sql: &str,
    ) -> Result<(), StepError> {
        use TransactionControl::*;
        let is_savepoint_statement = matches!(control, Savepoint(_) | Release(_) | RollBackTo(_));
        let convert_error = |error| StepError::from_sqlite(error, session);
        let statement =
            is_savepoint_statement.then(|| session.prepare(sql)).transpose().map_err(convert_error)?;
        let is_end = self.compute_depth(&control)? == 0;
        if !self.is_open() {
            session.begin_savepoint()?;
        } else if is_end && control != RollBack {
            session.check_deferred_constraints().map_err(convert_error)?;
        }
        statement.map(|mut statement| statement.raw_execute()).transpose().map_err(convert_error)?;
        if control == RollBack {
            session.rollback_savepoint()?;
        } else if is_end {
            session.release_savepoint()?;
        }
        session.set_declared_transaction(!is_end);
        Ok(self.track_control(control)?)
    }

    /// Runs `control` in an aborted transaction. Only `ROLLBACK` and a new `BEGIN` succeed.
    pub(super) fn end_aborted(&mut self, control: &TransactionControl) -> Result<(), CallError> {
        let is_accepted = matches!(control, TransactionControl::RollBack | TransactionControl::Begin { .. });
        let result = if is_accepted { Ok(()) } else { self.check_not_aborted() };
        if is_accepted || self.compute_depth(control) == Ok(0) {
            *self = Self::default();
        }
        result
    }

    pub(super) fn check_not_aborted(&self) -> Result<(), CallError> {
        let message =
            "an earlier error has rolled the transaction back; its statements fail until it is ended";
        if self.is_aborted { Err(create_sql_error(message)) } else { Ok(()) }
    }

    pub(crate) fn has_open_begin(&self) -> bool {
        self.levels.first() == Some(&None)
    }

    /// Called at the end of a script, where SQLite would roll an open transaction back.
    pub fn check_ended(&self) -> Result<(), CallError> {
        let message =
            "the SQL ends before the COMMIT or RELEASE of its transaction, so nothing was committed";
        if self.is_open() { Err(create_sql_error(message)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::TransactionControl::*;
    use super::*;

    #[test]
    fn recognizes_only_whole_transaction_statements() {
        for (sql, expected) in [
            ("/* a */ begin -- b\r\n Immediate ;", Begin { read_only: false }),
            ("BEGIN TRANSACTION READONLY", Begin { read_only: true }),
            (";END TRANSACTION; SELECT 1", Commit),
            ("rollback transaction [a b]", RollBack),
            ("ROLLBACK TRANSACTION TO SAVEPOINT 'A''b'", RollBackTo("a'b".into())),
        ] {
            assert_eq!(parse_transaction_control(sql), Some(expected), "{sql}");
        }
        for sql in ["", "ROLLBACK TRANSACTION TO", "COMMIT a", "SELECT 'BEGIN'", "BEGIN1", "-- COMMIT"] {
            assert_eq!(parse_transaction_control(sql), None, "{sql}");
        }
    }
}
