//! The floor, which the host times: a bare message to its relays, their fdatasync, and the third reply.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pindb_client::{Client, Error, Method};
use serde::Deserialize;

use crate::Options;
use crate::client_target::ClientTarget;
use crate::generator::{Pace, Sample, Stream};
use crate::statistics::Latencies;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_PROBE_COUNT: usize = 200;

async fn send_probe(host: &Client) -> Result<Duration, Error> {
    #[derive(Deserialize)]
    struct Probe {
        elapsed_us: u64,
    }
    let probe: Probe = host.request_json(Method::POST, "/v1/probe", None).await?;
    Ok(Duration::from_micros(probe.elapsed_us))
}

pub fn build_floor_stream(options: &Options, target: Arc<ClientTarget>, host_url: String) -> Stream {
    let stops_host = options.scenario.stops_host();
    let measure_floor = move |host: Rc<Result<Client, Error>>| async move {
        match send_probe(&Result::clone(&host)?).await {
            Err(error) if stops_host && error.kind.is_transient() => Ok(Sample::Skipped),
            result => result.map(Sample::Measured),
        }
    };
    let pace = Pace::Open { rate_per_second: options.floor_rate.into() };
    Stream::new(
        "floor",
        pace,
        move || Rc::new(target.connect_to_node(&host_url, PROBE_TIMEOUT)),
        measure_floor,
    )
}

/// Returns the p99 of sequential probes, or `None` if one fails.
pub async fn measure_idle_floor_ms(target: &ClientTarget, host_url: &str) -> Option<f64> {
    let (host, mut latencies) =
        (target.connect_to_node(host_url, PROBE_TIMEOUT).ok()?, <Latencies>::default());
    for _ in 0..IDLE_PROBE_COUNT {
        let latency =
            send_probe(&host).await.inspect_err(|error| eprintln!("cannot measure the floor: {error}"));
        latencies.record(Some(latency.ok()?));
    }
    latencies.get_quantile_ms(0.99)
}
