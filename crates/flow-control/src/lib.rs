//! Decides which work runs next, and which is refused. Nothing here reads a clock or does I/O.
//!
//! Work waits in a [`FairQueue`], so only those who ask for more than their share see queue delay. An
//! [`OverloadDetector`] tells a lasting overload, in which late requests are refused, from a burst, in which they are
//! served. Each request in flight holds a credit: an HTTP/2 stream, an HTTP/1.1 connection, or one of a forwarding node's
//! [`Credits`]. The [`RefusalPacer`] returns the credits of refused requests slowly, which bounds the cost of refusing.
//! A [`MemoryBudget`] bounds everything that waits. journal/flow-control.md has the alternatives.

mod credits;
mod fair_queue;
mod memory_budget;
mod overload_detector;
mod refusal_pacer;

pub use credits::{Credits, MIN_CREDIT_COUNT};
pub use fair_queue::{FairQueue, Flow};
pub use memory_budget::{MemoryBudget, MemoryCharge};
pub use overload_detector::{Backlog, OverloadDetector};
pub use refusal_pacer::RefusalPacer;
