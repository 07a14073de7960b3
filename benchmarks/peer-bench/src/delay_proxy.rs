//! A TCP proxy that adds a round trip time. Its CPU time is not charged to the peer.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

const MAX_QUEUED_CHUNKS: usize = 4096;
/// Each direction of a connection takes two threads, and a process aborts when their stacks exhaust its memory mappings.
const MAX_DIRECTIONS: usize = 4096;

/// Returns an address whose connections reach `upstream` with `round_trip` added.
pub fn start_delay_proxy(upstream: SocketAddr, round_trip: Duration) -> io::Result<SocketAddr> {
    if round_trip.is_zero() {
        return Ok(upstream);
    }
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        let token = Arc::new(());
        for client in listener.incoming().flatten() {
            while Arc::strong_count(&token) > MAX_DIRECTIONS {
                thread::sleep(round_trip);
            }
            let result = TcpStream::connect(upstream).and_then(|server| {
                forward_with_delay(client.try_clone()?, server.try_clone()?, round_trip / 2, token.clone())?;
                forward_with_delay(server, client, round_trip / 2, token.clone())
            });
            // Connections that were queued when the peer stopped are refused.
            if let Err(error) = result
                && error.kind() != io::ErrorKind::ConnectionRefused
            {
                eprintln!("cannot proxy a connection to {upstream}: {error}");
            }
        }
    });
    Ok(address)
}

/// Holds `token` until the forwarding ends.
fn forward_with_delay(
    mut source: TcpStream,
    mut destination: TcpStream,
    delay: Duration,
    token: Arc<()>,
) -> io::Result<()> {
    destination.set_nodelay(true)?;
    let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_QUEUED_CHUNKS);
    thread::spawn(move || {
        let mut buffer = vec![0; 128 * 1024];
        while let Ok(length @ 1..) = source.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || -> io::Result<()> {
        let _token = token;
        rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))?;
        for (due_at, chunk) in receiver {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            destination.write_all(&chunk)?;
        }
        destination.shutdown(Shutdown::Write)
    });
    Ok(())
}
