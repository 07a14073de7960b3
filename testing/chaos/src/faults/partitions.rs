//! Faults that keep running nodes from communicating.

use std::ops::Range;

use anyhow::{Result, ensure};
use pindb_history_checker::{Condition, Event};
use rand::prelude::*;
use serde_json::json;

use super::Injection;
use crate::health::sum_metric;

const PARTITION_DURATION_MS: Range<u64> = 1000..6000;
/// The default of `log.max_unarchived_mib`, which bounds the commits that wait for a quorum.
const MAX_MEMORY_GROWTH_BYTES: f64 = (256 << 20) as f64;

impl Injection<'_> {
    pub(super) async fn pause_owner(&mut self, milliseconds: Range<u64>) -> Result<()> {
        self.injector.pause_processes(&[self.owner], self.random.random_range(milliseconds)).await;
        Ok(())
    }

    pub(super) async fn isolate_owner(&mut self) -> Result<()> {
        self.injector.set_faults(self.owner, json!({ "isolated": true })).await?;
        self.sleep_for_random_time(PARTITION_DURATION_MS).await;
        Ok(())
    }

    /// Drops either what the owner sends to other nodes or what it receives from them.
    pub(super) async fn block_owner_messages(&mut self) -> Result<()> {
        let others = self.injector.list_nodes_except(&[self.owner]);
        if self.random.random() {
            self.injector.set_faults(self.owner, json!({ "blocked_recipients": others })).await?;
        } else {
            for node_id in others {
                self.injector.set_faults(node_id, json!({ "blocked_recipients": [self.owner] })).await?;
            }
        }
        self.sleep_for_random_time(PARTITION_DURATION_MS).await;
        Ok(())
    }

    async fn separate_groups<'a>(&self, groups: impl Iterator<Item = &'a [&'a str]>) -> Result<()> {
        for group in groups {
            let faults = json!({ "blocked_nodes": self.injector.list_nodes_except(group) });
            for node_id in group {
                self.injector.set_faults(node_id, faults.clone()).await?;
            }
        }
        Ok(())
    }

    /// Both sides reach the object store, and both may be large enough for a quorum of their own.
    pub(super) async fn split_network(&mut self) -> Result<()> {
        let mut node_ids = self.injector.list_nodes_except(&[]);
        node_ids.shuffle(&mut self.random);
        node_ids.truncate(self.random.random_range(2..=node_ids.len() / 2));
        self.separate_groups([node_ids.as_slice()].into_iter()).await?;
        self.sleep_for_random_time(PARTITION_DURATION_MS).await;
        Ok(())
    }

    pub(super) async fn block_random_links(&mut self) -> Result<()> {
        for node_id in self.injector.list_nodes_except(&[]) {
            let mut recipients = self.injector.list_nodes_except(&[node_id]);
            recipients.retain(|_| self.random.random_bool(0.2));
            self.injector.set_faults(node_id, json!({ "blocked_recipients": recipients })).await?;
        }
        self.sleep_for_random_time(PARTITION_DURATION_MS).await;
        Ok(())
    }

    pub(super) async fn block_owner_link(&mut self) -> Result<()> {
        let others = self.injector.list_nodes_except(&[self.owner]);
        let blocked_node = others.choose(&mut self.random);
        self.injector.set_faults(self.owner, json!({ "blocked_nodes": [blocked_node] })).await?;
        self.sleep_for_random_time(PARTITION_DURATION_MS).await;
        Ok(())
    }

    /// Leaves the owner two of its relays and no replacement for the other three. No group has a quorum.
    pub(super) async fn remove_quorum(&mut self) -> Result<()> {
        let injector = self.injector;
        let owner_host = std::slice::from_ref(injector.get_host(self.owner));
        let measure_memory = async || sum_metric(owner_host, "process_resident_memory_bytes").await;
        let initial_bytes = measure_memory().await?;
        let others = injector.list_nodes_except(&[self.owner, self.relays[0], self.relays[1]]);
        self.separate_groups(others.chunks(3)).await?;
        let recorder = injector.get_recorder();
        let ((), interval) = recorder.measure_interval(self.sleep_for_random_time(3000..12_000)).await;
        recorder.record_event(Event::Condition { condition: Condition::NoAcknowledgedWrite, interval });
        let growth_bytes = measure_memory().await? - initial_bytes;
        ensure!(growth_bytes < MAX_MEMORY_GROWTH_BYTES, "the owner's memory grew by {growth_bytes} bytes");
        Ok(())
    }
}
