//! `pindb changes`.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use pindb_client::{ChangeQuery, ChangeStart};
use tempfile::NamedTempFile;

use crate::connection::{ConnectionOptions, read_text_file};

const OUTPUT_BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Resume from the cursor in this file if it exists, and store the cursor there after each printed page
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Where to start without a cursor
    #[arg(long, default_value = "earliest")]
    start: Start,
    /// Only one part of the entities, such as 0/4 for the first of four consumers
    #[arg(long, value_name = "INDEX/COUNT")]
    shard: Option<String>,
    /// Only the changes of this class
    #[arg(long)]
    class: Option<String>,
    /// Only the changes of entities whose name starts with this text
    #[arg(long)]
    prefix: Option<String>,
    /// Keep printing new changes
    #[arg(short, long)]
    follow: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Start {
    Earliest,
    Latest,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { cursor_file, start, shard, class, prefix, follow, connection } = arguments;
    let cursor = match &cursor_file {
        Some(path) if path.try_exists()? => Some(read_text_file(path)?),
        _ => None,
    };
    let start = match start {
        Start::Earliest => ChangeStart::Earliest,
        Start::Latest => ChangeStart::Latest,
    };
    let query = ChangeQuery { cursor, start, shard, class, prefix, limit: None };
    let mut follower = connection.connect()?.follow_changes(query);
    let mut output = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, std::io::stdout());
    loop {
        let page = follower.read_page().await?;
        for change in &page.changes {
            serde_json::to_writer(&mut output, change)?;
            output.write_all(b"\n")?;
        }
        output.flush()?;
        if let Some(path) = &cursor_file {
            store_cursor(path, &page.cursor).with_context(|| format!("cannot write {}", path.display()))?;
        }
        if !page.has_more && !follow {
            return Ok(());
        }
    }
}

fn store_cursor(path: &Path, cursor: &str) -> anyhow::Result<()> {
    let path = std::path::absolute(path)?;
    let mut file = NamedTempFile::new_in(path.parent().context("the file has no parent directory")?)?;
    writeln!(file, "{cursor}")?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}
