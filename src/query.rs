//! `pindb query`.

use std::collections::HashSet;
use std::io::{self, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use pindb_client::{EntityQuery, QueryPage, SqlValue, Statement};

use crate::connection::ConnectionOptions;
use crate::sql::output::{OutputFormat, write_csv_header, write_csv_rows, write_table};
use crate::sql::parse_parameters;

/// A table needs the widths of all its rows, so a longer result is printed as several tables.
const MAX_TABLE_ROWS: usize = 10_000;
const PROGRESS_STEPS: u64 = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The class whose entities are read
    class: String,
    /// One read-only statement, which runs on each entity
    sql: String,
    /// Values for its parameters, each a JSON value or else plain text
    #[arg(allow_negative_numbers = true)]
    parameters: Vec<String>,
    /// Only the names that start with this text
    #[arg(long)]
    prefix: Option<String>,
    /// A statement on the table `results`, which has the column entity_name and those of SQL
    #[arg(long, value_name = "SQL")]
    reduce: Option<String>,
    /// With json, each row is an object on its own line, and a repeated column name gets a suffix, such as seat:1
    #[arg(long, default_value = "table")]
    format: OutputFormat,
    /// The limit on each entity's statement, and on the wait for its owner
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    timeout_ms: u64,
    #[command(flatten)]
    connection: Box<ConnectionOptions>,
}

struct RowPrinter {
    format: OutputFormat,
    columns: Vec<String>,
    has_printed_header: bool,
    /// The rows of the next table.
    table_rows: Vec<Vec<SqlValue>>,
}

/// Returns a distinct key for each of `columns`. As in a subquery of SQLite, a repeated name gets `:1`, `:2` and so on.
fn create_json_keys(columns: &[String]) -> Vec<String> {
    let mut keys = HashSet::new();
    let create_key = |column: &String| {
        let suffixed_keys = (1..).map(|number| format!("{column}:{number}"));
        std::iter::once(column.clone())
            .chain(suffixed_keys.filter(|key| !columns.contains(key)))
            .find(|key| keys.insert(key.clone()))
    };
    columns.iter().filter_map(create_key).collect()
}

fn write_json_row(output: &mut impl Write, keys: &[String], row: &[SqlValue]) -> io::Result<()> {
    for (index, (key, value)) in keys.iter().zip(row).enumerate() {
        output.write_all(if index == 0 { b"{" } else { b"," })?;
        serde_json::to_writer(&mut *output, key)?;
        output.write_all(b":")?;
        serde_json::to_writer(&mut *output, value)?;
    }
    output.write_all(b"}\n")
}

impl RowPrinter {
    /// `page` is `None` at the end.
    fn print_page(&mut self, page: Option<QueryPage>) -> io::Result<()> {
        let output = &mut io::BufWriter::with_capacity(64 << 10, io::stdout().lock());
        let is_last = page.is_none();
        let mut rows = Vec::new();
        if let Some(page) = page {
            (self.columns, rows) = (page.columns, page.rows);
        }
        match self.format {
            OutputFormat::Table => {
                self.table_rows.append(&mut rows);
                let has_last_table = is_last && !(self.table_rows.is_empty() && self.has_printed_header);
                if has_last_table || self.table_rows.len() >= MAX_TABLE_ROWS {
                    write_table(output, &self.columns, &std::mem::take(&mut self.table_rows))?;
                    self.has_printed_header = true;
                }
            }
            OutputFormat::Csv if self.columns.is_empty() => {}
            OutputFormat::Csv => {
                if !std::mem::replace(&mut self.has_printed_header, true) {
                    write_csv_header(output, &self.columns)?;
                }
                write_csv_rows(output, &rows)?;
            }
            OutputFormat::Json => {
                let keys = create_json_keys(&self.columns);
                rows.iter().try_for_each(|row| write_json_row(output, &keys, row))?;
            }
        }
        output.flush()
    }
}

pub fn create_progress_bar() -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{wide_bar} {percent:>3}% {msg} entities, {elapsed}")?;
    Ok(ProgressBar::new(PROGRESS_STEPS).with_style(style).with_message("0"))
}

pub fn show_progress(bar: &ProgressBar, page: &QueryPage) {
    bar.set_message(page.entity_count.to_string());
    bar.set_position((page.progress * PROGRESS_STEPS as f64) as u64);
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { class, sql, parameters, prefix, reduce, format, timeout_ms, connection } = arguments;
    let statement = Statement { sql, params: parse_parameters(&parameters)? };
    let timeout = Some(Duration::from_millis(timeout_ms));
    let mut reader =
        connection.connect()?.query_entities(EntityQuery { class, statement, prefix, reduce, timeout });
    let mut printer =
        RowPrinter { format, columns: Vec::new(), has_printed_header: false, table_rows: Vec::new() };
    let progress = create_progress_bar()?;
    loop {
        let page = reader.read_page().await?;
        let is_last = page.is_none();
        if let Some(page) = &page {
            show_progress(&progress, page);
        }
        match progress.suspend(|| printer.print_page(page)) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => return Err(error.into()),
            Ok(()) if !is_last => {}
            _ => return Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_columns_get_distinct_json_keys() {
        let columns = ["entity_name", "seat", "seat", "seat:1", "seat", "entity_name"].map(String::from);
        let expected_keys = ["entity_name", "seat", "seat:2", "seat:1", "seat:3", "entity_name:1"];
        assert_eq!(create_json_keys(&columns), expected_keys);
    }
}
