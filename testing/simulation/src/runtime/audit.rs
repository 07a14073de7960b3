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
            self.simulator.report_result(self.check_ledgers().await);
        })
        .await;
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

    /// Waits until every alarm has run and every durable call has ended.
    async fn check_ledgers(&self) -> Result<(), Violation> {
        let deadline = Instant::now() + AVAILABILITY_TIMEOUT;
        loop {
            // Each confirmed write reveals all earlier entries of its ledger.
            self.wait_until_available().await;
            match self.find_unfinished_work()? {
                None => return Ok(()),
                Some(work) if Instant::now() > deadline => {
                    return Err(format!("liveness: {work} does not run"));
                }
                Some(_) => sleep(10 * POLL_INTERVAL).await,
            }
        }
    }

    fn find_unfinished_work(&self) -> Result<Option<String>, Violation> {
        let (histories, calls) = (self.simulator.histories.lock(), self.simulator.calls.lock());
        let call_id = calls.check_ledgers(histories.values().flat_map(|history| history.get_chain()))?;
        let mut work = call_id.map(|call_id| format!("the durable call {call_id}"));
        for (key, history) in &*histories {
            if calls.check_alarms(history.get_chain())?.is_some() {
                work = Some(format!("the alarm of {key}"));
            }
        }
        Ok(work)
    }
}
