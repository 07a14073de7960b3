//! Keyed requests to names that are deleted again and again, and the checks of their retries.
//!
//! Each run of a request returns another token, so two different results for one key reveal a second run.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use pindb_protocol::{EntityKey, Sequence};
use pindb_runtime::{CallError, ErrorCode, NativeClass, Operation, Request, Response};
use tokio::time::{sleep, timeout};

use crate::checkers::{Violation, ensure};
use crate::settings::choose;
use crate::{Simulator, World};

const CLASS: &str = "Deleted";
const NAME_COUNT: usize = 3;
const IDLE_NAME_COUNT: usize = 12;
/// Longer than a deletion waits under backpressure.
const TIMEOUT_MS: u64 = 6000;

/// `read` changes no data, so its result goes to the key store of a name that has no database.
pub(super) fn create_class(simulator: &Arc<Simulator>) -> NativeClass<()> {
    let create_token = |simulator: Arc<Simulator>| {
        move |byte_count: usize| {
            let mut random = simulator.fork_random();
            String::from_iter((0..byte_count).map(|_| random.alphanumeric()))
        }
    };
    let (create_read_token, create_write_token) =
        (create_token(simulator.clone()), create_token(simulator.clone()));
    NativeClass::new(CLASS)
        .with_migration("CREATE TABLE runs (value)")
        .with_method("read", move |_, _, (byte_count,)| Ok(create_read_token(byte_count)))
        .with_method("write", move |_, turn, (byte_count,)| {
            turn.get_session()?.execute_batch("INSERT INTO runs VALUES (1)")?;
            Ok(create_write_token(byte_count))
        })
        .with_method("deleteAll", |_, turn, ()| turn.delete_all())
}

/// Sends `request` once, to any process that believes that it owns the entity.
pub(super) async fn send_request(simulator: &Simulator, mut request: Request) -> Result<Response, CallError> {
    request.timeout_ms = Some(TIMEOUT_MS);
    let mut holders = simulator.list_processes();
    holders.retain(|process| process.host.find_ownership(&request.key).is_some());
    let response = async {
        let process = simulator.fork_random().choice(holders)?;
        let runtime = process.runtime_host.as_ref()?.get_runtime()?;
        let execution = process.context.tasks.spawn(async move { runtime.execute(request).await });
        timeout(Duration::from_millis(TIMEOUT_MS + 300), execution).await.ok()?.ok()?
    };
    response.await.unwrap_or_else(|| Err(CallError::unknown(ErrorCode::NoOwner, "no owner has responded")))
}

struct KeyedRequest {
    request: Request,
    first_response: Option<Response>,
    /// Whether an erasure was acknowledged that began after `first_response`.
    is_erased: bool,
}

impl KeyedRequest {
    async fn send_and_check(&mut self, simulator: &Simulator) -> Result<(), Violation> {
        let (key, entity) = (self.request.idempotency_key.as_deref().unwrap_or_default(), &self.request.key);
        match send_request(simulator, self.request.clone()).await {
            Ok(response) => {
                let first_response = self.first_response.get_or_insert_with(|| response.clone());
                ensure(first_response.body == response.body, || {
                    format!("idempotency: key {key} of {entity} has run twice")
                })?;
                ensure(!self.is_erased, || format!("erasure: key {key} of {entity} still has its result"))
            }
            Err(error) if error.code == ErrorCode::ResultErased => {
                simulator.increment_counter("erased_results");
                Ok(())
            }
            Err(_) => Ok(()),
        }
    }
}

/// Does not end by itself. Requests and erasures overlap only if one of them has timed out.
async fn use_name(simulator: &Simulator, key: EntityKey, mut random: Rng) {
    let create_call = |method: &str, arguments: String| Operation::Call {
        method: method.into(),
        arguments: arguments.into(),
    };
    let mut requests: Vec<KeyedRequest> = Vec::new();
    loop {
        let method = choose(&mut random, &["read", "write"]);
        for _ in 0..random.usize(..12) {
            let byte_count = choose(&mut random, &[16, 16, 16, 20_000, 150_000]);
            let mut request = Request::new(key.clone(), create_call(method, format!("[{byte_count}]")));
            request.idempotency_key = Some(requests.len().to_string());
            requests.push(KeyedRequest { request, first_response: None, is_erased: false });
        }
        let first_index = requests.len().saturating_sub(30);
        let checks = requests[first_index..].iter_mut().map(|request| request.send_and_check(simulator));
        join_all(checks).await.into_iter().for_each(|result| simulator.report_result(result));
        let operations = [
            Operation::Delete,
            Operation::Delete,
            Operation::EraseResults,
            create_call("deleteAll", String::new()),
        ];
        let operation = operations[random.usize(..operations.len())].clone();
        let is_deletion = operation == Operation::Delete;
        let result = send_request(simulator, Request::new(key.clone(), operation)).await;
        match result.map_err(|error| error.code) {
            Ok(_) => {
                simulator.increment_counter("acknowledged_erasures");
                requests.iter_mut().for_each(|request| request.is_erased = request.first_response.is_some());
            }
            Err(ErrorCode::ArchiveBacklog) if is_deletion => {
                simulator.increment_counter("deletions_refused_by_backlog");
            }
            Err(ErrorCode::NoOwner) if is_deletion => simulator.increment_counter("deletions_without_owner"),
            Err(_) => {}
        }
        sleep(Duration::from_millis(choose(&mut random, &[1, 100, 700]))).await;
    }
}

/// Creates and deletes a name, with pauses in which it becomes dormant. Does not end by itself.
async fn recreate_name(simulator: &Simulator, key: EntityKey, mut random: Rng) {
    let (mut last_sequence, mut requests) = (Sequence(0), Vec::new());
    loop {
        let write = Operation::Call { method: "write".into(), arguments: "[16]".into() };
        let mut request = Request::new(key.clone(), write);
        request.idempotency_key = random.bool().then(|| requests.len().to_string());
        if let Ok(response) = send_request(simulator, request.clone()).await {
            let previous = std::mem::replace(&mut last_sequence, response.sequence);
            let describe = || format!("sequences: {key} has sequence {last_sequence} after {previous}");
            simulator.report_result(ensure(last_sequence > previous, describe));
            let first_response = request.idempotency_key.is_some().then_some(response);
            requests.push(KeyedRequest { request, first_response, is_erased: false });
        } else {
            requests.push(KeyedRequest { request, first_response: None, is_erased: false });
        }
        if random.bool()
            && send_request(simulator, Request::new(key.clone(), Operation::Delete)).await.is_ok()
        {
            requests.iter_mut().for_each(|request| request.is_erased = true);
        }
        sleep(Duration::from_millis(random.u64(..5000))).await;
        if let Some(request) = requests.iter_mut().rfind(|request| request.first_response.is_some()) {
            simulator.report_result(request.send_and_check(simulator).await);
        }
    }
}

/// Runs until the future is dropped.
pub(crate) async fn run_deletion_clients(world: Arc<World>) {
    let simulator = &*world.simulator;
    let clients = (0..NAME_COUNT).map(|index| {
        let key = EntityKey::new(CLASS, &index.to_string()).expect("the name is valid");
        use_name(simulator, key, simulator.fork_random())
    });
    let idle_name_count = if world.settings.has_dormancy() { IDLE_NAME_COUNT } else { 0 };
    let idle_clients = (0..idle_name_count).map(|index| {
        let key = EntityKey::new(CLASS, &format!("idle-{index}")).expect("the name is valid");
        recreate_name(simulator, key, simulator.fork_random())
    });
    futures::join!(join_all(clients), join_all(idle_clients));
}
