//! JavaScript applications on the real runtime and storage, with an in-memory log.

mod call_order;
mod limits;
mod modules;
mod nesting;
mod read_only;
mod support;
mod transactions;
mod uncaught_exceptions;
mod values;
