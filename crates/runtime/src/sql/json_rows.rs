//! The rows of one read-only statement as JSON arrays, each followed by a comma. Such texts can be concatenated.

use pindb_client::RawJson;
use pindb_storage::{Session, SqlPermissions, Statement};

use super::SqlStatement;
use super::json::{count_large_value_bytes, parse_value, write_value};
use super::statement::create_sql_error;
use crate::error::SqlResult;
use crate::{CallError, ErrorCode};

impl SqlStatement {
    fn prepare_read<'a>(&self, session: &'a Session) -> Result<Statement<'a>, CallError> {
        let permissions = session.get_permissions();
        session.set_permissions(SqlPermissions { can_write: false, can_use_savepoints: false });
        let result = session.prepare(&self.sql);
        session.set_permissions(permissions);
        match result {
            Err(rusqlite::Error::Empty | rusqlite::Error::MultipleStatement) => {
                Err(create_sql_error("the SQL must be exactly one statement"))
            }
            Ok(prepared) if prepared.column_count() == 0 => {
                Err(create_sql_error("the statement must return rows, as a SELECT does"))
            }
            result => result.map_sql_error(session),
        }
    }

    pub(crate) fn read_columns(&self, session: &Session) -> Result<Vec<String>, CallError> {
        Ok(self.prepare_read(session)?.column_names().map(Into::into).collect())
    }

    /// Appends the statement's rows to `output`, each with `row_prefix` before its values, and returns its columns.
    /// `check_output` gets the size of each large value before it is written, 0 for a small one, and `None` after each row.
    pub(crate) fn write_json_rows(
        &self,
        session: &Session,
        row_prefix: &[u8],
        output: &mut Vec<u8>,
        mut check_output: impl FnMut(&mut Vec<u8>, Option<usize>) -> Result<(), CallError>,
    ) -> Result<Vec<String>, CallError> {
        let mut prepared = self.prepare_read(session)?;
        self.execute(session, &mut prepared, |row| {
            output.push(b'[');
            output.extend_from_slice(row_prefix);
            for index in 0..row.as_ref().column_count() {
                let value = row.get_ref(index).map_sql_error(session)?;
                check_output(output, Some(count_large_value_bytes(value)))?;
                write_value(output, value);
                output.push(b',');
            }
            output.pop();
            output.extend_from_slice(b"],");
            check_output(output, None)
        })?;
        // A cached statement's columns are current only after it has run.
        Ok(prepared.column_names().map(Into::into).collect())
    }
}

/// Passes each row of `json` to `visitor`, as the positional parameters of a statement.
pub(crate) fn visit_json_rows(
    mut json: &[u8],
    mut visitor: impl FnMut(&SqlStatement) -> Result<(), CallError>,
) -> Result<(), CallError> {
    let create_error =
        |message| CallError::not_applied(ErrorCode::Internal, format!("invalid row: {message}"));
    loop {
        let mut rows = serde_json::Deserializer::from_slice(json).into_iter::<Vec<RawJson<&str>>>();
        let Some(row) = rows.next() else { return Ok(()) };
        let values = row.map_err(|error| create_error(error.to_string()))?.into_iter();
        let values = values.map(|value| parse_value(value.into_text())).collect::<Result<_, _>>();
        visitor(&SqlStatement {
            positional_parameters: values.map_err(create_error)?,
            ..Default::default()
        })?;
        json = &json[rows.byte_offset() + 1..];
    }
}
