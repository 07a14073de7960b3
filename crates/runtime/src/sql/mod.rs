//! SQL from clients.

mod batch;
mod json;
mod statement;
mod stream;
mod stream_types;
mod transaction_control;

pub(crate) use batch::run_batch;
pub use statement::{SqlStatement, SqlValue};
pub(crate) use stream::OpenTransaction;
pub use stream_types::*;
pub use transaction_control::{TransactionControl, parse_transaction_control};
