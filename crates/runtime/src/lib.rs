//! The Entity trait, the scheduler and the output gate.

mod application;
mod entity;
mod error;
mod interrupt;
mod request;

pub use application::{Application, ClassDefinition};
pub use entity::*;
pub use error::{CallError, EntityError, ErrorCode, Outcome};
pub use interrupt::Interrupt;
pub use request::{Operation, Request, Response};
pub use rusqlite;
