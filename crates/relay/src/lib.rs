//! The relay's disk log.
