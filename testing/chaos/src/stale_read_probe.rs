//! Asks a superseded owner for a ledger that its successor has changed.
//!
//! The workload rarely does this in a way that tests the lease: a busy ledger has an unconfirmed commit at its old
//! owner, and the output gate then holds back every read.

use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_history_checker::Operation;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::health::RECOVERY_TIMEOUT;
use crate::injector::Injector;
use crate::ledger_client::{Attempt, Request};
use crate::workload::Workload;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_PROBES: usize = 256;

pub(crate) struct StaleReadProbe<'a> {
    workload: &'a Workload,
    ledger_name: &'a str,
    owner_index: usize,
    epoch: u64,
}

impl<'a> StaleReadProbe<'a> {
    /// Selects the least busy ledger of `owner`, if it has one, and brings it into its cache.
    pub async fn prepare(injector: &'a Injector, owner: &str) -> anyhow::Result<Option<Self>> {
        let workload = &*injector.workload;
        for ledger_name in workload.ledger_names.iter().rev() {
            let location = injector.fetch_location(ledger_name).await?;
            if location.owner == owner {
                workload.append_until_acknowledged(ledger_name, 0, Instant::now() + RECOVERY_TIMEOUT).await?;
                let owner_index = injector.find_node_index(owner);
                return Ok(Some(Self { workload, ledger_name, owner_index, epoch: location.epoch }));
            }
        }
        Ok(None)
    }

    pub async fn send_probes(&self, stop: &CancellationToken) {
        let ticks = stream::repeat(PROBE_INTERVAL).then(sleep).take_until(stop.cancelled());
        ticks.for_each_concurrent(MAX_CONCURRENT_PROBES, |()| self.send_probe()).await;
    }

    /// Writes only through a host that knows the successor, so that no write reaches the old owner.
    async fn send_probe(&self) {
        let client = &self.workload.client;
        let host_index = rand::random_range(0..client.hosts.len());
        let owner = client.find_owner(&client.hosts[host_index], self.ledger_name).await;
        if owner.is_some_and(|(_, owner)| owner.epoch > self.epoch) {
            let append = Operation::Append(self.workload.allocate_entry_id());
            for (operation, host_index) in [(append, host_index), (Operation::Read, self.owner_index)] {
                let attempt = Attempt { host_index, ..Attempt::default() };
                client.send_attempt(&Request::new(self.ledger_name, operation), attempt).await;
            }
        }
    }
}
