//! A limited number of slots, which no client can fill alone.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;

/// A client gets a slot only while it holds fewer than are free. One client therefore holds at most half.
pub(super) struct ClientQuota(Mutex<Counts>);

struct Counts {
    free_count: usize,
    held_counts: HashMap<u64, usize>,
}

pub(super) struct QuotaShare {
    quota: Arc<ClientQuota>,
    pub client_id: u64,
}

/// A client is an IPv4 address or an IPv6 /64, which is what one subscriber gets.
fn compute_client_id(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (Ipv6Addr::to_bits(address) >> 64) as u64,
    }
}

impl ClientQuota {
    pub fn new(slot_count: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Counts { free_count: slot_count, held_counts: HashMap::new() })))
    }

    pub fn try_acquire(self: &Arc<Self>, address: IpAddr) -> Option<QuotaShare> {
        let (client_id, mut counts) = (compute_client_id(address), self.0.lock());
        if counts.held_counts.get(&client_id).copied().unwrap_or(0) >= counts.free_count {
            return None;
        }
        counts.free_count -= 1;
        *counts.held_counts.entry(client_id).or_default() += 1;
        Some(QuotaShare { quota: self.clone(), client_id })
    }
}

impl Drop for QuotaShare {
    fn drop(&mut self) {
        let mut counts = self.quota.0.lock();
        counts.free_count += 1;
        if let Some(held_count @ 2..) = counts.held_counts.remove(&self.client_id) {
            counts.held_counts.insert(self.client_id, held_count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_client_takes_half_of_what_is_free() {
        let quota = ClientQuota::new(64);
        let acquire_all = |address: &str| {
            std::iter::from_fn(|| quota.try_acquire(address.parse().unwrap())).collect::<Vec<_>>()
        };
        let shares =
            ["192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"].map(acquire_all);
        assert_eq!(shares.each_ref().map(Vec::len), [32, 16, 8, 0, 4]);
        drop(shares);
        assert!(quota.0.lock().held_counts.is_empty());
        assert_eq!(acquire_all("192.0.2.2").len(), 32);
    }
}
