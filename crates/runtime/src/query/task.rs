//! What a scan does with each entity.

use pindb_protocol::EntityKey;
use pindb_storage::Session;
use serde::{Deserialize, Serialize};

use super::MigrationTrial;
use super::range_reader::is_transient;
use crate::host::Host;
use crate::memory::ResponseMemory;
use crate::{CallError, SqlStatement, migrations, write_json_string};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScanTask {
    /// Runs the entity's pending migrations, and then a statement that cannot write.
    Statement(SqlStatement),
    /// Has a row for each entity that fails, or that cannot be read.
    Migrations(MigrationTrial),
}

fn list_failure_columns() -> Vec<String> {
    vec!["code".into(), "message".into()]
}

impl ScanTask {
    /// Replaces `rows` by a row that describes `error`, if the scan goes on after an entity's failure.
    pub(super) fn report_failure(
        &self,
        key: &EntityKey,
        error: CallError,
        rows: &mut Vec<u8>,
    ) -> Result<Vec<String>, CallError> {
        if matches!(self, Self::Statement(_)) || is_transient(&error) {
            return Err(error);
        }
        *rows =
            format!("{},", serde_json::json!([key.name(), error.get_client_code().as_str(), error.message]))
                .into();
        Ok(list_failure_columns())
    }

    /// Appends the rows of the entity `key` to `rows`, each with its name first, and returns the other columns.
    /// `session` has a transaction on a private copy of the entity's database, which never commits.
    pub(super) fn run(
        &self,
        host: &Host,
        key: &EntityKey,
        session: &Session,
        rows: &mut Vec<u8>,
    ) -> Result<Vec<String>, CallError> {
        let statement = match self {
            Self::Statement(statement) => statement,
            Self::Migrations(trial) => {
                return trial.run(host, key.class(), session).map(|()| list_failure_columns());
            }
        };
        migrations::apply_pending_migrations(session, &*host.find_class(key)?)?;
        session.check_commit_constraints().map_err(|error| migrations::convert_commit_error(error.into()))?;
        let mut row_prefix = Vec::new();
        write_json_string(&mut row_prefix, key.name());
        row_prefix.push(b',');
        let mut memory = ResponseMemory::new(host);
        statement.write_json_rows(session, &row_prefix, rows, |rows, value_bytes| {
            memory.reserve_total(rows.len() + value_bytes.unwrap_or(0))
        })
    }
}
