//! Faults of one of three buckets.

use anyhow::Result;
use pindb_local_cluster::OBJECT_STORE_NAMES;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;

use super::Injection;

impl Injection<'_> {
    /// The bucket's fault lasts until the successor has acknowledged a write.
    pub(super) async fn kill_owner_without_bucket(&mut self) -> Result<()> {
        let index = self.random.random_range(0..OBJECT_STORE_NAMES.len());
        let (injector, names) = (self.injector, &OBJECT_STORE_NAMES[index..=index]);
        match self.random.random_range(0..5) {
            0 => injector.kill_processes(names).await?,
            1 => injector.send_signal(names, Signal::STOP),
            2 => injector.set_bucket_faults(index, json!({ "error_fraction": 1.0 })).await?,
            3 => injector.set_bucket_faults(index, json!({ "lost_response_fraction": 1.0 })).await?,
            _ => injector.set_bucket_faults(index, json!({ "latency_ms": 3000 })).await?,
        }
        self.sleep_for_random_time(0..3000).await;
        injector.kill_processes(&[self.owner]).await?;
        let successor = self.wait_for_successor().await;
        injector.send_signal(names, Signal::CONT);
        successor.map(drop)
    }

    /// It is always the first bucket, which stays excluded, so that the other two keep their data.
    pub(super) async fn erase_bucket(&mut self) -> Result<()> {
        let name = OBJECT_STORE_NAMES[0];
        self.injector.kill_processes(&[name]).await?;
        std::fs::remove_dir_all(self.injector.nodes[0].data_directory.with_file_name(name))?;
        self.injector.restart_process(name)?;
        self.sleep_for_random_time(1000..3000).await;
        Ok(())
    }
}
