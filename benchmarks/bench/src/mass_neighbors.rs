//! Neighbors whose one event makes work for thousands of WebSockets or entities.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use pindb_client::{Idempotency, format_entity_path};
use tokio::task::JoinSet;

use crate::Options;
use crate::client_target::{ClientSession, ClientTarget, EntityAddress, SETUP_TIMEOUT};
use crate::flight::check_answer;
use crate::generator::{Pace, Sample, Stream};
use crate::placement::Placement;
use crate::progress::run_per_entity;

const CLASS: &str = "Neighbor";
const BROADCAST_RATE: f64 = 20.0;
/// The alarms whose delays are read per second.
const ALARM_SAMPLE_RATE: f64 = 20.0;

/// Returns a stream that calls `method` of one entity, which must return `expected_count`.
fn build_counting_stream(
    target: Arc<ClientTarget>,
    pace: Pace,
    (entity, method, arguments): (EntityAddress, &'static str, serde_json::Value),
    expected_count: usize,
    readers: JoinSet<()>,
) -> Stream {
    let call = Arc::new((entity, arguments, readers));
    let operation = move |session: Rc<ClientSession>| {
        let call = call.clone();
        async move {
            let (entity, arguments, _) = &*call;
            let count: usize = session.call(entity, method, arguments, Idempotency::None).await?;
            check_answer(method, entity, count, expected_count).map(|()| Sample::Elapsed)
        }
    };
    Stream::new("neighbor", pace, move || target.connect(target.config.timeout), operation)
}

pub async fn build_broadcast_stream(
    options: &Options,
    placement: &Placement,
    target: Arc<ClientTarget>,
) -> anyhow::Result<Stream> {
    let socket_count = options.neighbor_size.map_or(10_000, Into::into);
    let entity = placement.find_entities(CLASS, "Broadcast", 1).await?.remove(0);
    let url =
        format!("{}{}/websocket", placement.loaded_hosts[0].url, format_entity_path(CLASS, &entity.name)?);
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
    let handshakes = (0..socket_count).map(async |_| {
        let request = (client.get(&url).bearer_auth(&target.config.token))
            .header("connection", "upgrade")
            .header("upgrade", "websocket")
            .header("sec-websocket-version", "13")
            .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
        anyhow::Ok(request.send().await?.error_for_status()?.upgrade().await?)
    });
    let mut readers = JoinSet::new();
    for mut socket in run_per_entity("connecting", 1, handshakes).await? {
        readers.spawn(async move { _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await });
    }
    let (pace, call) =
        (Pace::Open { rate_per_second: BROADCAST_RATE }, (entity, "broadcast", serde_json::json!([])));
    Ok(build_counting_stream(target, pace, call, socket_count, readers))
}

pub async fn build_fan_out_stream(
    options: &Options,
    placement: &Placement,
    target: Arc<ClientTarget>,
) -> anyhow::Result<Stream> {
    let callee_count = options.neighbor_size.map_or(5_000, Into::into);
    let mut entities = placement.find_entities(CLASS, "FanOut", callee_count + 1).await?;
    let caller = entities.swap_remove(0);
    let arguments = serde_json::json!([Vec::from_iter(entities.iter().map(|entity| &entity.name))]);
    let (pace, call) = (Pace::Closed { concurrency: 1 }, (caller, "callEntities", arguments));
    Ok(build_counting_stream(target, pace, call, callee_count, JoinSet::new()))
}

/// Returns once the alarms are due a second into the measurement. The stream reports the delays of some of them.
pub async fn build_alarm_stream(
    options: &Options,
    placement: &Placement,
    target: Arc<ClientTarget>,
) -> anyhow::Result<Stream> {
    let alarm_count = options.neighbor_size.map_or(100_000, Into::into);
    let entities: Arc<[_]> = placement.find_entities(CLASS, "AlarmBurst", alarm_count).await?.into();
    let session = target.connect(SETUP_TIMEOUT);
    let set_alarms = async |delay: Duration| {
        let time_ms = (SystemTime::UNIX_EPOCH.elapsed()? + delay).as_millis() as u64;
        let calls = entities.iter().map(async |entity| {
            anyhow::Ok(
                session.call::<()>(entity, "scheduleAlarm", [time_ms], Idempotency::GeneratedKey).await?,
            )
        });
        run_per_entity("setting alarms", placement.loaded_hosts.len(), calls).await
    };
    // The first pass creates the entities, and shows how long the second will take.
    let start_time = Instant::now();
    set_alarms(Duration::from_secs(86_400)).await?;
    let preparation_duration = 2 * start_time.elapsed() + Duration::from_secs(2);
    let load_time = Instant::now() + preparation_duration;
    set_alarms(preparation_duration + Duration::from_secs(options.warmup + 1)).await?;
    ensure!(Instant::now() < load_time, "setting the alarms took over {preparation_duration:?}");
    tokio::time::sleep_until(load_time.into()).await;

    let read_delay = move |session: Rc<ClientSession>| {
        let entity = entities[rand::random_range(0..entities.len())].clone();
        async move {
            let delay_ms: Option<u64> =
                session.call(&entity, "getAlarmDelay", [(); 0], Idempotency::ReadOnly).await?;
            Ok(delay_ms.map_or(Sample::Skipped, |delay_ms| Sample::Measured(Duration::from_millis(delay_ms))))
        }
    };
    let pace = Pace::Open { rate_per_second: ALARM_SAMPLE_RATE };
    Ok(Stream::new("neighbor", pace, move || target.connect(target.config.timeout), read_delay))
}
