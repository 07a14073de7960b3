//! Keeps a burst of large commits in their turns, where they can still be refused, until the log knows its throughput.

use std::time::Duration;

use pindb_executor::release_processor;
use pindb_protocol::{AppendRefusal, CommitLog, LogRecord};
use tokio::sync::Semaphore;

/// The log needs four round trips, and at least 400 ms.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Blocks the calling turn as a page fault does, while other entities go on. It needs one of the same `permits`.
#[expect(
    clippy::disallowed_methods,
    reason = "a turn has a thread of its own, and no simulated log makes it wait"
)]
pub(super) fn wait_for_throughput(
    log: &dyn CommitLog,
    record: &LogRecord,
    permits: &Semaphore,
) -> Result<(), AppendRefusal> {
    let (mut waited_duration, mut permit) = (Duration::ZERO, None);
    while log.must_wait_for_throughput(record) {
        permit = permit.or_else(|| permits.try_acquire().ok());
        if permit.is_none() || waited_duration >= MAX_WAIT_DURATION {
            return Err(AppendRefusal::Backlog { retry_after: MAX_WAIT_DURATION });
        }
        release_processor();
        std::thread::sleep(POLL_INTERVAL);
        waited_duration += POLL_INTERVAL;
    }
    Ok(())
}
