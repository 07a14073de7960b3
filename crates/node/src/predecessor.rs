//! Lets a node start right after its previous process was killed.
//!
//! `kill` returns before the kernel has freed that process's memory, and its ports and locks are released last.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::TcpSocket;

use crate::NodeConfig;
use crate::startup::RELAY_DIRECTORY;

const EXIT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

fn has_listener(address: SocketAddr) -> bool {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    let result = socket.and_then(|socket| socket.set_reuseaddr(true).and_then(|()| socket.bind(address)));
    result.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}

/// Waits until the node's directories and ports are free. After the timeout, start-up reports the one that is not.
pub(crate) fn wait_for_predecessor(config: &NodeConfig) {
    let is_locked = |directory: File| matches!(directory.try_lock(), Err(TryLockError::WouldBlock));
    let directories = [config.node.data_directory.clone(), config.node.data_directory.join(RELAY_DIRECTORY)];
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while Instant::now() < deadline
        && (directories.iter().any(|path| File::open(path).is_ok_and(is_locked))
            || [config.node.listen, config.node.peer_listen].into_iter().any(has_listener))
    {
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_waits_for_the_lock_of_the_relay_directory() {
        let (directory, mut config) = (tempfile::tempdir().unwrap(), NodeConfig::default());
        config.node.data_directory = directory.path().into();
        config.node.listen = "127.0.0.1:0".parse().unwrap();
        config.node.peer_listen = config.node.listen;
        let _disk = pindb_relay::LocalDisk::open(&directory.path().join(RELAY_DIRECTORY)).unwrap();
        let start_time = Instant::now();
        wait_for_predecessor(&config);
        assert!(start_time.elapsed() >= EXIT_TIMEOUT);
    }
}
