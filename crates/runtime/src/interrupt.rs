//! The signal that stops a turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Tells long-running entity code to stop. A handle is valid for the turn that returned it.
#[derive(Clone, Debug, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Whether the turn must end with an error. Code that may run for long calls this every 100 µs or so, on
    /// the turn's thread. The call may block while other entities run, so the caller must hold no lock that
    /// they need.
    pub fn should_stop(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn request_stop(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
