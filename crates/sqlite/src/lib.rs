//! SQLite with pindb's patches. Linking this crate replaces the library beneath `rusqlite`; see `build.rs`.

use std::ffi::c_int;

// This puts the patched library before the original one on the linker's command line.
use libsqlite3_sys as _;

/// A device characteristic of a database file: its VFS invalidates the page caches of other connections by itself,
/// and its rollback journal does not outlast the process.
pub const SQLITE_IOCAP_PRIVATE: c_int = 0x4000_0000;
