//! SQLite VFS, page cache and page delta capture.
