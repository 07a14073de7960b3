//! Injects latency and faults into a node that has a `[simulation]` section.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use pindb_executor::SystemEnvironment;
use pindb_protocol::NodeId;
use pindb_relay::LocalDisk;
use pindb_transport::{NetworkFaults, SimulatedConditions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::watch;

use crate::SimulationConfig;

const MAX_DELAY_MS: f64 = 86_400_000.0;
const STARTUP_RELOAD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeFaults {
    /// Silently drops the traffic with other nodes and the object store, but not with clients.
    pub isolated: bool,
    /// Silently drops the traffic with these nodes, in both directions.
    pub blocked_nodes: Vec<NodeId>,
    /// Silently drops only what the node sends to these nodes.
    pub blocked_recipients: Vec<NodeId>,
    /// Delays each message that the node sends to another node.
    #[serde(deserialize_with = "deserialize_delay")]
    pub delay_ms: f64,
    /// Delays each fdatasync of the relay.
    #[serde(deserialize_with = "deserialize_delay")]
    pub fsync_delay_ms: f64,
    pub wall_clock_offset_ms: i64,
}

fn deserialize_delay<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    match f64::deserialize(deserializer)? {
        delay_ms @ 0.0..=MAX_DELAY_MS => Ok(delay_ms),
        delay_ms => Err(serde::de::Error::custom(format!(
            "the delay {delay_ms} is not between 0 and {MAX_DELAY_MS} ms"
        ))),
    }
}

fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::from_secs_f64(milliseconds / 1000.0)
}

/// The file with the test clock's offset in milliseconds, which a node reads when it starts.
pub fn get_clock_path(fault_file: &Path) -> PathBuf {
    fault_file.with_file_name("clock.json")
}

fn read_optional_json<T: DeserializeOwned + Default>(path: &Path) -> anyhow::Result<T> {
    let value = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        content => content.and_then(|content| Ok(serde_json::from_slice(&content)?)),
    };
    value.with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) struct FaultInjector {
    /// The lock keeps a load from applying older contents after a concurrent load's newer ones.
    fault_file: Mutex<PathBuf>,
    pub network_conditions: Arc<SimulatedConditions>,
    is_isolated: watch::Sender<bool>,
    environment: Arc<SystemEnvironment>,
    relay_disk: Option<Arc<LocalDisk>>,
}

impl FaultInjector {
    pub fn new(
        config: &SimulationConfig,
        environment: Arc<SystemEnvironment>,
        relay_disk: Option<Arc<LocalDisk>>,
    ) -> anyhow::Result<Self> {
        let round_trips = config
            .round_trip_ms
            .iter()
            .map(|(site, &time_ms)| (site.as_str().into(), convert_milliseconds(time_ms)));
        if config.has_test_clock {
            environment.install_test_clock(read_optional_json(&get_clock_path(&config.fault_file))?);
        }
        let injector = Self {
            fault_file: Mutex::new(config.fault_file.clone()),
            network_conditions: Arc::new(SimulatedConditions::new(round_trips.collect())?),
            is_isolated: watch::Sender::new(false),
            environment,
            relay_disk,
        };
        injector.load_fault_file()?;
        Ok(injector)
    }

    pub fn load_fault_file(&self) -> anyhow::Result<()> {
        let fault_file = self.fault_file.lock().expect("no load panics");
        let faults: NodeFaults = read_optional_json(&fault_file)?;
        self.network_conditions.set_faults(NetworkFaults {
            is_isolated: faults.isolated,
            blocked_nodes: faults.blocked_nodes,
            blocked_recipients: faults.blocked_recipients,
            delay: convert_milliseconds(faults.delay_ms),
        });
        self.is_isolated.send_replace(faults.isolated);
        self.environment.set_wall_clock_offset_ms(faults.wall_clock_offset_ms);
        if let Some(disk) = &self.relay_disk {
            disk.set_sync_delay(convert_milliseconds(faults.fsync_delay_ms));
        }
        Ok(())
    }

    /// A node serves `/simulation/reload` only after its start-up, which cannot end while it is isolated.
    pub async fn poll_fault_file(self: Arc<Self>) {
        loop {
            tokio::time::sleep(STARTUP_RELOAD_INTERVAL).await;
            if let Err(error) = self.load_fault_file() {
                tracing::warn!("cannot reload the faults: {error:#}");
            }
        }
    }

    pub fn create_object_store_connector<C: HttpConnector>(
        &self,
        connector: C,
    ) -> impl HttpConnector + use<C> {
        IsolatingConnector { connector, is_isolated: self.is_isolated.subscribe() }
    }
}

#[derive(Debug)]
struct IsolatingConnector<C> {
    connector: C,
    is_isolated: watch::Receiver<bool>,
}

impl<C: HttpConnector> HttpConnector for IsolatingConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.connector.connect(options)?;
        Ok(HttpClient::new(IsolatingClient { client, is_isolated: self.is_isolated.clone() }))
    }
}

/// Holds requests and responses back while the node is isolated, as TCP does during a partition.
#[derive(Debug)]
struct IsolatingClient {
    client: HttpClient,
    is_isolated: watch::Receiver<bool>,
}

#[async_trait::async_trait]
impl HttpService for IsolatingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut is_isolated = self.is_isolated.clone();
        let _ = is_isolated.wait_for(|is_isolated| !is_isolated).await;
        let response = self.client.execute(request).await;
        let _ = is_isolated.wait_for(|is_isolated| !is_isolated).await;
        response
    }
}
