//! Formats tables and times for the terminal.

use comfy_table::Table;
use serde_json::Value;

/// Prints aligned columns. Control characters in cells are escaped, since cells hold users' text.
pub fn print_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let mut table = Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| escape_control_characters(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    println!("{}", table.trim_fmt());
}

pub fn escape_control_characters(text: &str) -> String {
    let escape_character = |character: char| {
        if character.is_control() { character.escape_debug().to_string() } else { character.into() }
    };
    text.chars().map(escape_character).collect()
}

/// A string without quotes, a list with commas, and `-` for null.
pub fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::String(text) => text.clone(),
        Value::Array(values) => values.iter().map(format_value).collect::<Vec<_>>().join(", "),
        value => value.to_string(),
    }
}

/// Formats a Unix time by RFC 3339, in UTC.
pub fn format_time(time_ms: u64) -> String {
    jiff::Timestamp::from_millisecond(time_ms as i64)
        .map_or_else(|_| time_ms.to_string(), |time| format!("{time:.3}"))
}

/// Names the nodes that have not confirmed a change to deployments, secrets or tokens.
pub fn report_pending_nodes(response: &Value) {
    for (node_id, reason) in response["pending_nodes"].as_object().into_iter().flatten() {
        eprintln!(
            "warning: node {node_id} has not applied the change yet, and will keep trying: {}",
            format_value(reason)
        );
    }
}
