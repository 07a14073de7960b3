//! Checks that the generated pages under docs/ match the code. `scripts/generate-docs` rewrites them.

use std::path::{Path, PathBuf};

mod command_line;
mod configuration;
mod metrics;

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)
}

fn check_page(relative_path: &str, content: &str) {
    let path = get_repository_path(relative_path);
    let expected = format!("<!-- Generated from the code by scripts/generate-docs. -->\n\n{content}");
    if std::env::var_os("PINDB_WRITE_DOCS").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == expected,
        "{relative_path} is outdated: run scripts/generate-docs"
    );
}

/// Returns the text of each Rust source file of the workspace's crates.
fn read_crate_sources() -> Vec<String> {
    let directory = glob::Pattern::escape(get_repository_path("crates").to_str().unwrap());
    let paths = glob::glob(&format!("{directory}/*/src/**/*.rs")).unwrap();
    paths.map(|path| std::fs::read_to_string(path.unwrap()).unwrap()).collect()
}

/// Returns a blank line and a Markdown table, or nothing if `rows` is empty.
fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let format_row = |row: [String; N]| {
        format!("| {} |\n", row.map(|cell| cell.replace('|', "\\|").replace('\n', " ")).join(" | "))
    };
    let body: String = rows.into_iter().map(format_row).collect();
    if body.is_empty() {
        body
    } else {
        format!("\n| {} |\n|{}\n{body}", header.join(" | "), "---|".repeat(N))
    }
}
