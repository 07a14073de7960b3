//! Faults that make disks, clocks and the object store slow or unreliable.

use anyhow::Result;
use rand::prelude::*;
use serde_json::{Value, json};

use super::Injection;
use crate::injector::OBJECT_STORE;

const MAX_CLOCK_OFFSET_MS: i64 = 3_600_000;

impl Injection<'_> {
    async fn apply_temporarily(&mut self, names: &[&str], faults: Value) -> Result<()> {
        for name in names {
            self.injector.set_faults(name, faults.clone()).await?;
        }
        self.sleep_for_random_time(3000..7000).await;
        Ok(())
    }

    pub(super) async fn delay_relays(&mut self) -> Result<()> {
        let [delay_ms, fsync_delay_ms] = [(); 2].map(|()| self.random.random_range(20..400));
        let faults = json!({ "delay_ms": delay_ms, "fsync_delay_ms": fsync_delay_ms });
        self.apply_temporarily(&[self.relays[0], self.relays[1]], faults).await
    }

    pub(super) async fn delay_owner(&mut self) -> Result<()> {
        let delay_ms = self.random.random_range(150..300);
        self.apply_temporarily(&[self.owner], json!({ "delay_ms": delay_ms })).await
    }

    /// Each pause is shorter than the failure timeout.
    pub(super) async fn pause_owner_repeatedly(&mut self) -> Result<()> {
        for _ in 0..self.random.random_range(10..20) {
            self.pause_owner(250..400).await?;
            self.sleep_for_random_time(30..50).await;
        }
        Ok(())
    }

    pub(super) async fn delay_three_disks(&mut self) -> Result<()> {
        let faults = json!({ "fsync_delay_ms": self.random.random_range(100..300) });
        self.apply_temporarily(&{ self.relays }[..3], faults).await
    }

    pub(super) async fn stall_disks(&mut self) -> Result<()> {
        self.apply_temporarily(&[self.owner, self.relays[0]], json!({ "fsync_delay_ms": 6000 })).await
    }

    pub(super) async fn skew_clocks(&mut self) -> Result<()> {
        for node_id in self.injector.list_nodes_except(&[]) {
            let offset_ms = self.random.random_range(-MAX_CLOCK_OFFSET_MS..MAX_CLOCK_OFFSET_MS)
                >> self.random.random_range(0..16);
            self.injector.set_faults(node_id, json!({ "wall_clock_offset_ms": offset_ms })).await?;
        }
        self.sleep_for_random_time(2000..5000).await;
        Ok(())
    }

    pub(super) async fn degrade_object_store(&mut self) -> Result<()> {
        let faults = json!({
            "latency_ms": 40,
            "latency_p99_ms": self.random.random_range(200..2000),
            "error_fraction": self.random.random_range(0.0..0.3),
            "lost_response_fraction": self.random.random_range(0.0..0.3),
        });
        self.apply_temporarily(&[OBJECT_STORE], faults).await
    }

    /// The round lasts until an overlapping failover or move has had three round trips.
    pub(super) async fn delay_object_store(&mut self) -> Result<()> {
        let latency_ms = self.random.random_range(1000..3000);
        self.apply_temporarily(&[OBJECT_STORE], json!({ "latency_ms": latency_ms })).await?;
        self.sleep_for_random_time(2 * latency_ms..3 * latency_ms).await;
        Ok(())
    }

    pub(super) async fn fail_object_store(&mut self) -> Result<()> {
        let field = if self.random.random() { "error_fraction" } else { "lost_response_fraction" };
        self.apply_temporarily(&[OBJECT_STORE], json!({ field: 1.0 })).await?;
        self.sleep_for_random_time(3000..8000).await;
        Ok(())
    }
}
