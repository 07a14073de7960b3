//! Selection and reservation of a cluster's consecutive TCP ports.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use crate::LocalClusterError;

pub const DEFAULT_FIRST_PORT: u16 = 7400;

/// Even the largest cluster that starts in this range ends below 32768, where the kernel's ephemeral ports
/// begin. An outgoing connection therefore never takes the port of a node that is down.
const RANDOM_FIRST_PORTS: Range<u16> = 10_000..29_000;
const MAX_RANDOM_ATTEMPTS: usize = 200;

/// The clients' ports of all nodes, then their peer ports, the object store's, the fault endpoint's, those of further
/// object stores, and the nodes' public ports.
pub(crate) struct PortRange {
    first_port: u16,
    node_count: usize,
    bucket_count: usize,
    /// A UDP socket with each port's number. It does not conflict with the TCP listener, and it keeps other
    /// local clusters from selecting the port while its process is starting or down.
    _reservations: Vec<UdpSocket>,
}

impl PortRange {
    /// Reserves ports from `requested_port` on. If that is `None` or 0, it tries `previous_port`, then (for
    /// `None`) the default, then random ports.
    pub fn select(
        requested_port: Option<u16>,
        previous_port: Option<u16>,
        node_count: usize,
        bucket_count: usize,
    ) -> Result<Self, LocalClusterError> {
        let draw_port = || rand::random_range(RANDOM_FIRST_PORTS);
        let default_port = match requested_port {
            None => Some(DEFAULT_FIRST_PORT),
            Some(0) => None,
            Some(first_port) => return Self::reserve(first_port, node_count, bucket_count),
        };
        let random_ports = std::iter::repeat_with(draw_port).take(MAX_RANDOM_ATTEMPTS);
        let mut candidates = previous_port.into_iter().chain(default_port).chain(random_ports);
        match candidates.find_map(|first_port| Self::reserve(first_port, node_count, bucket_count).ok()) {
            Some(range) => Ok(range),
            None => Self::reserve(draw_port(), node_count, bucket_count),
        }
    }

    fn reserve(first_port: u16, node_count: usize, bucket_count: usize) -> Result<Self, LocalClusterError> {
        let count = 3 * node_count + 1 + bucket_count;
        let reserve_port = |offset: usize| {
            let port = u16::try_from(usize::from(first_port) + offset)
                .map_err(|_| "the last port is 65535".to_owned())?;
            let address = (Ipv4Addr::LOCALHOST, port);
            UdpSocket::bind(address)
                .and_then(|reservation| TcpListener::bind(address).map(|_| reservation))
                .map_err(|error| format!("port {port} cannot be bound: {error}"))
        };
        match (0..count).map(reserve_port).collect() {
            Ok(reservations) => {
                Ok(Self { first_port, node_count, bucket_count, _reservations: reservations })
            }
            Err(reason) => Err(LocalClusterError::PortsUnavailable { first_port, count, reason }),
        }
    }

    pub fn get_first_port(&self) -> u16 {
        self.first_port
    }

    pub fn get_client_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(node_index)
    }

    pub fn get_peer_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(self.node_count + node_index)
    }

    pub fn get_object_store_address(&self, bucket_index: usize) -> SocketAddr {
        self.get_address(2 * self.node_count + if bucket_index == 0 { 0 } else { 1 + bucket_index })
    }

    pub fn get_public_address(&self, node_index: usize) -> SocketAddr {
        self.get_address(2 * self.node_count + 1 + self.bucket_count + node_index)
    }

    pub fn get_fault_address(&self) -> SocketAddr {
        self.get_address(2 * self.node_count + 1)
    }

    fn get_address(&self, offset: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port + offset as u16).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_ports_are_not_selected_again_but_can_be_listened_on() {
        let first = PortRange::select(Some(0), None, 9, 1).unwrap();
        let second = PortRange::select(Some(0), Some(first.get_first_port()), 9, 1).unwrap();
        assert!(first.get_first_port().abs_diff(second.get_first_port()) >= 20);
        TcpListener::bind(first.get_fault_address()).unwrap();
    }

    #[test]
    fn requested_port_that_is_unavailable_is_an_error() {
        let first = PortRange::select(Some(0), None, 4, 1).unwrap();
        let message = PortRange::select(Some(first.get_first_port()), None, 4, 1).err().unwrap().to_string();
        assert!(message.contains(&format!("port {} cannot be bound", first.get_first_port())), "{message}");
        assert!(PortRange::select(Some(65_535), None, 4, 1).is_err());
    }
}
