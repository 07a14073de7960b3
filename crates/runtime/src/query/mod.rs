//! Queries across the entities of a class (docs/queries.md, journal/queries-across-entities.md).
//!
//! The node that gets a query runs a [`Scan`]. It divides the key space into ranges, asks each range's owner for the
//! names in it, and then for the rows of those names. Owners keep no state between two requests, and a range advances
//! only with the one reply that the scan accepts. So any request can be repeated at any owner, and no entity counts twice.

mod cursor;
mod listing;
mod messages;
mod migration_trial;
mod range_reader;
mod reading;
mod reduction;
mod scan;
mod task;
mod workspace;

pub use cursor::ScanCursor;
pub use messages::{ScanReply, ScanRequest};
pub use migration_trial::MigrationTrial;
pub use range_reader::{ScanPlan, ScanRouter};
pub use reduction::Reduction;
pub use scan::{Scan, ScanPage};
pub use task::ScanTask;
pub use workspace::ScanWorkspace;
