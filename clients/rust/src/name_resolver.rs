//! Resolves host names, so that a slow lookup does not use up the connect timeout of the HTTP/1.1 pool.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

#[derive(Clone)]
pub(crate) struct NameResolver {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    /// How long a connection of the pool waits for its lookup, before it uses the name's last addresses.
    fallback_delay: Duration,
    last_addresses: Arc<Mutex<HashMap<String, Vec<SocketAddr>>>>,
}

impl NameResolver {
    pub fn new(fallback_delay: Duration) -> Self {
        let look_up = |host: &str| Ok((host, 0).to_socket_addrs()?.collect());
        Self { look_up, fallback_delay, last_addresses: Arc::default() }
    }

    /// Resolves the `host` of a URL to addresses with port 0. They are stored even if this future is dropped.
    pub async fn resolve_host(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.trim_matches(['[', ']']).parse() {
            return Ok(vec![SocketAddr::new(address, 0)]);
        }
        let (resolver, host) = (self.clone(), host.to_owned());
        let lookup = tokio::task::spawn_blocking(move || {
            let addresses = (resolver.look_up)(&host)?;
            resolver.last_addresses.lock().insert(host, addresses.clone());
            Ok(addresses)
        });
        lookup.await?
    }

    pub fn get_last_addresses(&self, host: &str) -> Option<Vec<SocketAddr>> {
        self.last_addresses.lock().get(host).cloned()
    }
}

impl Resolve for NameResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let resolver = self.clone();
        Box::pin(async move {
            let lookup = resolver.resolve_host(name.as_str());
            let addresses = match resolver.get_last_addresses(name.as_str()) {
                Some(last_addresses) => {
                    tokio::time::timeout(resolver.fallback_delay, lookup).await.unwrap_or(Ok(last_addresses))
                }
                None => lookup.await,
            };
            Ok(Box::new(addresses?.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering};

    use super::*;

    #[tokio::test]
    async fn a_slow_lookup_yields_the_last_addresses_and_then_replaces_them() {
        /// The last byte of the answer. Lookups block while it is 0.
        static ADDRESS_BYTE: AtomicU8 = AtomicU8::new(1);
        fn create_addresses(last_byte: u8) -> Vec<SocketAddr> {
            vec![([127, 0, 0, last_byte], 0).into()]
        }
        let look_up = |_: &str| loop {
            match ADDRESS_BYTE.load(Ordering::SeqCst) {
                0 => std::thread::sleep(Duration::from_millis(1)),
                last_byte => return Ok(create_addresses(last_byte)),
            }
        };
        let resolver = NameResolver { look_up, ..NameResolver::new(Duration::from_millis(10)) };
        resolver.resolve_host("node").await.unwrap();
        ADDRESS_BYTE.store(0, Ordering::SeqCst);
        let timeout = Duration::from_secs(30);
        let result = tokio::time::timeout(timeout, resolver.resolve("node".parse().unwrap())).await;
        ADDRESS_BYTE.store(2, Ordering::SeqCst);
        assert_eq!(Vec::from_iter(result.unwrap().unwrap()), create_addresses(1));
        let wait_for_answer = async {
            while resolver.get_last_addresses("node") != Some(create_addresses(2)) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(timeout, wait_for_answer).await.unwrap();
    }
}
