//! Planned operations. Each is idempotent, so it is repeated if a concurrent fault makes it fail.

use anyhow::{Result, ensure};
use pindb_client::Method;
use pindb_history_checker::Event;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::Injection;
use crate::application::deploy_application;
use crate::health::{fetch_status, wait_until_ok};
use crate::ledger_client::format_ledger_path;

impl Injection<'_> {
    async fn send_command(&self, method: Method, path: &str, body: Option<&Value>) -> Result<()> {
        let client = &self.injector.client;
        wait_until_ok(async || Ok(client.request_json::<Value>(method.clone(), path, body).await?))
            .await
            .map(drop)
    }

    pub(super) async fn terminate_owner(&mut self) -> Result<()> {
        self.injector.send_signal(&[self.owner], Signal::TERM);
        self.injector.wait_until_exited(&[self.owner]).await
    }

    pub(super) async fn drain_owner(&mut self) -> Result<()> {
        let path = format!("/v1/nodes/{}/drain", self.owner);
        self.send_command(Method::PUT, &path, None).await?;
        let result = wait_until_ok(async || {
            let status = fetch_status(&self.injector.client).await?;
            let node = status.nodes.iter().find(|node| node.id == self.owner);
            let is_drained = node.is_some_and(|node| node.partition_count + node.relayed_log_count == 0);
            ensure!(is_drained, "the drain did not finish: {node:?}");
            Ok(())
        })
        .await;
        self.send_command(Method::DELETE, &path, None).await.and(result)
    }

    /// A pin splits the ledger from its neighbours and moves it.
    pub(super) async fn move_ledger(&mut self) -> Result<()> {
        let path = format_ledger_path(&self.target.ledger_name, "pin");
        self.send_command(Method::PUT, &path, Some(&json!({ "node": self.relays[0] }))).await?;
        self.send_command(Method::DELETE, &path, None).await
    }

    pub(super) async fn deploy_migration(&mut self) -> Result<()> {
        let count = &self.injector.added_migration_count;
        count.set(count.get() + 1);
        self.injector.get_recorder().record_event(Event::Migration);
        wait_until_ok(async || deploy_application(&self.injector.client, count.get()).await).await
    }
}
