//! The options with which a subcommand finds a cluster.
