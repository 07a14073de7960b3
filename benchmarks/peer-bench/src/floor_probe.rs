//! The floor of a replicated peer: a bare message through the delay proxy to five servers, an fdatasync on each,
//! and the third reply. It runs beside the peer's load, as pindb's probe does beside pindb's.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::thread;
use std::time::{Duration, Instant};

use pindb_bench::generator::{Pace, Sample, Stream};
use pindb_client::Error;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{OnceCell, watch};

use crate::delay_proxy::start_delay_proxy;
use crate::processes::DATA_DIRECTORY;

const SERVER_COUNT: usize = 5;
const QUORUM: usize = 3;
const PROBES_PER_SECOND: f64 = 200.0;
const PROBE_DATA: [u8; 4096] = [0x5A; 4096];

/// Answers each byte of the first connection with a byte. Probes that wait together share an fdatasync.
fn serve_probes(listener: TcpListener) -> io::Result<()> {
    let (file, (mut socket, _)) = (tempfile::tempfile_in(DATA_DIRECTORY)?, listener.accept()?);
    socket.set_nodelay(true)?;
    let mut buffer = [0; 256];
    while let probe_count @ 1.. = socket.read(&mut buffer)? {
        file.write_all_at(&PROBE_DATA, 0)?;
        file.sync_data()?;
        socket.write_all(&buffer[..probe_count])?;
    }
    Ok(())
}

struct ProbeClient {
    writers: Vec<OwnedWriteHalf>,
    sent_count: std::cell::Cell<u64>,
    reply_counts: watch::Receiver<[u64; SERVER_COUNT]>,
}

impl ProbeClient {
    async fn connect(addresses: &[SocketAddr]) -> io::Result<Self> {
        let (sender, reply_counts) = watch::channel([0; SERVER_COUNT]);
        let mut writers = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let ((mut reader, writer), sender) = (socket.into_split(), sender.clone());
            writers.push(writer);
            tokio::spawn(async move {
                while reader.read_u8().await.is_ok() {
                    sender.send_modify(|counts| counts[index] += 1);
                }
            });
        }
        Ok(Self { writers, sent_count: 0.into(), reply_counts })
    }

    async fn send_probe(&self) -> io::Result<Duration> {
        let (start, probe_number) = (Instant::now(), self.sent_count.get() + 1);
        self.sent_count.set(probe_number);
        self.writers.iter().try_for_each(|writer| writer.try_write(&[0]).map(drop))?;
        let has_quorum =
            |counts: &[u64; _]| counts.iter().filter(|count| **count >= probe_number).count() >= QUORUM;
        self.reply_counts.clone().wait_for(has_quorum).await.map_err(io::Error::other)?;
        Ok(start.elapsed())
    }
}

pub fn build_floor_stream(round_trip: Duration) -> io::Result<Stream> {
    let start_server = |_| {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = start_delay_proxy(listener.local_addr()?, round_trip);
        thread::spawn(|| serve_probes(listener));
        address
    };
    let addresses: Vec<SocketAddr> = (0..SERVER_COUNT).map(start_server).collect::<io::Result<_>>()?;
    let send_probe = async |session: Rc<(Vec<SocketAddr>, OnceCell<ProbeClient>)>| {
        let (addresses, client) = &*session;
        let probe =
            async { client.get_or_try_init(|| ProbeClient::connect(addresses)).await?.send_probe().await };
        probe.await.map(Sample::Measured).map_err(|error| Error::from_transport(&error, false))
    };
    let open_session = move || Rc::new((addresses.clone(), OnceCell::new()));
    Ok(Stream::new("floor", Pace::Open { rate_per_second: PROBES_PER_SECOND }, open_session, send_probe))
}
