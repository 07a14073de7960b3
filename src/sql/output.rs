//! Prints the results of SQL statements.

use std::io::{self, Write};

use comfy_table::Table;
use pindb_client::{SqlResponse, SqlValue, StatementResult};
use pindb_runtime::{TransactionControl, parse_transaction_control};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum OutputFormat {
    Table,
    Csv,
    Json,
}

fn format_value(value: &SqlValue) -> String {
    match value {
        SqlValue::Null => "NULL".to_owned(),
        SqlValue::Integer(value) => value.to_string(),
        SqlValue::Real(value) => format!("{value:?}"),
        SqlValue::Text(text) => text.clone(),
        SqlValue::Blob(bytes) => {
            format!("x'{}'", bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>())
        }
    }
}

/// Keeps stored text from sending commands to the terminal.
fn escape_control_characters(text: &str) -> String {
    text.chars()
        .map(|character| match character {
            _ if character.is_control() && character != '\n' => character.escape_default().to_string(),
            _ => character.to_string(),
        })
        .collect()
}

fn quote_csv_field(text: &str) -> String {
    if text.is_empty() || text.contains([',', '"', '\r', '\n']) {
        format!("\"{}\"", text.replace('"', "\"\""))
    } else {
        text.to_owned()
    }
}

pub fn write_table(output: &mut impl Write, columns: &[String], rows: &[Vec<SqlValue>]) -> io::Result<()> {
    let mut table = Table::new();
    table.load_style(comfy_table::presets::UTF8_FULL_CONDENSED);
    table.set_header(columns.iter().map(|name| escape_control_characters(name)));
    table.add_rows(
        rows.iter().map(|row| row.iter().map(|value| escape_control_characters(&format_value(value)))),
    );
    writeln!(output, "{table}")
}

pub fn write_csv_header(output: &mut impl Write, columns: &[String]) -> io::Result<()> {
    writeln!(output, "{}", columns.iter().map(|name| quote_csv_field(name)).collect::<Vec<_>>().join(","))
}

/// NULL is an empty field, and the empty string is `""`.
pub fn write_csv_rows(output: &mut impl Write, rows: &[Vec<SqlValue>]) -> io::Result<()> {
    let format_field = |value: &SqlValue| {
        if *value == SqlValue::Null { String::new() } else { quote_csv_field(&format_value(value)) }
    };
    rows.iter().try_for_each(|row| {
        writeln!(output, "{}", row.iter().map(format_field).collect::<Vec<_>>().join(","))
    })
}

fn write_response(output: &mut impl Write, response: &SqlResponse, format: OutputFormat) -> io::Result<()> {
    for StatementResult { columns, rows, rows_affected } in &response.results {
        match format {
            OutputFormat::Table if columns.is_empty() => writeln!(output, "rows affected: {rows_affected}")?,
            OutputFormat::Table => write_table(output, columns, rows)?,
            OutputFormat::Csv if !columns.is_empty() => {
                write_csv_header(output, columns)?;
                write_csv_rows(output, rows)?;
            }
            OutputFormat::Csv | OutputFormat::Json => {}
        }
    }
    if let OutputFormat::Json = format {
        writeln!(output, "{}", serde_json::to_string(response)?)?;
    }
    output.flush()
}

pub fn has_printed_result(sql: &str) -> bool {
    use TransactionControl::{Begin, Commit, RollBack};
    !matches!(parse_transaction_control(sql), Some(Begin { .. } | Commit | RollBack))
}

/// `response` has one result for each of `statements`.
pub fn print_response<'a>(
    mut statements: impl Iterator<Item = &'a String>,
    mut response: SqlResponse,
    format: OutputFormat,
) -> anyhow::Result<()> {
    response.results.retain(|_| statements.next().is_some_and(|sql| has_printed_result(sql)));
    match write_response(&mut io::BufWriter::new(io::stdout()), &response, format) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_row(row: Vec<SqlValue>, format: OutputFormat) -> String {
        let columns = (0..row.len()).map(|index| format!("c{index}")).collect();
        let response = SqlResponse {
            results: vec![StatementResult { columns, rows: vec![row], rows_affected: 0 }],
            sequence: 1,
        };
        let mut output = Vec::new();
        write_response(&mut output, &response, format).unwrap();
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn csv_distinguishes_null_from_empty_text() {
        let row = vec![SqlValue::Null, "".into(), "a,\"b".into(), vec![1, 255].into()];
        assert_eq!(format_row(row, OutputFormat::Csv), "c0,c1,c2,c3\n,\"\",\"a,\"\"b\",x'01ff'\n");
    }

    #[test]
    fn tables_escape_terminal_commands() {
        assert!(format_row(vec!["\x1b[2J".into()], OutputFormat::Table).contains("\\u{1b}[2J"));
    }
}
