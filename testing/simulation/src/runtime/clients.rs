//! Clients that retry, resend, cancel and overload, and the route of calls between entities.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::future::BoxFuture;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, ErrorCode, Operation, Outcome, Request, Response, Router};
use tokio::time::{sleep, timeout};

use super::entity::{DURABLE_METHOD, METHOD, OVERLOADED_METHOD};
use super::host::decode_script;
use super::script::{Script, ScriptStep};
use crate::checkers::CallStart;
use crate::settings::choose;
use crate::{Simulator, World};

/// How long a response is awaited past the deadline. A paused host sends none.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(300);
const ROUTE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ATTEMPT_COUNT: usize = 4;

/// Sends `request` to any process that believes that it owns the entity, superseded ones included. Dropping the
/// future cancels the request.
async fn send_to_holder(simulator: &Simulator, request: Request) -> Result<Response, CallError> {
    let mut random = simulator.fork_random();
    sleep(Duration::from_millis(choose(&mut random, &[0, 1, 5]))).await;
    let mut holders = simulator.list_processes();
    holders.retain(|process| process.host.find_ownership(&request.key).is_some());
    let Some(process) = random.choice(holders) else {
        return Err(CallError::not_applied(ErrorCode::NotOwner, "no process has the entity's partition"));
    };
    let host = process.runtime_host.clone().expect("every process has a runtime");
    let (execution, result) = async move { host.execute_request(request).await }.remote_handle();
    match process.context.tasks.spawn(execution).await {
        Ok(Some(())) => result.await.map(|(response, _)| response),
        _ => Err(CallError::unknown(ErrorCode::NoOwner, "the process has ended")),
    }
}

async fn route_request(simulator: &Simulator, request: &Request) -> Result<Response, CallError> {
    let send_until_owned = async {
        loop {
            match send_to_holder(simulator, request.clone()).await {
                Err(error) if error.code == ErrorCode::NotOwner => sleep(ROUTE_RETRY_INTERVAL).await,
                result => return result,
            }
        }
    };
    let duration = Duration::from_millis(request.timeout_ms.expect("every routed request has a timeout"));
    let result = timeout(duration + RESPONSE_GRACE_PERIOD, send_until_owned).await;
    result.unwrap_or_else(|_| Err(CallError::unknown(ErrorCode::NoOwner, "no owner has responded")))
}

pub(super) struct SimulatedRouter(pub Arc<Simulator>);

impl Router for SimulatedRouter {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>> {
        if matches!(request.operation, Operation::Deliver(_) | Operation::Messages(_)) {
            return super::messages::route_request(self.0.clone(), request).boxed();
        }
        let (simulator, observation_index) =
            (self.0.clone(), decode_script(&request).sender_observation_index);
        simulator.increment_counter("entity_calls");
        simulator.check_output(observation_index.expect("an entity has sent the call"), CallStart::default());
        async move { route_request(&simulator, &request).await }.boxed()
    }
}

/// Repeats the request for as long as that is harmless: it has an idempotency key, or has had no effect.
async fn send_with_retries(simulator: &Simulator, request: &Request) {
    for _ in 0..MAX_ATTEMPT_COUNT {
        match route_request(simulator, request).await {
            Err(error) if error.outcome == Outcome::NotApplied || request.idempotency_key.is_some() => {}
            _ => return,
        }
        sleep(Duration::from_millis(choose(&mut simulator.fork_random(), &[0, 20, 500]))).await;
    }
}

impl World {
    pub(crate) async fn send_random_script(&self, key: EntityKey, read_fraction: f64, mut random: Rng) {
        let (simulator, mut script) = (&self.simulator, Script::generate(&mut random, self.keys.len(), 0));
        if random.f64() < read_fraction {
            script.steps.clear();
        } else if random.u8(..10) == 0 {
            script = Script::generate_durable(&mut random);
        }
        let method = if script.is_durable { DURABLE_METHOD } else { METHOD };
        let (method, arguments) = (method.into(), script.encode_arguments());
        let operation = match script.steps.is_empty() && !script.is_durable && random.bool() {
            true => Operation::ReadOnlyCall { method, arguments, order: None },
            false => Operation::Call { method, arguments },
        };
        let mut request = Request::new(key, operation);
        // A read with a key stores its result, and so is a write.
        let key_fraction = if script.steps.is_empty() { 0.02 } else { 0.5 };
        request.idempotency_key = (random.f64() < key_fraction).then(|| script.call_id.to_string());
        request.timeout_ms = Some(choose(&mut random, &[0, 3, 15, 200, 3000, 3000]));
        request.sender_time_ms = random.bool().then(|| self.get_wall_time_ms());
        (request.is_quorum_read, request.client_id) = (random.u8(..8) == 0, random.u64(..4));
        if random.u8(..8) == 0 {
            let attempt =
                timeout(Duration::from_millis(random.u64(..30)), route_request(simulator, &request));
            if attempt.await.is_err() {
                simulator.increment_counter("cancelled_calls");
            }
            if request.idempotency_key.is_none() {
                return;
            }
        }
        let resend_copy = async {
            if request.idempotency_key.is_some() && random.u8(..3) == 0 {
                sleep(Duration::from_millis(choose(&mut random, &[0, 10, 100, 2000]))).await;
                _ = route_request(simulator, &request).await;
            }
        };
        futures::join!(send_with_retries(simulator, &request), resend_copy);
    }

    /// Makes one attempt at a write that uses `cpu_time_ms` on its host.
    pub fn send_slow_write(
        &self,
        random: &mut Rng,
        key: EntityKey,
        cpu_time_ms: u64,
        timeout_ms: u64,
    ) -> impl Future<Output = Result<Response, CallError>> + use<> {
        let steps = vec![
            ScriptStep::Compute { duration_ms: cpu_time_ms },
            ScriptStep::Write { alarm_delay_ms: None },
        ];
        let arguments = Script::new(random, steps).encode_arguments();
        let operation = Operation::Call { method: OVERLOADED_METHOD.into(), arguments };
        let (mut request, simulator) = (Request::new(key, operation), self.simulator.clone());
        request.timeout_ms = Some(timeout_ms);
        async move { route_request(&simulator, &request).await }
    }

    /// Sends the entities of one host about twice as much work as it has CPU time for.
    async fn overload_host(self: &Arc<Self>, random: &mut Rng, duration: Duration) {
        let find_host = |key| self.find_owner(key).map(|(node_index, ..)| node_index);
        let host = find_host(&self.keys[0]);
        let keys = Vec::from_iter(self.keys.iter().filter(|key| find_host(key) == host));
        let (end_time, timeout_ms) = (self.simulator.get_time() + duration, choose(random, &[400, 3000]));
        while self.simulator.get_time() < end_time {
            let key = choose(random, &keys).clone();
            let (call, simulator) =
                (self.send_slow_write(random, key, 20, timeout_ms), self.simulator.clone());
            tokio::spawn(async move {
                if call.await.is_err_and(|error| error.message.contains("max_queue_ms")) {
                    simulator.increment_counter("queue_time_refusals");
                }
            });
            sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Overloads a host or deploys on one at random times, until the future is dropped.
pub(crate) async fn inject_runtime_faults(world: Arc<World>) {
    let mut random = world.simulator.fork_random();
    loop {
        sleep(Duration::from_millis(random.u64(..2000))).await;
        if random.u8(..6) == 0 {
            world.simulator.increment_counter("fault_overload");
            let duration = Duration::from_millis(random.u64(..3000));
            world.overload_host(&mut random, duration).await;
        } else {
            world.simulator.increment_counter("fault_deployment");
            for process in world.simulator.list_processes().into_iter().filter(|_| random.bool()) {
                process.runtime_host.as_ref().inspect(|host| host.deploy_application());
            }
        }
    }
}
