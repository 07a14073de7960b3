//! Hosts that share one archive. One of them owns every entity, and a superseded owner can go on running.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::page_delta::apply_deltas;
use pindb_protocol::{
    CommitLog, EntityKey, Epoch, LogRecord, NodeId, OwnedPartition, PartitionHost, RestoredEntity,
    RestoredPages,
};
use pindb_runtime::testing::*;
use pindb_runtime::*;
use serde_json::{Value, json};
use tokio::time::sleep;

pub const HOST_COUNT: usize = 3;
pub const MIGRATION: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, value INTEGER, padding BLOB)";

/// Each instance caches its queries, as only an instance that sees one state or makes the writes itself may.
pub fn create_application(migrations: &[String]) -> Arc<dyn Application> {
    let class = NativeClass::<HashMap<String, String>>::new("Items")
        .with_method("execute", |cache, turn, (sql,): (String,)| {
            cache.clear();
            Ok(turn.get_session()?.execute_batch(&sql)?)
        })
        .with_method("query", |cache, turn, (sql,): (String,)| {
            if !cache.contains_key(&sql) {
                let text = turn.get_session()?.prepare(&sql)?.query_one([], |row| row.get(0))?;
                cache.insert(sql.clone(), text);
            }
            Ok(cache[&sql].clone())
        });
    let class = migrations.iter().fold(class, |class, sql| class.with_migration(sql));
    Arc::new(NativeApplication::default().with_class(class))
}

pub fn create_key(name: &str) -> EntityKey {
    EntityKey::new("Items", name).unwrap()
}

/// Sets the value of the rows `first_id..=last_id`, of which four fit a page.
pub fn create_write(name: &str, first_id: u32, last_id: u32, value: u32) -> Request {
    let sql = format!(
        "WITH RECURSIVE ids(id) AS (SELECT {first_id} UNION ALL SELECT id + 1 FROM ids WHERE id < {last_id}) \
         INSERT INTO items (id, value, padding) SELECT id, {value}, printf('%900d', id) || printf('%.100c', 'x') FROM ids WHERE true \
         ON CONFLICT DO UPDATE SET value = excluded.value"
    );
    create_call_request("Items", name, "execute", &json!([sql]))
}

/// A query whose one value is the count and the sum of the values of the rows `first_id..=last_id`.
pub fn format_sum_query(first_id: u32, last_id: u32) -> String {
    format!(
        "SELECT count(*) || ':' || coalesce(sum(value), 0) FROM items WHERE id BETWEEN {first_id} AND {last_id}"
    )
}

pub fn create_read(name: &str, sql: &str, max_staleness_ms: u64, min_sequence: u64) -> Request {
    let arguments = json!([sql]).to_string().into();
    let operation = Operation::ReadOnlyCall { method: "query".into(), arguments, order: None };
    let mut request = Request::new(create_key(name), operation);
    request.stale_read = StaleRead::new(max_staleness_ms, min_sequence);
    request
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Replica,
    Snapshot,
    Writer,
}

#[derive(Debug)]
pub struct Answer {
    pub text: String,
    pub sequence: u64,
    pub source: Source,
}

#[derive(Default)]
pub struct ClusterState {
    pub owner_index: usize,
    /// The open log of each host. A superseded owner's stays paused.
    logs: [Option<Arc<MemoryLog>>; HOST_COUNT],
    epoch: Epoch,
    /// The delays of a pull and of its reply. `None` loses the pull.
    pub pull_delays: Option<[Duration; 2]>,
    /// The sizes of the replies to pulls.
    pub reply_sizes: Vec<usize>,
    pub confirmed_records: HashMap<EntityKey, Vec<LogRecord>>,
}

pub struct Cluster {
    pub hosts: Vec<TestHost>,
    pub source: Arc<MemorySource>,
    pub state: Mutex<ClusterState>,
}

struct Link(Weak<Cluster>, usize);

impl OwnerLink for Link {
    fn find_remote_owner(&self, _: &EntityKey) -> Option<NodeId> {
        let owner_index = self.0.upgrade()?.state.lock().owner_index;
        (owner_index != self.1).then(|| serde_json::from_value(owner_index.to_string().into()).unwrap())
    }

    fn send_pull(
        &self,
        owner: &NodeId,
        payload: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Option<Bytes>> {
        let (cluster, owner_index) = (self.0.upgrade(), owner.to_string().parse::<usize>().unwrap());
        let exchange = async move {
            let cluster = cluster?;
            let [request_delay, reply_delay] = cluster.state.lock().pull_delays?;
            sleep(request_delay).await;
            let reply = cluster.hosts[owner_index].runtime.answer_pull(payload).await?;
            cluster.state.lock().reply_sizes.push(reply.len());
            sleep(reply_delay).await;
            Some(reply)
        };
        tokio::time::timeout(timeout, exchange).map(|result| result.ok().flatten()).boxed()
    }
}

impl Cluster {
    /// Host 0 is the first owner.
    pub fn start(config: HostConfig) -> Arc<Self> {
        let application = create_application(&[MIGRATION.into()]);
        let hosts = (0..HOST_COUNT).map(|_| TestHost::start_simulated(application.clone(), config.clone()));
        let state =
            ClusterState { pull_delays: Some([Duration::from_millis(5); 2]), ..ClusterState::default() };
        let cluster = Arc::new(Self { hosts: hosts.collect(), source: Arc::default(), state: state.into() });
        for (index, host) in cluster.hosts.iter().enumerate() {
            host.runtime.discard_partitions(host.log.log_id());
            host.runtime.start_replicas(Arc::new(Link(Arc::downgrade(&cluster), index)));
        }
        cluster.take_over(0);
        cluster
    }

    pub fn get_owner(&self) -> &Arc<Runtime> {
        &self.hosts[self.state.lock().owner_index].runtime
    }

    pub fn get_log(&self) -> Arc<MemoryLog> {
        let state = self.state.lock();
        state.logs[state.owner_index].clone().expect("the owner has a log")
    }

    /// Cuts the owner off without telling it, and gives the partition to `host_index`.
    pub fn take_over(&self, host_index: usize) {
        self.state.lock().logs.iter().flatten().for_each(|log| log.set_paused(true));
        self.archive_logs();
        self.end_log(host_index);
        let (log, mut state) = (MemoryLog::start_simulated(), self.state.lock());
        log.set_accepts_reservations(true);
        (state.owner_index, state.logs[host_index], state.epoch) =
            (host_index, Some(log.clone()), state.epoch.next());
        let owned = OwnedPartition {
            partition: TEST_PARTITION,
            epoch: state.epoch,
            log,
            source: self.source.clone(),
        };
        self.hosts[host_index].runtime.open_partition(owned);
    }

    /// Tells a superseded owner that its log has ended.
    pub fn end_log(&self, host_index: usize) {
        let Some(log) = self.state.lock().logs[host_index].take() else { return };
        log.seal();
        self.hosts[host_index].runtime.discard_partitions(log.log_id());
    }

    pub fn archive_logs(&self) {
        let ClusterState { logs, confirmed_records, .. } = &mut *self.state.lock();
        for record in logs.iter().flatten().flat_map(|log| log.take_confirmed_records()) {
            confirmed_records.entry(record.key.clone()).or_default().push(record.clone());
            self.source.apply_record(&record);
        }
    }

    /// Returns the entity after its confirmed record with `sequence`.
    pub fn replay_records(&self, key: &EntityKey, sequence: u64) -> Option<RestoredEntity> {
        let mut image = Vec::new();
        for LogRecord { metadata, deltas, .. } in self.state.lock().confirmed_records.get(key)? {
            apply_deltas(&mut image, deltas, metadata.page_count).unwrap();
            if metadata.sequence.0 == sequence {
                let pages = RestoredPages::Complete(image.into());
                return Some(RestoredEntity { key: key.clone(), metadata: *metadata, pages });
            }
        }
        None
    }

    pub async fn write(&self, request: Request) -> u64 {
        self.get_owner().execute(request).await.unwrap().sequence.0
    }

    /// Takes the paths of a node's router. A superseded owner believes that it is the owner.
    pub async fn read(&self, host_index: usize, mut request: Request) -> Result<Answer, CallError> {
        let (runtime, read) = (&self.hosts[host_index].runtime, request.stale_read.unwrap());
        let mut owner = runtime;
        if self.state.lock().logs[host_index].is_none() {
            if let Some(result) = runtime.read_replica(&mut request).await {
                return result.map(|response| parse_answer(&response, Source::Replica));
            }
            owner = self.get_owner();
        }
        let mut pages = PageSet::default();
        let (result, source) = match owner.read_owned_snapshot(&request, &mut pages).await {
            Some(result) => (result, Source::Snapshot),
            None => (owner.execute(request.clone()).await, Source::Writer),
        };
        if !pages.is_empty() {
            runtime.request_replica_pages(&request.key, &pages);
        }
        read.check_result(result).map(|response| parse_answer(&response, source))
    }
}

fn parse_answer(response: &Response, source: Source) -> Answer {
    let body: Value = serde_json::from_slice(&response.body).unwrap();
    let text = body.as_str().or(body[0]["rows"][0][0].as_str()).unwrap().to_owned();
    Answer { text, sequence: response.sequence.0, source }
}
