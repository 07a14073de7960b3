//! An in-memory object store with latency, faults and request counts.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[derive(Clone, Copy, Debug)]
pub enum PutFault {
    Refused,
    LostResponse,
    /// The request fails at once, and is applied after this delay.
    AppliedLate(Duration),
}

#[derive(Debug, Default)]
pub struct StoreState {
    pub max_latency_ms: u64,
    /// The range of an additional delay before a put is applied, as a slow disk causes.
    pub put_delay_ms: Option<Range<u64>>,
    pub fault_fraction: f64,
    pub next_put_faults: VecDeque<PutFault>,
    /// Requests for paths with this prefix pause: a get before it is served, and a put after.
    pub slow_prefix: Option<&'static str>,
    /// Puts of compacted layers fail after this long.
    pub compaction_failure_delay: Option<Duration>,
    /// The bandwidth that the bodies of all requests share.
    pub bytes_per_second: Option<u64>,
    /// Requests that begin meanwhile get no response.
    pub is_silent: bool,
    /// For each of the next downloads, the delay before every packet after `UNDELAYED_PACKET_COUNT`.
    pub next_packet_delays: VecDeque<Duration>,
    /// The fraction of gets that are refused with `SlowDown`.
    pub throttled_fraction: f64,
    pub ignores_if_none_match: bool,
    pub ignores_if_match: bool,
    pub ignores_ranges: bool,
    pub denies_deletes: bool,
    /// Puts of paths with this prefix are refused.
    pub refused_put_prefix: Option<&'static str>,
    /// The part of `put_count` that went to progress records.
    pub progress_record_put_count: u64,
    pub get_count: u64,
    pub get_bytes: u64,
    pub put_count: u64,
    pub put_bytes: u64,
}

#[derive(Debug)]
pub struct FaultyStore {
    pub objects: Arc<InMemory>,
    pub state: Mutex<StoreState>,
    random: Mutex<StdRng>,
    link: Arc<tokio::sync::Mutex<()>>,
}

fn create_error() -> Error {
    Error::Generic { store: "faulty", source: "injected fault".into() }
}

const PACKET_BYTES: usize = 8 << 10;
const UNDELAYED_PACKET_COUNT: usize = 11;

async fn transmit_packet(link: &tokio::sync::Mutex<()>, bytes_per_second: u64) {
    let _guard = link.lock().await;
    tokio::time::sleep(Duration::from_micros(PACKET_BYTES as u64 * 1_000_000 / bytes_per_second)).await;
}

impl FaultyStore {
    async fn wait_if_silent(&self) {
        if self.state.lock().is_silent {
            std::future::pending().await
        }
    }

    pub fn new(seed: u64) -> Arc<Self> {
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        Arc::new(Self { objects: Arc::default(), state: Mutex::default(), random, link: Arc::default() })
    }

    pub async fn list_objects(&self, directory: &str) -> Vec<ObjectMeta> {
        self.objects.list(Some(&directory.into())).try_collect().await.unwrap()
    }

    pub async fn get_stored_bytes(&self) -> u64 {
        self.list_objects("").await.iter().map(|object| object.size).sum()
    }

    pub async fn read_object(&self, path: &Path) -> Bytes {
        self.objects.get(path).await.unwrap().bytes().await.unwrap()
    }

    async fn wait_if_slow(&self, path: &Path) {
        if self.state.lock().slow_prefix.is_some_and(|prefix| path.as_ref().starts_with(prefix)) {
            tokio::time::sleep(Duration::from_secs(8)).await;
        }
    }

    fn sample_latency(&self) -> Duration {
        Duration::from_millis(self.random.lock().random_range(0..=self.state.lock().max_latency_ms / 2))
    }

    fn sample_put_delay(&self) -> Duration {
        let range = self.state.lock().put_delay_ms.clone();
        Duration::from_millis(range.map_or(0, |range| self.random.lock().random_range(range)))
    }

    fn sample_fault(&self) -> Option<PutFault> {
        let mut random = self.random.lock();
        let delay = Duration::from_millis(random.random_range(0..20_000));
        let fault = [PutFault::Refused, PutFault::LostResponse, PutFault::AppliedLate(delay)]
            [random.random_range(0..3)];
        random.random_bool(self.state.lock().fault_fraction).then_some(fault)
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, mut options: PutOptions) -> Result<PutResult> {
        self.wait_if_silent().await;
        if self.state.lock().refused_put_prefix.is_some_and(|prefix| path.as_ref().starts_with(prefix)) {
            return Err(create_error());
        }
        let bandwidth = self.state.lock().bytes_per_second;
        if let Some(bytes_per_second) = bandwidth {
            for _ in 0..payload.content_length().div_ceil(PACKET_BYTES) {
                transmit_packet(&self.link, bytes_per_second).await;
            }
        }
        let failure_delay = self.state.lock().compaction_failure_delay;
        if let Some(delay) = failure_delay
            && path.extension() == Some("compaction")
        {
            tokio::time::sleep(delay).await;
            return Err(create_error());
        }
        let scripted_fault = {
            let mut state = self.state.lock();
            state.put_count += 1;
            state.progress_record_put_count += u64::from(path.as_ref().starts_with("epochs/logs/"));
            state.put_bytes += payload.content_length() as u64;
            if if options.mode == PutMode::Create {
                state.ignores_if_none_match
            } else {
                state.ignores_if_match
            } {
                options.mode = PutMode::Overwrite;
            }
            state.next_put_faults.pop_front()
        };
        let fault = scripted_fault.or_else(|| self.sample_fault());
        let delay = match fault {
            Some(PutFault::Refused) => return Err(create_error()),
            Some(PutFault::AppliedLate(delay)) => delay,
            _ => self.sample_latency() + self.sample_put_delay(),
        };
        // A request that was sent is applied even if its sender stops.
        let (objects, owned_path) = (self.objects.clone(), path.clone());
        let request = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            objects.put_opts(&owned_path, payload, options).await
        });
        if let Some(PutFault::AppliedLate(_)) = fault {
            return Err(create_error());
        }
        let result = request.await.unwrap();
        self.wait_if_slow(path).await;
        tokio::time::sleep(self.sample_latency()).await;
        if fault.is_some() { Err(create_error()) } else { result }
    }

    async fn get_opts(&self, path: &Path, mut options: GetOptions) -> Result<GetResult> {
        self.wait_if_silent().await;
        self.state.lock().get_count += 1;
        self.wait_if_slow(path).await;
        tokio::time::sleep(self.sample_latency()).await;
        if self.sample_fault().is_some() {
            return Err(create_error());
        }
        let throttled_fraction = self.state.lock().throttled_fraction;
        if throttled_fraction > 0.0 && self.random.lock().random_bool(throttled_fraction) {
            return Err(Error::Generic { store: "faulty", source: "<Code>SlowDown</Code>".into() });
        }
        options.range.take_if(|_| self.state.lock().ignores_ranges);
        let result = self.objects.get_opts(path, options).await?;
        tokio::time::sleep(self.sample_latency()).await;
        self.state.lock().get_bytes += result.range.end - result.range.start;
        let packet_delay = self.state.lock().next_packet_delays.pop_front();
        let bandwidth = self.state.lock().bytes_per_second;
        if bandwidth.is_none() && packet_delay.is_none() {
            return Ok(result);
        }
        let (meta, range, link) = (result.meta.clone(), result.range.clone(), self.link.clone());
        let packets = Vec::from_iter(result.bytes().await?.chunks(PACKET_BYTES).map(Bytes::copy_from_slice));
        let packets = futures::stream::iter(packets).enumerate().then(move |(index, packet)| {
            let link = link.clone();
            async move {
                if let Some(delay) = packet_delay.filter(|_| index >= UNDELAYED_PACKET_COUNT) {
                    tokio::time::sleep(delay).await;
                }
                if let Some(bytes_per_second) = bandwidth {
                    transmit_packet(&link, bytes_per_second).await;
                }
                Ok(packet)
            }
        });
        let payload = GetResultPayload::Stream(packets.boxed());
        Ok(GetResult {
            payload,
            meta,
            range,
            attributes: Attributes::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        if self.state.lock().denies_deletes {
            return paths
                .map(|_| Err(Error::Generic { store: "faulty", source: "AccessDenied".into() }))
                .boxed();
        }
        let latency = self.sample_latency();
        let delay_path = move |path| async move {
            tokio::time::sleep(latency).await;
            path
        };
        self.objects.delete_stream(paths.then(delay_path).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
