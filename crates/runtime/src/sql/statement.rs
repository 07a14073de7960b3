//! One client statement: its values, its parameters and its execution.

use bytes::Bytes;
use pindb_storage::{Session, tokenize_sql};
use rusqlite::types::ValueRef;
use rusqlite::{Row, Statement};
use serde::{Deserialize, Serialize};

use super::stream_types::StepError;
use crate::error::SqlResult;
use crate::{CallError, ErrorCode};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SqlValue {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Bytes),
}

impl SqlValue {
    fn as_value_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(value) => ValueRef::Integer(*value),
            Self::Real(value) => ValueRef::Real(*value),
            Self::Text(text) => ValueRef::Text(text.as_bytes()),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.as_value_ref().as_bytes().map_or(0, <[u8]>::len)
    }
}

/// Text that is not UTF-8 becomes a blob, so that no byte of it changes.
impl From<ValueRef<'_>> for SqlValue {
    fn from(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(value) => Self::Integer(value),
            ValueRef::Real(value) => Self::Real(value),
            ValueRef::Text(bytes) if let Ok(text) = std::str::from_utf8(bytes) => Self::Text(text.into()),
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Self::Blob(Bytes::copy_from_slice(bytes)),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SqlStatement {
    pub sql: String,
    pub positional_parameters: Vec<SqlValue>,
    /// A name may omit its prefix (`:`, `@` or `$`). A named value takes precedence over a positional one.
    pub named_parameters: Vec<(String, SqlValue)>,
}

pub(super) fn create_sql_error(message: impl Into<String>) -> CallError {
    CallError::not_applied(ErrorCode::SqlError, message)
}

pub(super) fn has_only_pragma_assignments(sql: &str) -> bool {
    let mut tokens = tokenize_sql(sql);
    while let Some(keyword) = tokens.find(|token| *token != ";") {
        let tail = tokens.by_ref().take_while(|token| *token != ";");
        if !keyword.eq_ignore_ascii_case("PRAGMA")
            || tail.filter(|token| matches!(*token, "=" | "(")).count() == 0
        {
            return false;
        }
    }
    true
}

impl SqlStatement {
    fn bind_parameters(&self, session: &Session, prepared: &mut Statement<'_>) -> Result<(), CallError> {
        let (expected_count, positional_count) =
            (prepared.parameter_count(), self.positional_parameters.len());
        if positional_count > expected_count
            || (positional_count < expected_count && self.named_parameters.is_empty())
        {
            let message =
                format!("the statement has {expected_count} parameters, but {positional_count} were given");
            return Err(create_sql_error(message));
        }
        let named_values: std::collections::BTreeMap<&str, &SqlValue> =
            self.named_parameters.iter().map(|(name, value)| (name.as_str(), value)).collect();
        for index in 1..=expected_count {
            let name = prepared.parameter_name(index);
            let named_value =
                name.and_then(|name| named_values.get(name).or_else(|| named_values.get(&name[1..])));
            let value = (named_value.copied().or_else(|| self.positional_parameters.get(index - 1)))
                .ok_or_else(|| create_sql_error(format!("parameter {} has no value", name.unwrap_or("?"))))?;
            prepared.raw_bind_parameter(index, value.as_value_ref()).map_sql_error(session)?;
        }
        Ok(())
    }

    /// Runs `prepared` with this statement's parameters, and returns the number of rows that it changed.
    pub(crate) fn execute(
        &self,
        session: &Session,
        prepared: &mut Statement<'_>,
        mut visit_row: impl FnMut(&Row<'_>) -> Result<(), CallError>,
    ) -> Result<u64, StepError> {
        self.bind_parameters(session, prepared)?;
        let initial_changes = session.get_total_changes();
        let mut rows = prepared.raw_query();
        while let Some(row) = rows.next().map_err(|error| StepError::from_sqlite(error, session))? {
            visit_row(row)?;
        }
        // SQLite keeps the count of an earlier statement if this one is not an INSERT, UPDATE or DELETE.
        Ok(if session.get_total_changes() == initial_changes { 0 } else { session.get_changes() })
    }
}
