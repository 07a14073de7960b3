//! Resolves host names on dedicated threads, so that a slow nameserver cannot fill a runtime's blocking pool.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

/// The number of different names that a resolver looks up at once.
const MAX_CONCURRENT_LOOKUPS: usize = 512;
/// A lookup has this long before the previous addresses of its name are used.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);

/// For the object store and other nodes. A name keeps its last addresses while its lookups are slow or fail, and
/// an answer that is too late for one connection attempt serves the next.
pub static CLUSTER_RESOLVER: LazyLock<NameResolver> = LazyLock::new(|| NameResolver::new(look_up_host, true));
/// For the application's requests, whose names are not limited in number. It stores no addresses.
pub static APPLICATION_RESOLVER: LazyLock<NameResolver> =
    LazyLock::new(|| NameResolver::new(look_up_host, false));

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Concurrent requests for a name share one lookup.
pub struct NameResolver {
    look_up: LookupFunction,
    stores_addresses: bool,
    permits: Semaphore,
    lookups: Mutex<HashMap<String, Lookup>>,
    last_addresses: Mutex<HashMap<String, Vec<SocketAddr>>>,
}

#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    result: watch::Receiver<Option<Result<Vec<SocketAddr>, Arc<io::Error>>>>,
}

fn look_up_host(host: &str) -> io::Result<Vec<SocketAddr>> {
    Ok((host, 0).to_socket_addrs()?.collect())
}

impl NameResolver {
    fn new(look_up: LookupFunction, stores_addresses: bool) -> Self {
        let permits = Semaphore::new(MAX_CONCURRENT_LOOKUPS);
        Self {
            look_up,
            stores_addresses,
            permits,
            lookups: Mutex::default(),
            last_addresses: Mutex::default(),
        }
    }

    /// Resolves an `address` of the form `host:port`.
    pub async fn resolve_address(&'static self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("expected host:port, got {address:?}"))
        })?;
        let mut addresses = self.resolve_host(host).await?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    /// The addresses have port 0.
    pub async fn resolve_host(&'static self, host: &str) -> io::Result<Vec<SocketAddr>> {
        let Lookup { start_time, mut result } = self.start_lookup(host).await?;
        let answer = async {
            let result = result.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
            result.expect("the result is present").map_err(|error| io::Error::new(error.kind(), error))
        };
        let Some(last_addresses) = self.last_addresses.lock().get(host).cloned() else { return answer.await };
        Ok(timeout_at(start_time + FALLBACK_DELAY, answer)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(last_addresses))
    }

    /// Returns the running lookup of `host`, if there is one.
    async fn start_lookup(&'static self, host: &str) -> io::Result<Lookup> {
        if let Some(lookup) = self.lookups.lock().get(host) {
            return Ok(lookup.clone());
        }
        let permit = self.permits.acquire().await;
        let mut lookups = self.lookups.lock();
        if let Some(lookup) = lookups.get(host) {
            return Ok(lookup.clone());
        }
        let ((sender, result), name) = (watch::channel(None), host.to_owned());
        std::thread::Builder::new().name("name-lookup".into()).spawn(move || {
            let result = (self.look_up)(&name).map_err(Arc::new);
            if self.stores_addresses
                && let Ok(addresses) = &result
            {
                self.last_addresses.lock().insert(name.clone(), addresses.clone());
            }
            self.lookups.lock().remove(&name);
            sender.send_replace(Some(result));
            drop(permit);
        })?;
        let lookup = Lookup { start_time: Instant::now(), result };
        lookups.insert(host.into(), lookup.clone());
        Ok(lookup)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicU8, Ordering};

    use super::*;

    #[tokio::test]
    async fn a_late_answer_serves_later_requests_which_share_one_lookup() {
        static ANSWER_BARRIER: Barrier = Barrier::new(2);
        static LOOKUP_COUNT: AtomicU8 = AtomicU8::new(0);
        static RESOLVER: LazyLock<NameResolver> = LazyLock::new(|| {
            let look_up: LookupFunction = |_| {
                let lookup_number = LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) + 1;
                ANSWER_BARRIER.wait();
                Ok(vec![([127, 0, 0, lookup_number], 0).into()])
            };
            NameResolver::new(look_up, true)
        });
        for expected_address in ["127.0.0.1:80", "127.0.0.2:80"] {
            let mut lookup = RESOLVER.start_lookup("node").await.unwrap();
            ANSWER_BARRIER.wait();
            lookup.result.changed().await.unwrap();
            for _ in 0..3 {
                let addresses = RESOLVER.resolve_address("node:80").await.unwrap();
                assert_eq!(addresses, [expected_address.parse().unwrap()]);
            }
        }
        assert!(LOOKUP_COUNT.load(Ordering::SeqCst) <= 3);
    }

    #[test]
    fn pending_lookups_use_no_thread_of_the_blocking_pool() {
        static RESOLVER: LazyLock<NameResolver> = LazyLock::new(|| {
            let look_up: LookupFunction = |host| match host {
                "silent" => loop {
                    std::thread::park();
                },
                _ => Ok(Vec::new()),
            };
            NameResolver::new(look_up, false)
        });
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            for _ in 0..2 * MAX_CONCURRENT_LOOKUPS {
                RESOLVER.start_lookup("silent").await.unwrap();
            }
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            RESOLVER.resolve_host("other").await.unwrap();
        });
        assert!(RESOLVER.last_addresses.lock().is_empty());
    }
}
