//! SQL from clients.

mod batch;
mod batch_body;
mod checkpoint;
mod encoded_rows;
mod json;
mod lost_pragmas;
mod migration_script;
mod statement;
mod stream;
mod stream_runner;
mod stream_types;
mod transaction_control;

pub(crate) use batch::run_batch;
pub(crate) use checkpoint::StreamRegistry;
pub use encoded_rows::EncodedRows;
pub use lost_pragmas::PragmaScope;
pub(crate) use migration_script::run_migration_script;
pub use statement::{SqlStatement, SqlValue};
pub(crate) use stream::OpenTransaction;
pub use stream_types::*;
pub use transaction_control::{DeclaredTransaction, TransactionControl, parse_transaction_control};
