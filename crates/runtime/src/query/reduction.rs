//! Collects a scan's rows in the table `results`, and runs a second statement on it.

use std::sync::Arc;
use std::time::Duration;

use pindb_storage::{Session, quote_identifier};

use super::workspace::Pacer;
use super::{ScanPage, ScanWorkspace};
use crate::error::SqlResult;
use crate::sql::visit_json_rows;
use crate::{CallError, ErrorCode, SqlStatement};

const MAX_TABLE_BYTES: u64 = 1 << 30;
const TARGET_PAGE_BYTES: usize = 256 << 10;
const MAX_ROW_BYTES: usize = 32 << 20;
/// The insertion of a page is no statement of the query, and `MAX_TABLE_BYTES` bounds its work.
const INSERT_TIMEOUT: Duration = Duration::from_hours(24);

/// The table is in a transaction that never commits.
pub struct Reduction {
    workspace: Arc<ScanWorkspace>,
    statement: SqlStatement,
    timeout: Duration,
    session: Session,
    insert_sql: String,
    /// The columns of `statement`.
    columns: Vec<String>,
    table_bytes: u64,
}

fn name_statement(error: CallError) -> CallError {
    CallError::not_applied(error.code, format!("the reduce statement failed: {}", error.message))
}

impl Reduction {
    /// `timeout` limits the time between two pages of the result.
    pub fn new(workspace: Arc<ScanWorkspace>, sql: String, timeout: Duration) -> Result<Self, CallError> {
        let session = workspace.storage.open(&workspace.storage.create_empty())?;
        let statement = SqlStatement { sql, ..SqlStatement::default() };
        let (insert_sql, columns, table_bytes) = Default::default();
        Ok(Self { workspace, statement, timeout, session, insert_sql, columns, table_bytes })
    }

    /// The columns have no type, so every value stays as it is. An invalid statement fails here, early in the scan.
    fn create_table(&mut self, columns: &[String]) -> Result<(), CallError> {
        let names = Vec::from_iter(columns.iter().map(|name| quote_identifier(name)));
        self.session.begin()?;
        self.session.execute_batch(&format!("CREATE TABLE results ({})", names.join(", "))).map_err(
            |error| {
                let message = format!("cannot create the table results: {error}; name the columns with AS");
                CallError::not_applied(ErrorCode::SqlError, message)
            },
        )?;
        self.insert_sql = format!("INSERT INTO results VALUES ({})", vec!["?"; names.len()].join(", "));
        self.columns = loop {
            match self.statement.read_columns(&self.session) {
                // A scan without entities cannot tell the columns of a table that no migration creates.
                Err(error) if columns.len() == 1 && self.try_add_missing_column(&error) => {}
                result => break result.map_err(name_statement)?,
            }
        };
        Ok(())
    }

    /// Returns whether `results` has gained the column whose absence `error` reports.
    fn try_add_missing_column(&self, error: &CallError) -> bool {
        let Some(text) = error.message.strip_prefix("no such column: ") else { return false };
        let text =
            text.split_once(&format!(" in {}", self.statement.sql.trim())).map_or(text, |(text, _)| text);
        let name = match text.strip_prefix('"').and_then(|text| text.rsplit_once("\" - ")) {
            Some((quoted_name, _)) => quoted_name,
            None => text.split_once('.').map_or(text, |(_, unqualified_name)| unqualified_name),
        };
        let sql = format!("ALTER TABLE results ADD COLUMN {}", quote_identifier(name));
        self.session.execute_batch(&sql).is_ok()
    }

    fn insert_rows(&self, rows: &[u8], pacer: &Arc<Pacer>) -> Result<(), CallError> {
        pacer.run_statements(&self.session, || {
            let mut insert = self.session.prepare(&self.insert_sql).map_sql_error(&self.session)?;
            visit_json_rows(rows, |row| {
                pacer.should_stop();
                row.execute(&self.session, &mut insert, |_| Ok(())).map(drop).map_err(CallError::from)
            })
        })
    }

    /// Takes the pages of a scan in their order.
    pub async fn add_page(mut self, page: ScanPage) -> Result<Self, CallError> {
        self.table_bytes += page.rows.len() as u64;
        if self.table_bytes > MAX_TABLE_BYTES {
            let message = format!(
                "the rows for the reduce statement exceed {} MiB; aggregate them in each entity",
                MAX_TABLE_BYTES >> 20
            );
            return Err(CallError::not_applied(ErrorCode::TooLarge, message));
        }
        if page.columns.is_none() && page.rows.is_empty() {
            return Ok(self);
        }
        let workspace = self.workspace.clone();
        let insert_page = move |pacer: &Arc<Pacer>| {
            page.columns.map(|columns| self.create_table(&columns)).transpose()?;
            if !page.rows.is_empty() {
                self.insert_rows(&page.rows, pacer)?;
            }
            Ok(self)
        };
        workspace.run_paced(INSERT_TIMEOUT, insert_page).await
    }

    /// Passes the result to `send_page`, which may block, until that fails. Dropping the future stops the statement.
    pub async fn run_statement(
        self,
        mut send_page: impl FnMut(ScanPage) -> Result<(), CallError> + Send + 'static,
    ) -> Result<(), CallError> {
        let Self { workspace, statement, timeout, session, columns, .. } = self;
        let send_result = move |pacer: &Arc<Pacer>| {
            let (mut columns, mut rows) = (Some(columns), Vec::new());
            let mut send_rows = |rows: &mut Vec<u8>| {
                let page = ScanPage { columns: columns.take(), rows: std::mem::take(rows).into() };
                send_page(page).inspect(|()| pacer.restart_timeout())
            };
            let check_rows = |rows: &mut Vec<u8>, value_bytes: Option<usize>| match value_bytes {
                Some(value_bytes) if rows.len() + value_bytes > MAX_ROW_BYTES => {
                    let message = format!("a row exceeds {} MiB", MAX_ROW_BYTES >> 20);
                    Err(CallError::not_applied(ErrorCode::TooLarge, message))
                }
                None if rows.len() >= TARGET_PAGE_BYTES => send_rows(rows),
                _ => Ok(()),
            };
            let write_rows = || statement.write_json_rows(&session, b"", &mut rows, check_rows);
            pacer.run_statements(&session, write_rows).map_err(name_statement)?;
            send_rows(&mut rows)
        };
        workspace.run_paced(timeout, send_result).await
    }
}
