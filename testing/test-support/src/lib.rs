//! Starts local clusters for end-to-end tests, and injects faults into them.
//!
//! Everything goes through the public interface: `pindb dev`, `cluster.json`, signals and HTTP.

mod cluster;
mod command;

use std::time::{Duration, Instant};

pub use cluster::{TestCluster, write_application};
pub use command::{CommandOutput, create_command, run_command};
pub use rustix::process::Signal;

/// Bounds every wait, so that a broken cluster fails a test. It is far too long to assert a speed.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(180);

/// Polls `check` until it returns a value.
pub async fn wait_until<T>(description: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        if let Some(value) = check().await {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Returns the response's status and its JSON body, which is `null` if the body is not JSON.
pub async fn send_request(request: reqwest::RequestBuilder) -> (u16, serde_json::Value) {
    let response = request.send().await.expect("the request failed");
    (response.status().as_u16(), response.json().await.unwrap_or_default())
}
