//! Opens and runs one link to a node: an HTTP/2 connection, or the use of the HTTP/1.1 pool.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use http::Uri;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;

use crate::Error;
use crate::connection::{Connection, Driver, Monitor, PING_DELAY, PING_TIMEOUT, open_connection};
use crate::network::Network;
use crate::node::{Node, format_url, uses_tls};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HTTP1_CONNECTIONS: usize = 4096;

#[derive(Clone)]
pub(crate) enum Transport {
    Http2(Connection),
    Http1,
}

pub(crate) enum LinkEvent {
    /// Its stream limit is 0 until it is reported.
    Opened(Transport),
    StreamLimit(usize),
    Silent,
    Heard,
    /// The server has been silent for so long that new connections are needed.
    Abandoned,
    /// The link takes no more requests. Its open ones can still be answered.
    Closed,
    Failed(Error),
    /// The node's machine has accepted the connection, but the handshake has not ended in time.
    TimedOut(Error),
}

/// It does not keep its node alive, so dropping the client closes the connection.
pub(crate) struct LinkTask {
    node: Weak<Node>,
    link_id: u64,
    /// Whether the link needs no task, and so outlives this one.
    is_detached: bool,
}

impl LinkTask {
    pub fn start(node: &Arc<Node>, link_id: u64) {
        let task = Self { node: Arc::downgrade(node), link_id, is_detached: false };
        tokio::spawn(task.run(node.url.clone(), node.network.clone()));
    }

    fn report_event(&self, event: LinkEvent) {
        if let Some(node) = self.node.upgrade() {
            node.handle_link_event(self.link_id, event);
        }
    }

    async fn run(mut self, url: Uri, network: Arc<Network>) {
        let mut is_accepted = false;
        match self.connect(&url, &network, &mut is_accepted).await {
            Err(error) if is_accepted && error.kind() == io::ErrorKind::TimedOut => {
                self.report_event(LinkEvent::TimedOut(Error::from_transport(&error, true)));
            }
            Err(error) => self.report_event(LinkEvent::Failed(Error::from_transport(&error, true))),
            Ok(None) => {
                self.report_event(LinkEvent::Opened(Transport::Http1));
                self.report_event(LinkEvent::StreamLimit(MAX_HTTP1_CONNECTIONS));
                self.is_detached = true;
            }
            Ok(Some((connection, driver, monitor))) => {
                self.report_event(LinkEvent::Opened(Transport::Http2(connection)));
                // A limit of 0 would open connections without end. h2 holds the one stream back.
                let mut driver =
                    pin!(driver.run(|limit| self.report_event(LinkEvent::StreamLimit(limit.max(1)))));
                let set_silent = |is_silent| {
                    self.report_event(if is_silent { LinkEvent::Silent } else { LinkEvent::Heard })
                };
                tokio::select! {
                    biased;
                    () = &mut driver => return,
                    () = monitor.run(set_silent) => self.report_event(LinkEvent::Abandoned),
                }
                driver.await;
            }
        }
    }

    /// Returns `None` if the server is to be reached over HTTP/1.1. It sets `is_accepted` once TCP has connected.
    async fn connect(
        &self,
        url: &Uri,
        network: &Network,
        is_accepted: &mut bool,
    ) -> io::Result<Option<(Connection, Driver, Monitor)>> {
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = url.port_u16().unwrap_or(if uses_tls(url) { 443 } else { 80 });
        // The system's resolver has its own timeouts, and needs 5 s if its first nameserver is down.
        let lookup = self.run_step_with_timeout(network.resolver.resolve_host(host), LOOKUP_TIMEOUT);
        let mut addresses = lookup.await??;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let socket = self.run_step(TcpStream::connect(&*addresses)).await??;
        *is_accepted = true;
        socket.set_nodelay(true)?;
        if !uses_tls(url) {
            if network.use_http2
                && let Ok(connection) = self.run_step(open_connection(Box::new(socket))).await?
            {
                return Ok(Some(connection));
            }
            // A server that is exiting or full also closes the connection, so HTTP/1.1 must prove to work.
            let probe = network.http.get(format_url(url, "/healthz")).send();
            return self.run_step(probe).await?.map(|_| None).map_err(io::Error::other);
        }
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let stream = self.run_step(network.tls.connect(name, socket)).await??;
        if stream.get_ref().1.alpn_protocol() != Some(b"h2") {
            return Ok(None);
        }
        self.run_step(open_connection(Box::new(stream))).await?.map(Some).map_err(io::Error::other)
    }

    /// Runs one round trip of the handshake. A slow one makes the node silent, so that calls go elsewhere meanwhile.
    async fn run_step<T>(&self, step: impl Future<Output = T>) -> io::Result<T> {
        self.run_step_with_timeout(step, CONNECT_TIMEOUT).await
    }

    async fn run_step_with_timeout<T>(
        &self,
        step: impl Future<Output = T>,
        timeout: Duration,
    ) -> io::Result<T> {
        let mut step = pin!(step);
        if let Ok(output) = tokio::time::timeout(PING_DELAY + PING_TIMEOUT, &mut step).await {
            return Ok(output);
        }
        self.report_event(LinkEvent::Silent);
        Ok(tokio::time::timeout(timeout, step).await?)
    }
}

impl Drop for LinkTask {
    /// This also runs if the task's runtime shuts down while the client lives on.
    fn drop(&mut self) {
        if !self.is_detached {
            self.report_event(LinkEvent::Closed);
        }
    }
}
