//! SQL from clients.

mod batch;
mod batch_body;
mod checkpoint;
mod encoded_rows;
mod foreign_key_pragma;
mod handler_wait;
mod json;
mod json_rows;
mod migration_script;
mod statement;
mod stream;
mod stream_runner;
mod stream_types;
mod transaction_control;
mod write_prediction;

pub(crate) use batch::run_batch;
pub(crate) use checkpoint::StreamRegistry;
pub use encoded_rows::EncodedRows;
pub use foreign_key_pragma::check_foreign_keys_restored;
pub(crate) use handler_wait::{GracePeriod, HandlerWait, PostponedWrites};
pub(crate) use json_rows::visit_json_rows;
pub(crate) use migration_script::run_migration_script;
pub use statement::{SqlStatement, SqlValue};
pub(crate) use stream::OpenTransaction;
pub use stream::starts_with_rollback;
pub use stream_types::*;
pub use transaction_control::{DeclaredTransaction, TransactionControl, parse_transaction_control};
pub(crate) use write_prediction::may_write;
