//! Selects a host for a request that cannot be copied to another one, because its body is streamed or it has no key.
//! Such a request has no deadline, so it also watches whether that host still answers.

use std::sync::Arc;
use std::time::Duration;

use http::Method;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::connection::{PING_DELAY, PING_TIMEOUT};
use crate::node::{Node, format_url};
use crate::request::Request;
use crate::{Client, Error, ErrorKind, Idempotency, Outcome};

const MAX_PROBED_NODES: usize = 16;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time for another node to prove ready, once one has answered that it is not.
const READINESS_TIMEOUT: Duration = Duration::from_millis(500);
const LIVENESS_PROBE_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Awaits `transfer`, a part of a request to `url`. It fails once that host has answered no probe for
    /// [`ClientConfig::timeout`](crate::ClientConfig::timeout).
    pub async fn monitor_transfer<T>(
        &self,
        url: &str,
        transfer: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let nodes = self.shared.routes.read().list_configured_nodes();
        let Some(node) = nodes.iter().find(|node| url.starts_with(&format_url(&node.url, "/"))) else {
            return Ok(transfer.await);
        };
        tokio::select! {
            biased;
            output = transfer => Ok(output),
            error = self.wait_for_silence(node) => Err(error),
        }
    }

    async fn wait_for_silence(&self, node: &Node) -> Error {
        let (url, timeout) = (format_url(&node.url, ""), self.shared.config.timeout);
        loop {
            tokio::time::sleep(LIVENESS_PROBE_INTERVAL).await;
            let answer = async {
                // A refusal is no silence: a node that shuts down still finishes its requests.
                // A probe is repeated, since a load balancer may have sent it to another, paused node.
                let create_probe =
                    || self.shared.network.http.get(format!("{url}/healthz")).timeout(timeout / 4);
                while create_probe().send().await.is_err_and(|error| error.is_timeout()) {}
            };
            if tokio::time::timeout(timeout, answer).await.is_err() {
                let message = format!("{url} has answered no probe for {} ms", timeout.as_millis());
                return Error::new(ErrorKind::Timeout, "timeout", message, Outcome::Unknown);
            }
        }
    }

    /// Sets `Routes::probed_node` to a configured node that is ready, or else to one that answers. The node of the request
    /// to `avoided_url` is no candidate.
    pub(crate) async fn probe_configured_nodes(&self, avoided_url: Option<&str>) {
        let mut nodes = self.shared.routes.read().list_configured_nodes();
        if nodes.len() == 1 {
            return;
        }
        let is_avoided =
            |node: &Arc<Node>| avoided_url.is_some_and(|url| url.starts_with(&format_url(&node.url, "/")));
        if let Some(index) = nodes.iter().position(is_avoided) {
            nodes.remove(index);
        }
        let (start_time, mut probes) = (Instant::now(), JoinSet::new());
        let mut nodes = nodes.into_iter().take(MAX_PROBED_NODES).map(|node| self.clone().probe_node(node));
        probes.spawn(nodes.next().expect("configured_nodes is not empty"));
        let first_result = tokio::time::timeout(PING_DELAY + PING_TIMEOUT, probes.join_next()).await;
        let mut selected = first_result.ok().flatten().and_then(|result| result.ok()?);
        if !matches!(selected, Some((_, true))) {
            nodes.for_each(|probe| drop(probes.spawn(probe)));
        }
        while !matches!(selected, Some((_, true))) {
            let deadline = start_time + if selected.is_some() { READINESS_TIMEOUT } else { PROBE_TIMEOUT };
            let Ok(Some(result)) = tokio::time::timeout_at(deadline, probes.join_next()).await else { break };
            selected = result.ok().flatten().or(selected);
        }
        self.shared.routes.write().probed_node = selected.map(|(node, _)| node);
    }

    /// Returns `node` and whether it is ready, if it answers.
    async fn probe_node(self, node: Arc<Node>) -> Option<(Arc<Node>, bool)> {
        let request = Request::new(Method::GET, "/readyz".into(), &Idempotency::ReadOnly).ok()?;
        let response = node.send_request(request.into(), Instant::now() + PROBE_TIMEOUT, false).await.ok()?;
        Some((node, response.status.is_success()))
    }
}
