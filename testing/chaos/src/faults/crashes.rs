//! Faults that end processes.

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::json;

use super::Injection;
use crate::health::wait_until_ok;
use crate::injector::OBJECT_STORE;

impl<'a> Injection<'a> {
    pub(super) async fn kill_temporarily(&mut self, names: &[&str]) -> Result<()> {
        self.injector.kill_processes(names).await?;
        self.sleep_for_random_time(0..5000).await;
        Ok(())
    }

    /// Leaves the latest acknowledged writes on the first three of `relays` only. The delay is too short for the
    /// owner to replace the other two.
    pub(super) async fn make_two_relays_lag(&mut self) -> Result<()> {
        self.injector.set_faults(self.owner, json!({ "blocked_recipients": self.relays[3..] })).await?;
        self.sleep_for_random_time(150..500).await;
        Ok(())
    }

    /// Returns the target's next owner once it has acknowledged a write.
    pub(super) async fn wait_for_successor(&self) -> Result<String> {
        let successor = wait_until_ok(async || {
            let location = self.injector.fetch_location(&self.target.ledger_name).await?;
            ensure!(
                location.epoch > self.target.epoch && location.owner != self.owner,
                "no successor took over"
            );
            Ok(location.owner)
        })
        .await?;
        self.injector.workload.append_to_ledgers(super::TARGET_LEDGER_COUNT, 0).await?;
        Ok(successor)
    }

    pub(super) async fn destroy_owner_and_relays(&mut self) -> Result<()> {
        self.make_two_relays_lag().await?;
        self.destroy_nodes(&[self.owner, self.relays[0], self.relays[1]]).await?;
        self.wait_for_successor().await?;
        self.sleep_for_random_time(0..2000).await;
        Ok(())
    }

    pub(super) async fn kill_successor(&mut self) -> Result<()> {
        self.destroy_nodes(&[self.owner]).await?;
        self.destroy_nodes(&[&self.wait_for_successor().await?]).await?;
        self.sleep_for_random_time(1000..4000).await;
        Ok(())
    }

    /// Kills the owner, and returns the relay that recovers its log at a random point of that recovery. The object
    /// store's latency stretches each step to at least 150 ms.
    async fn start_slow_recovery(&mut self) -> Result<&'a str> {
        self.injector.set_faults(OBJECT_STORE, json!({ "latency_ms": 150 })).await?;
        self.make_two_relays_lag().await?;
        self.injector.kill_processes(&[self.owner]).await?;
        self.sleep_for_random_time(700..1800).await;
        Ok(&self.target.relays[0])
    }

    pub(super) async fn kill_recoverer(&mut self) -> Result<()> {
        let recoverer = self.start_slow_recovery().await?;
        self.injector.kill_processes(&[recoverer]).await?;
        self.wait_for_successor().await.map(drop)
    }

    /// The next relay takes the recovery over, and the first one then continues its own.
    pub(super) async fn pause_recoverer(&mut self) -> Result<()> {
        let recoverer = self.start_slow_recovery().await?;
        self.injector.pause_processes(&[recoverer], self.random.random_range(300..3000)).await;
        self.wait_for_successor().await.map(drop)
    }

    pub(super) async fn kill_site(&mut self) -> Result<()> {
        let site = &self.injector.get_node(self.owner).site;
        let nodes = self.injector.nodes.iter().filter(|node| node.site == *site);
        self.injector.kill_processes(&Vec::from_iter(nodes.map(|node| node.id.as_str()))).await?;
        self.wait_for_successor().await?;
        self.sleep_for_random_time(0..3000).await;
        Ok(())
    }

    /// The processes return in random order, the object store among them.
    pub(super) async fn kill_cluster(&mut self) -> Result<()> {
        self.injector.kill_all_processes().await?;
        let mut names = self.injector.list_process_names();
        names.shuffle(&mut self.random);
        for name in names {
            self.sleep_for_random_time(0..600).await;
            self.injector.restart_process(name)?;
        }
        Ok(())
    }

    /// Starts a second process with the owner's id, on other ports and an empty disk. The first one must exit.
    pub(super) async fn duplicate_node(&mut self) -> Result<()> {
        let node = self.injector.get_node(self.owner);
        let directory =
            node.data_directory.with_extension(format!("duplicate-{}", self.random.random::<u32>()));
        let mut command = node.command.clone();
        command.extend(
            ["--set", "node.listen=127.0.0.1:0", "--set", "node.peer_listen=127.0.0.1:0"].map(Into::into),
        );
        command.extend(["--data-directory".to_owned(), directory.display().to_string()]);
        let duplicate = self.injector.spawn_process(&format!("{}-duplicate", node.id), command)?;
        let result = self.injector.wait_until_exited(&[self.owner]).await;
        self.sleep_for_random_time(1000..4000).await;
        duplicate.check_running()?;
        result
    }
}
