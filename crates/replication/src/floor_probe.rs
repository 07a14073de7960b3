//! Measures the least time that a quorum write can take: a message to each relay, a 4 KiB write and an
//! fdatasync into a pre-written file, and the third reply.

use std::future::ready;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use pindb_executor::TaskScope;
use pindb_protocol::{NodeId, WRITE_QUORUM, WireMessage};
use pindb_relay::Disk;
use pindb_transport::{NodeContext, Responder};
use tokio::sync::mpsc;

use crate::probe_messages::{ProbeReply, ProbeRequest, send_probes};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_FILE_NAME: &str = "probe";
const PROBE_DATA: [u8; 4096] = [0x5A; 4096];
const MAX_WAITING_PROBES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reply_count} relays answered the probe, and {WRITE_QUORUM} are needed")]
pub struct ProbeError {
    pub reply_count: usize,
}

pub async fn probe_floor(context: &NodeContext, relays: &[NodeId]) -> Result<Duration, ProbeError> {
    let start_time = context.environment.get_monotonic_time();
    let replies = send_probes(context, relays, &ProbeRequest::Sync, PROBE_TIMEOUT);
    match replies.filter(|(_, reply)| ready(*reply == ProbeReply::Synced)).take(WRITE_QUORUM).count().await {
        WRITE_QUORUM => Ok(context.environment.get_monotonic_time() - start_time),
        reply_count => Err(ProbeError { reply_count }),
    }
}

/// The relay's side. Its file and its worker exist from the first probe.
pub(crate) struct ProbeServer {
    disk: Arc<dyn Disk>,
    responders: OnceLock<mpsc::Sender<Responder>>,
}

impl ProbeServer {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, responders: OnceLock::new() }
    }

    pub fn handle_probe(&self, tasks: &TaskScope, responder: Responder) {
        let responders = self.responders.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(MAX_WAITING_PROBES);
            let disk = self.disk.clone();
            let log_error = |error: io::Error| tracing::warn!(%error, "the relay cannot answer floor probes");
            let worker = async move { serve_probes(&*disk, receiver).await.unwrap_or_else(log_error) };
            self.disk.spawn_worker("relay-probe", tasks, Box::pin(worker)).unwrap_or_else(log_error);
            sender
        });
        // A probe that does not fit in the queue gets no reply.
        let _ = responders.try_send(responder);
    }
}

async fn serve_probes(disk: &dyn Disk, mut receiver: mpsc::Receiver<Responder>) -> io::Result<()> {
    let file = disk.create_file(PROBE_FILE_NAME, PROBE_DATA.len() as u64)?;
    let mut responders: Vec<Responder> = Vec::new();
    // The first pass has no responders, and pre-writes the file.
    loop {
        file.write_at(0, &PROBE_DATA)?;
        file.sync_data().await?;
        responders.drain(..).for_each(|respond| respond(ProbeReply::Synced.encode()));
        if receiver.recv_many(&mut responders, MAX_WAITING_PROBES).await == 0 {
            return Ok(());
        }
    }
}
