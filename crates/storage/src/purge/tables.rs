//! Removes what deleted rows leave in live records: in full-text indexes, R-tree nodes and index samples.

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension};

use super::full_text::{merge_fts3_index, merge_fts5_index};
use crate::sqlite::{install_math_functions, quote_identifier};

const RTREE_NODES_PER_STEP: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TableStep {
    First,
    NextMerge,
    NextNodes { min_node_number: i64 },
}

/// The position of a purge among a database's tables, in the order of their root pages, which a rename does not change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TableCursor {
    root_page: u32,
    step: TableStep,
    /// Only an R-tree that another build of SQLite has written keeps removed cells.
    includes_rtrees: bool,
}

/// Begins a transaction in which shadow tables can be written, and no SQL of the application runs.
pub(crate) fn begin_table_purge(connection: &Connection) -> rusqlite::Result<()> {
    install_math_functions(connection)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; BEGIN",
    )
}

impl TableCursor {
    pub fn new(includes_rtrees: bool) -> Self {
        Self { root_page: 0, step: TableStep::First, includes_rtrees }
    }

    /// Does a bounded amount of work. Returns the next position, or `None` after the last table.
    pub fn run_step(self, connection: &Connection) -> rusqlite::Result<Option<Self>> {
        // The suffix of a shadow table tells its virtual table's module. With `temp`, no application's table hides the pragma.
        const FIND_TABLE: &str = "SELECT name, rootpage FROM sqlite_schema
            WHERE type = 'table' AND rootpage >= max(?1, 1) AND (name GLOB 'sqlite_stat[234]'
                OR (name LIKE '%!_idx' ESCAPE '!' OR name LIKE '%!_segdir' ESCAPE '!' OR ?2 AND name LIKE '%!_node' ESCAPE '!')
                    AND name IN (SELECT name FROM temp.pragma_table_list() WHERE type = 'shadow'))
            ORDER BY rootpage LIMIT 1";
        let table: Option<(String, u32)> = connection
            .query_row(FIND_TABLE, (self.root_page, self.includes_rtrees), |row| row.try_into())
            .optional()?;
        let Some((table_name, root_page)) = table else { return Ok(None) };
        let step = if root_page == self.root_page { self.step } else { TableStep::First };
        let (name, suffix) =
            table_name.rsplit_once('_').expect("each of the query's patterns has an underscore");
        let next_step = match suffix.to_ascii_lowercase().as_str() {
            "idx" => merge_fts5_index(connection, name, step)?,
            "segdir" => merge_fts3_index(connection, name, step)?,
            "node" => erase_rtree_cells(connection, name, step)?,
            _ => connection.execute_batch(&format!("DELETE FROM {table_name}")).map(|()| None)?,
        };
        Ok(Some(match next_step {
            Some(step) => Self { root_page, step, ..self },
            None => Self { root_page: root_page + 1, step: TableStep::First, ..self },
        }))
    }
}

/// A node is a blob of a fixed size: a depth and a cell count of two bytes each, then the cells. A cell has an id of
/// eight bytes and coordinates of four bytes each. Removed cells stay behind the last one.
fn erase_rtree_cells(
    connection: &Connection,
    name: &str,
    step: TableStep,
) -> rusqlite::Result<Option<TableStep>> {
    let count_columns = |table_name: &str| {
        connection
            .prepare(&format!("SELECT * FROM {}", quote_identifier(table_name)))
            .map(|select| select.column_count())
    };
    let auxiliary_count = count_columns(&format!("{name}_rowid"))?.saturating_sub(2);
    let cell_bytes = 8 + 4 * count_columns(name)?.saturating_sub(1 + auxiliary_count);
    let node_table = quote_identifier(&format!("{name}_node"));
    let min_node_number = match step {
        TableStep::NextNodes { min_node_number } => min_node_number,
        _ => i64::MIN,
    };
    let mut nodes: Vec<(i64, Vec<u8>)> = connection
        .prepare(&format!(
            "SELECT nodeno, data FROM {node_table} WHERE nodeno >= ? AND length(data) >= 4
             ORDER BY nodeno LIMIT {RTREE_NODES_PER_STEP} + 1"
        ))?
        .query_map([min_node_number], |row| row.try_into())?
        .collect::<rusqlite::Result<_>>()?;
    let next_node = (nodes.len() > RTREE_NODES_PER_STEP).then(|| nodes.pop()).flatten();
    let mut update = connection.prepare(&format!("UPDATE {node_table} SET data = ?2 WHERE nodeno = ?1"))?;
    for (node_number, mut data) in nodes {
        let cell_count = usize::from(u16::from_be_bytes([data[2], data[3]]));
        data.get_mut(4 + cell_count * cell_bytes..).unwrap_or_default().fill(0);
        update.execute((node_number, data))?;
    }
    Ok(next_node.map(|(min_node_number, _)| TableStep::NextNodes { min_node_number }))
}
