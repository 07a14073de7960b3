//! Runs the log writer, relay and recovery state machines on a network, a disk and an archive.
