//! The Rust client for pindb.
