//! Copies one commit of a SQLite file that another program may be writing, for `pindb entity import`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags};
use tempfile::NamedTempFile;

const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// The copy includes the commits in a `-wal` file, and excludes the pages that a `-journal` file rolls back.
pub(super) fn copy_database(path: &Path) -> anyhow::Result<NamedTempFile> {
    ensure!(
        path.metadata()?.is_file(),
        "a SQLite database must be a regular file, so that it can be locked and its -wal file read; only a SQL dump \
         can come from a pipe"
    );
    let (path, copy) = (path.canonicalize()?, NamedTempFile::new()?);
    let source = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    source.busy_timeout(LOCK_TIMEOUT)?;
    // The first read takes a lock, which the transaction holds until the copy is complete.
    match source.execute_batch("BEGIN; PRAGMA schema_version") {
        Ok(()) => copy_locked_database(&source, &path, copy.path())?,
        Err(error)
            if matches!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen | ErrorCode::ReadOnly)) =>
        {
            copy_unused_database(&path, copy.path()).context(error)?;
        }
        Err(error) => return Err(error.into()),
    }
    clear_wal_mode(copy.as_file())?;
    Ok(copy)
}

/// The copy has no `-wal` file. Its header says so in a form that the nodes of every version accept.
fn clear_wal_mode(file: &File) -> std::io::Result<()> {
    const FORMAT_VERSIONS_OFFSET: u64 = 18;
    let mut versions = [0; 2];
    file.read_at(&mut versions, FORMAT_VERSIONS_OFFSET)?;
    if versions == [2, 2] { file.write_all_at(&[1, 1], FORMAT_VERSIONS_OFFSET) } else { Ok(()) }
}

fn copy_locked_database(source: &Connection, source_path: &Path, copy_path: &Path) -> anyhow::Result<()> {
    // SQLite would pad a truncated last page with zeros.
    let page_bytes: u32 = source.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let size_bytes = source_path.metadata()?.len();
    ensure!(
        size_bytes.is_multiple_of(page_bytes.into()),
        "its size of {size_bytes} bytes is not a multiple of its page size {page_bytes}"
    );
    let mut destination = Connection::open(copy_path)?;
    destination.execute_batch("PRAGMA synchronous = OFF")?;
    let result = Backup::new(source, &mut destination)?.step(-1);
    let result = result.with_context(|| format!("cannot copy it to {}", copy_path.display()))?;
    ensure!(result == StepResult::Done, "another program has locked it");
    Ok(())
}

/// SQLite cannot lock a file in WAL mode in a read-only directory. Every program that has such a file open keeps a
/// `-wal` file beside it, and changes its modification time with each checkpoint.
fn copy_unused_database(source_path: &Path, copy_path: &Path) -> anyhow::Result<()> {
    let modification_time = source_path.metadata()?.modified()?;
    std::io::copy(&mut File::open(source_path)?, &mut File::create(copy_path)?)?;
    for suffix in ["-wal", "-journal"] {
        let path = format!("{}{suffix}", source_path.display());
        ensure!(!std::fs::metadata(&path).is_ok_and(|file| file.len() > 0), "SQLite cannot apply {path}");
    }
    ensure!(source_path.metadata()?.modified()? == modification_time, "it changed while it was read");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn the_copy_is_one_commit_of_a_file_in_use() {
        for journal_mode in ["DELETE", "MEMORY", "WAL"] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("bank.sqlite");
            let writer = Connection::open(&path).unwrap();
            // With a cache of one page, the open transaction writes a part of its changes to the file.
            let script = format!(
                "PRAGMA journal_mode = {journal_mode}; PRAGMA cache_size = 1; CREATE TABLE accounts (balance, padding);
                 WITH series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 200)
                 INSERT INTO accounts SELECT 2, zeroblob(3000) FROM series;
                 BEGIN; UPDATE accounts SET balance = 3 WHERE rowid <= 100"
            );
            writer.execute_batch(&script).unwrap();
            let copy = std::thread::scope(|scope| {
                scope.spawn(move || {
                    std::thread::sleep(Duration::from_millis(200));
                    writer
                        .execute_batch("UPDATE accounts SET balance = 1 WHERE rowid > 100; COMMIT")
                        .unwrap();
                });
                copy_database(&path).unwrap()
            });
            Connection::open(&path).unwrap().execute_batch("DELETE FROM accounts").unwrap();
            assert_eq!(std::fs::read(copy.path()).unwrap()[18..20], [1, 1], "{journal_mode}");
            let select = "SELECT sum(balance) FROM accounts";
            let total = Connection::open(copy.path()).unwrap().query_row(select, [], |row| row.get(0));
            assert_eq!(total, Ok(400), "{journal_mode}");
        }
    }

    #[test]
    fn a_pipe_is_refused_with_the_reason() {
        let (reader, _writer) = std::io::pipe().unwrap();
        let error = copy_database(Path::new(&format!("/dev/fd/{}", reader.as_raw_fd()))).unwrap_err();
        assert!(error.to_string().contains("must be a regular file"), "{error}");
    }

    #[test]
    fn a_truncated_file_is_refused() {
        let file = NamedTempFile::new().unwrap();
        Connection::open(file.path()).unwrap().execute_batch("CREATE TABLE t AS SELECT 'text'").unwrap();
        for (size_bytes, expected_message) in [(8191, "not a multiple"), (4096, "malformed")] {
            file.as_file().set_len(size_bytes).unwrap();
            let message = format!("{:#}", copy_database(file.path()).unwrap_err());
            assert!(message.contains(expected_message), "{message}");
        }
    }
}
