//! SQL from clients.

mod batch;
mod json;
mod statement;

pub(crate) use batch::run_batch;
pub use statement::{SqlStatement, SqlValue};
