//! Keeps the outbox of a quarantined entity equal to that of its export, which a repair imports again.
//!
//! The dispatcher queues no timer and delivers nothing. It only collects the receipts of earlier deliveries, also those of
//! an earlier owner, since the deletion of a receiver waits for them. The export waits for that collection.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::slot::Slot;
use crate::{CallError, ErrorCode, QuarantineLevel};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Slot {
    pub(super) fn suspends_deliveries(&self) -> bool {
        self.get_host().quarantine.load().levels.get(&self.key) >= Some(&QuarantineLevel::Sql)
    }

    /// Returns at once unless the entity's quarantine suspends its deliveries.
    pub async fn wait_for_suspended_dispatcher(self: &Arc<Self>, deadline: Instant) -> Result<(), CallError> {
        if self.suspends_deliveries() {
            self.open_outbox(None);
        }
        while self.suspends_deliveries()
            && let Some(dispatcher) = self.partition.messages.dispatchers.find_dispatcher(&self.key)
            && !dispatcher.state.lock().is_suspended()
        {
            if self.partition.is_closed() {
                return Err(CallError::not_owner());
            }
            if Instant::now() + 2 * POLL_INTERVAL >= deadline {
                let cause = dispatcher.state.lock().last_error.clone();
                let cause = cause.as_deref().unwrap_or("a message is running");
                let message = format!(
                    "the quarantined entity {} still waits for the receipts of its messages ({cause}); repeat the export",
                    self.key
                );
                return Err(CallError::not_applied(ErrorCode::Unavailable, message));
            }
            dispatcher.retry_requested.notify_waiters();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
