//! Compiles a patched copy of the `sqlite3.c` in `libsqlite3-sys`.

use std::env;
use std::path::PathBuf;

use pindb_source_patch::{Result, create_patched_build};

/// The options of `libsqlite3-sys`, and then one that removes a check from each access to a b-tree.
const OPTIONS: &[&str] = &[
    "HAVE_ISNAN",
    "HAVE_LOCALTIME_R",
    "HAVE_USLEEP",
    "SQLITE_CORE",
    "SQLITE_DEFAULT_FOREIGN_KEYS",
    "SQLITE_ENABLE_API_ARMOR",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_DBSTAT_VTAB",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS3_PARENTHESIS",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_JSON1",
    "SQLITE_ENABLE_LOAD_EXTENSION",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_ENABLE_STAT4",
    "SQLITE_SOUNDEX",
    "SQLITE_THREADSAFE",
    "SQLITE_USE_URI",
    "SQLITE_OMIT_SHARED_CACHE",
    // These statistics take a process-wide mutex for each page that a connection allocates or frees.
    "SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS",
    // See `patches/10-update-delete-limit.patch`.
    "SQLITE_ENABLE_UPDATE_DELETE_LIMIT",
];

fn main() -> Result<()> {
    let mut build = create_patched_build(&PathBuf::from(env::var("DEP_SQLITE3_INCLUDE")?), "sqlite3.c")?;
    for option in OPTIONS {
        build.define(option, "1");
    }
    Ok(build.flag_if_supported("-fno-semantic-interposition").try_compile("sqlite_patched")?)
}
