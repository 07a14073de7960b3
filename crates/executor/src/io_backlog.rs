//! Tells the scheduler that an event loop has more input than it reads in one round.

use std::cell::Cell;

thread_local! {
    static HAS_IO_BACKLOG: Cell<bool> = const { Cell::new(false) };
}

/// Makes the calling event loop leave its next slices to the workers, since only it can read its sockets.
pub fn report_io_backlog() {
    HAS_IO_BACKLOG.set(true);
}

pub(crate) fn take_io_backlog() -> bool {
    HAS_IO_BACKLOG.take()
}
