//! The `javascript` section of a node's configuration.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JavaScriptConfig {
    /// The largest JavaScript heap of one instance, its copy of the application's modules included.
    pub max_heap_mib: usize,
    /// The largest sum of all JavaScript heaps, and at least twice `max_heap_mib`. A node derives it from `node.memory_mib`.
    #[serde(skip)]
    pub max_total_heap_mib: usize,
    /// How long another entity's turn may hold an isolate before the busy instances that wait for it are reset. Keep it
    /// above `host.max_turn_cpu_ms`.
    pub max_isolate_wait_ms: u64,
    /// The longest time until a `fetch` resolves, and then for each chunk of a streamed response to arrive and be read.
    pub fetch_timeout_ms: u64,
    /// The largest response body of a `fetch` that is read whole, as by `text()`.
    pub max_fetch_response_mib: usize,
    /// Lets `fetch` reach link-local addresses, at which a cloud's metadata service gives out the node's credentials.
    pub fetch_allows_link_local: bool,
}

impl Default for JavaScriptConfig {
    fn default() -> Self {
        Self {
            max_heap_mib: 256,
            max_total_heap_mib: 1_024,
            max_isolate_wait_ms: 30_000,
            fetch_timeout_ms: 60_000,
            max_fetch_response_mib: 32,
            fetch_allows_link_local: false,
        }
    }
}
