//! The checks at the end of a run with the entity runtime.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::World;
use crate::checkers::Violation;
use crate::world::{AVAILABILITY_TIMEOUT, POLL_INTERVAL};

/// Longer than any pause between two attempts of a client, and than any sleep of a script.
const REQUIRED_IDLE_DURATION: Duration = Duration::from_secs(3);

impl World {
    /// Ends the traffic, checks that all work ends and returns what it has held, and compares the outcomes of all
    /// calls with the ledgers.
    pub(crate) async fn verify_calls(&self) {
        *self.traffic.lock() = None;
        self.heal_until(async {
            self.simulator.report_result(self.wait_until_idle().await);
            self.simulator.report_result(self.wait_until_alarms_have_run().await);
        })
        .await;
        let histories = self.simulator.histories.lock();
        let versions = histories.values().flat_map(|history| history.get_chain());
        self.simulator.report_result(self.simulator.calls.lock().check_ledgers(versions));
    }

    async fn wait_until_idle(&self) -> Result<(), Violation> {
        let (deadline, mut busy_time) = (Instant::now() + AVAILABILITY_TIMEOUT, Instant::now());
        while busy_time.elapsed() < REQUIRED_IDLE_DURATION {
            sleep(POLL_INTERVAL).await;
            for process in self.simulator.list_processes() {
                let resources =
                    Vec::from_iter(process.runtime_host.iter().flat_map(|host| host.list_held_resources()));
                if !resources.is_empty() {
                    busy_time = Instant::now();
                }
                if busy_time > deadline {
                    return Err(format!(
                        "leak: node-{} holds {resources:?} without traffic",
                        process.node_index
                    ));
                }
            }
        }
        Ok(())
    }

    /// Each confirmed write reveals all earlier entries of its ledger.
    async fn wait_until_alarms_have_run(&self) -> Result<(), Violation> {
        let deadline = Instant::now() + AVAILABILITY_TIMEOUT;
        loop {
            self.wait_until_available().await;
            let mut pending_keys = Vec::new();
            for (key, history) in &*self.simulator.histories.lock() {
                pending_keys.extend(
                    self.simulator.calls.lock().check_alarms(history.get_chain())?.map(|_| key.clone()),
                );
            }
            match pending_keys.first() {
                None => return Ok(()),
                Some(key) if Instant::now() > deadline => {
                    return Err(format!("alarm: that of {key} does not run"));
                }
                Some(_) => sleep(10 * POLL_INTERVAL).await,
            }
        }
    }
}
