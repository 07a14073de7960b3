//! Finds nodes that may run although they answer nothing, such as paused ones.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::net::TcpStream;
use tokio::time::timeout;

const CONCURRENT_PROBES: usize = 128;
/// Allows for two lost SYN packets.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// The time in which a proxy without a backend closes an accepted connection.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns one of `addresses` that accepts a TCP connection and keeps it open.
pub(crate) async fn find_listening_address(addresses: BTreeSet<String>) -> Option<String> {
    let probes = stream::iter(addresses).map(async |address| is_listening(&address).await.then_some(address));
    pin!(probes.buffer_unordered(CONCURRENT_PROBES).filter_map(std::future::ready)).next().await
}

async fn is_listening(address: &str) -> bool {
    let Ok(Ok(socket)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await else { return false };
    !matches!(timeout(CLOSE_TIMEOUT, socket.peek(&mut [0])).await, Ok(Ok(0) | Err(_)))
}
