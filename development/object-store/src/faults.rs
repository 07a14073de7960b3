//! Injected latency, errors and rate limits.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand_distr::{Distribution, StandardNormal};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_348;
const MAX_DELAY_SECONDS: f64 = 86_400.0;
/// Transfers may catch up by this much, so that the timer's resolution does not lower the bandwidth.
const BANDWIDTH_BURST: Duration = Duration::from_millis(5);

/// The body of `PUT /_faults`. The default injects nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// The median of the log-normal delay that is added to each request.
    pub latency_ms: f64,
    /// The 99th percentile of that delay. Without it the delay is constant.
    pub latency_p99_ms: Option<f64>,
    /// The fraction of requests that fail with status 500 and have no effect.
    pub error_fraction: f64,
    /// The fraction of requests that take effect and then have their connection closed.
    pub lost_response_fraction: f64,
    /// The bandwidth that all uploads and downloads share.
    pub mib_per_second: Option<f64>,
    /// Reads and listings beyond this rate, after a burst of one second's worth, get status 503.
    pub max_gets_per_second: Option<f64>,
    /// The same limit for puts and deletes.
    pub max_puts_per_second: Option<f64>,
}

impl Faults {
    fn validate(&self) -> Result<(), String> {
        for (name, value, maximum) in [
            ("latency_ms", Some(self.latency_ms), f64::INFINITY),
            ("latency_p99_ms", self.latency_p99_ms, f64::INFINITY),
            ("error_fraction", Some(self.error_fraction), 1.0),
            ("lost_response_fraction", Some(self.lost_response_fraction), 1.0),
            ("mib_per_second", self.mib_per_second, f64::INFINITY),
            ("max_gets_per_second", self.max_gets_per_second, f64::INFINITY),
            ("max_puts_per_second", self.max_puts_per_second, f64::INFINITY),
        ] {
            if let Some(value) = value.filter(|value| !(0.0..=maximum).contains(value)) {
                return Err(format!("{name} must be between 0 and {maximum}, but is {value}"));
            }
        }
        Ok(())
    }

    fn sample_latency(&self) -> Duration {
        let latency_ms = match self.latency_p99_ms.filter(|p99_ms| *p99_ms > self.latency_ms) {
            Some(p99_ms) => {
                let median_ms = self.latency_ms.max(p99_ms / 1000.0);
                let deviate: f64 = StandardNormal.sample(&mut rand::rng());
                median_ms * (p99_ms / median_ms).powf(deviate / NORMAL_P99)
            }
            None => self.latency_ms,
        };
        Duration::from_secs_f64((latency_ms / 1000.0).min(MAX_DELAY_SECONDS))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Write,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestFault {
    Throttled,
    Error,
    LostResponse,
}

struct TokenBucket {
    rate: f64,
    tokens: f64,
    updated_at: Instant,
}

impl TokenBucket {
    fn new(rate: f64) -> Mutex<Self> {
        Mutex::new(Self { rate, tokens: rate, updated_at: Instant::now() })
    }

    fn try_acquire(&mut self) -> bool {
        let now = Instant::now();
        self.tokens =
            (self.tokens + (now - self.updated_at).as_secs_f64() * self.rate).min(self.rate.max(1.0));
        self.updated_at = now;
        let is_available = self.tokens >= 1.0;
        if is_available {
            self.tokens -= 1.0;
        }
        is_available
    }
}

/// One setting of the faults, with the state of its limits.
pub struct ActiveFaults {
    faults: Faults,
    read_limit: Option<Mutex<TokenBucket>>,
    write_limit: Option<Mutex<TokenBucket>>,
    link_idle_at: Mutex<Instant>,
    /// Ends this setting's delays when another replaces it.
    replaced: CancellationToken,
}

impl ActiveFaults {
    fn new(faults: Faults) -> Arc<Self> {
        Arc::new(Self {
            read_limit: faults.max_gets_per_second.map(TokenBucket::new),
            write_limit: faults.max_puts_per_second.map(TokenBucket::new),
            faults,
            link_idle_at: Mutex::new(Instant::now()),
            replaced: CancellationToken::new(),
        })
    }

    /// Draws one request's added latency and fault.
    pub fn sample_request(&self, kind: RequestKind) -> (Duration, Option<RequestFault>) {
        let limit = if kind == RequestKind::Read { &self.read_limit } else { &self.write_limit };
        let fault = if limit.as_ref().is_some_and(|limit| !limit.lock().try_acquire()) {
            Some(RequestFault::Throttled)
        } else if rand::random_bool(self.faults.error_fraction) {
            Some(RequestFault::Error)
        } else {
            rand::random_bool(self.faults.lost_response_fraction).then_some(RequestFault::LostResponse)
        };
        (self.faults.sample_latency(), fault)
    }

    pub async fn sleep(&self, duration: Duration) {
        if !duration.is_zero() {
            self.replaced.run_until_cancelled(tokio::time::sleep(duration)).await;
        }
    }

    /// Waits until the shared link has carried `byte_count` more bytes.
    pub async fn wait_for_bandwidth(&self, byte_count: usize) {
        let Some(mib_per_second) = self.faults.mib_per_second.filter(|_| byte_count > 0) else { return };
        let seconds = (byte_count as f64 / (mib_per_second * 1024.0 * 1024.0)).min(MAX_DELAY_SECONDS);
        let now = Instant::now();
        let completed_at = {
            let mut idle_at = self.link_idle_at.lock();
            *idle_at = (*idle_at).max(now - BANDWIDTH_BURST) + Duration::from_secs_f64(seconds);
            *idle_at
        };
        self.sleep(completed_at.saturating_duration_since(now)).await;
    }
}

pub struct FaultInjector(Mutex<Arc<ActiveFaults>>);

impl Default for FaultInjector {
    fn default() -> Self {
        Self(Mutex::new(ActiveFaults::new(Faults::default())))
    }
}

impl FaultInjector {
    pub fn get_active(&self) -> Arc<ActiveFaults> {
        self.0.lock().clone()
    }

    pub fn set_faults(&self, faults: Faults) -> Result<(), String> {
        faults.validate()?;
        std::mem::replace(&mut *self.0.lock(), ActiveFaults::new(faults)).replaced.cancel();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_has_the_configured_median_and_p99() {
        let faults = Faults { latency_ms: 40.0, latency_p99_ms: Some(200.0), ..Faults::default() };
        let mut samples: Vec<u128> = (0..200_000).map(|_| faults.sample_latency().as_millis()).collect();
        samples.sort_unstable();
        assert!((38..=41).contains(&samples[100_000]), "median {}", samples[100_000]);
        assert!((185..=215).contains(&samples[198_000]), "p99 {}", samples[198_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_transfers_share_the_bandwidth() {
        let faults = ActiveFaults::new(Faults { mib_per_second: Some(2.0), ..Faults::default() });
        let start = Instant::now();
        futures::future::join_all((0..8).map(|_| faults.wait_for_bandwidth(1 << 20))).await;
        assert_eq!(start.elapsed().as_secs(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_beyond_the_rate_are_throttled() {
        let faults = ActiveFaults::new(Faults { max_gets_per_second: Some(100.0), ..Faults::default() });
        let count_admitted = |kind| (0..500).filter(|_| faults.sample_request(kind).1.is_none()).count();
        assert_eq!(count_admitted(RequestKind::Read), 100);
        assert_eq!(count_admitted(RequestKind::Write), 500);
        tokio::time::advance(Duration::from_millis(500)).await;
        assert_eq!(count_admitted(RequestKind::Read), 50);
    }
}
