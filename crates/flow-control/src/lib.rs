//! Decides which work runs next, and which is refused. Nothing here reads a clock or does I/O.
//!
//! Work waits in a [`FairQueue`], so only those who ask for more than their share see queue delay. An
//! [`AdmissionQueue`] measures that delay, and refuses requests while it lasts. [`Credits`] limit the calls to an owner
//! that does not even refuse in time. A [`MemoryBudget`] bounds everything that waits. journal/admission-queue.md has
//! the alternatives.

mod admission_queue;
mod credits;
mod fair_queue;
mod memory_budget;

pub use admission_queue::{AdmissionQueue, MAX_HARMLESS_COUNT, QueuedRequest, Ticket};
pub use credits::Credits;
pub use fair_queue::{FairQueue, Flow};
pub use memory_budget::{MemoryBudget, MemoryCharge};
