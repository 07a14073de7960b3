//! The partition manifest and its changes.
