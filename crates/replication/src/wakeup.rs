//! A timer that any thread can move to an earlier time.

use std::time::Duration;

use parking_lot::Mutex;
use pindb_executor::{Environment, Timer};
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Wakeup {
    /// The earliest monotonic time that was requested since `wait_until_due` last returned.
    deadline: Mutex<Option<Duration>>,
    changed: Notify,
}

impl Wakeup {
    pub fn schedule_at(&self, time: Option<Duration>) {
        let Some(time) = time else { return };
        let mut deadline = self.deadline.lock();
        if deadline.is_none_or(|deadline| time < deadline) {
            *deadline = Some(time);
            drop(deadline);
            self.changed.notify_one();
        }
    }

    pub fn schedule_now(&self) {
        self.schedule_at(Some(Duration::ZERO));
    }

    pub async fn wait_until_due(&self, environment: &dyn Environment, timer: &mut Timer) {
        tokio::task::consume_budget().await;
        loop {
            let now = environment.get_monotonic_time();
            let remaining = {
                let mut deadline = self.deadline.lock();
                if deadline.take_if(|deadline| *deadline <= now).is_some() {
                    return;
                }
                deadline.map(|deadline| deadline - now)
            };
            match remaining {
                None => self.changed.notified().await,
                Some(remaining) => tokio::select! {
                    biased;
                    () = self.changed.notified() => {}
                    () = timer.sleep(remaining) => {}
                },
            }
        }
    }
}
