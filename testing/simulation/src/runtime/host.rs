//! The production [`Runtime`] as the host of a simulated process. Every request is checked where it enters and leaves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::ready;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_api::{CallRouter, Deployments};
use pindb_archive::Archive;
use pindb_cluster::Cluster;
use pindb_executor::{Scheduler, TaskGate, TaskScope};
use pindb_flow_control::MemoryBudget;
use pindb_protocol::{
    EntityKey, Epoch, LogEnded, LogId, OwnedPartition, PartitionHost, PartitionId, PartitionLoad,
};
use pindb_runtime::{CallError, ErrorCode, Operation, Outcome, Request, Response, Runtime};
use pindb_transport::NodeContext;
use tempfile::TempDir;
use tokio::time::sleep;

use super::clients::SimulatedRouter;
use super::entity::{METHOD, create_application};
use super::observer::HostObserver;
use super::script::{Script, ScriptStep};
use crate::checkers::{AttemptOutcome, Version};
use crate::host::SimulatedHost;
use crate::{RuntimeSettings, Simulator, World};

/// Timers have a resolution of 1 ms, and a request's last steps may each wait for one.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(5);

pub(crate) struct RuntimeHost {
    observer: Arc<HostObserver>,
    memory: Arc<MemoryBudget>,
    /// With the directory of its cache. `None` once the process has ended.
    runtime: Mutex<Option<(Arc<Runtime>, TempDir)>>,
    /// `None` before `start_call_router`, and once the process has ended.
    call_router: Mutex<Option<Arc<CallRouter>>>,
    partitions: Arc<Mutex<BTreeMap<PartitionId, OwnedPartition>>>,
}

/// Reports the end of an attempt when it is dropped, which also covers a cancellation and the end of the process.
struct AttemptGuard<'a> {
    simulator: &'a Simulator,
    call_id: u64,
    outcome: AttemptOutcome,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        self.simulator.report_result(self.simulator.calls.lock().end_attempt(self.call_id, self.outcome));
    }
}

pub(super) fn decode_script(request: &Request) -> Script {
    match &request.operation {
        Operation::Call { arguments, .. }
        | Operation::OrderedCall { arguments, .. }
        | Operation::ReadOnlyCall { arguments, .. } => Script::decode_arguments(arguments),
        operation => panic!("{operation:?} has no script"),
    }
}

impl RuntimeHost {
    /// `process_gate` holds back tasks while the process is paused.
    pub fn start(
        world: &World,
        settings: &RuntimeSettings,
        context: NodeContext,
        process_gate: TaskGate,
    ) -> Self {
        let observer = HostObserver::new(world.simulator.clone(), world.settings.clone());
        // The scheduler outlives its process, since its queue would otherwise keep the runtime's files open.
        let cpu = observer.clone();
        let scheduler = Scheduler::start_simulated(&TaskScope::new_single_threaded().with_gate(Arc::new(
            move |context| {
                ready!(cpu.poll_idle_cpu(context));
                process_gate(context)
            },
        )));
        let directory = TempDir::new().expect("cannot create the cache directory");
        let memory = MemoryBudget::new(settings.request_memory_bytes);
        let runtime =
            Runtime::start(settings.host.clone(), directory.path(), context, scheduler, memory.clone())
                .expect("cannot start the runtime");
        runtime.set_application(create_application(&observer));
        runtime.set_router(Arc::new(SimulatedRouter(world.simulator.clone())));
        Self {
            observer,
            memory,
            runtime: Mutex::new(Some((runtime, directory))),
            call_router: Mutex::default(),
            partitions: Arc::default(),
        }
    }

    /// Lets the host forward requests, keep replicas and answer pulls.
    pub fn start_call_router(&self, context: &NodeContext, archive: &Archive, cluster: Arc<Cluster>) {
        let Some(runtime) = self.get_runtime() else { return };
        let deployments = Deployments::new(
            context.clone(),
            archive.clone(),
            Default::default(),
            Default::default(),
            Default::default(),
            Some(runtime.clone()),
            Some(create_application(&self.observer)),
        );
        let settings = self.observer.settings.runtime.as_ref().expect("the settings have a runtime");
        *self.call_router.lock() = Some(CallRouter::start(
            context.clone(),
            cluster,
            Some(runtime.clone()),
            Arc::new(deployments),
            self.memory.clone(),
            settings.host.default_timeout_ms,
        ));
        // The calls of entities keep the route that checks their outputs.
        runtime.set_router(Arc::new(SimulatedRouter(self.observer.simulator.clone())));
    }

    pub(super) fn get_call_router(&self) -> Option<Arc<CallRouter>> {
        self.call_router.lock().clone()
    }

    pub fn stop(&self) {
        *self.call_router.lock() = None;
        let runtime = self.runtime.lock().take();
        runtime.inspect(|(runtime, _)| runtime.discard_all_partitions());
        self.observer.fail_pending_callbacks();
    }

    pub(super) fn get_runtime(&self) -> Option<Arc<Runtime>> {
        self.runtime.lock().as_ref().map(|(runtime, _)| runtime.clone())
    }

    /// Deploys the same code again, which replaces every instance.
    pub(super) fn deploy_application(&self) {
        self.get_runtime().inspect(|runtime| runtime.set_application(create_application(&self.observer)));
    }

    /// The amounts of memory and permits that work in progress holds, by name.
    pub(super) fn list_held_resources(&self) -> Vec<(&'static str, usize)> {
        let mut resources = vec![("bytes of the memory budget", self.memory.get_used_bytes())];
        resources.extend(self.get_runtime().iter().flat_map(|runtime| runtime.count_held_permits()));
        resources.retain(|(_, amount)| *amount > 0);
        resources
    }

    pub(super) async fn execute_request(&self, request: Request) -> Result<(Response, Version), CallError> {
        let (simulator, script) = (&*self.observer.simulator, decode_script(&request));
        let runtime = self.get_runtime().expect("an ended process runs no task");
        let start = simulator.histories.lock().entry(request.key.clone()).or_default().begin_call();
        let start = simulator.calls.lock().begin_attempt(script.call_id, start);
        let mut guard = AttemptGuard { simulator, call_id: script.call_id, outcome: AttemptOutcome::Unknown };
        // A call from an entity also waits for the other calls of its stream, which have their own deadlines.
        let timeout_ms = request.timeout_ms.filter(|_| request.call_depth == 0);
        let pass_deadline = async {
            sleep(Duration::from_millis(timeout_ms?)).await;
            sleep(DEADLINE_TOLERANCE).await;
            Some(())
        };
        let result = tokio::select! {
            biased;
            result = runtime.execute(request) => result,
            Some(()) = pass_deadline => panic!("liveness: call {} has outlasted its deadline", script.call_id),
        };
        simulator.increment_counter(
            result.as_ref().map_or_else(|error| error.code.as_str(), |_| "answered_calls"),
        );
        guard.outcome = match &result {
            Ok(_) => AttemptOutcome::Succeeded { write_count: script.count_writes() },
            Err(error) if error.outcome == Outcome::NotApplied => AttemptOutcome::NotApplied,
            Err(_) => AttemptOutcome::Unknown,
        };
        let response = result?;
        let observation_index = serde_json::from_slice(&response.body).expect("a script returns an index");
        Ok((response, simulator.check_output(observation_index, start)))
    }
}

impl SimulatedHost for RuntimeHost {
    fn find_owned_partition(&self, predicate: &dyn Fn(&OwnedPartition) -> bool) -> Option<OwnedPartition> {
        self.partitions.lock().values().find(|owned| predicate(owned)).cloned()
    }

    fn execute_call<'a>(
        &'a self,
        key: &'a EntityKey,
        operation: crate::Operation,
    ) -> BoxFuture<'a, Result<(Epoch, Version), crate::CallError>> {
        let is_write = matches!(operation, crate::Operation::Write { .. });
        let steps = Vec::from_iter(is_write.then_some(ScriptStep::Write { alarm_delay_ms: None }));
        let arguments = Script::new(&mut self.observer.simulator.fork_random(), steps).encode_arguments();
        let call = match operation {
            crate::Operation::ReadOnlyCall => {
                Operation::ReadOnlyCall { method: METHOD.into(), arguments, order: None }
            }
            _ => Operation::Call { method: METHOD.into(), arguments },
        };
        let mut request = Request::new(key.clone(), call);
        request.is_quorum_read =
            matches!(operation, crate::Operation::QuorumRead | crate::Operation::ReadOnlyCall);
        let convert_result = |result| match result {
            Ok((_, version)) => Ok((Epoch(0), version)),
            Err(CallError { code: ErrorCode::NotOwner, .. }) => Err(crate::CallError::NotOwner),
            Err(_) => Err(crate::CallError::Unknown),
        };
        self.execute_request(request).map(convert_result).boxed()
    }
}

impl PartitionHost for RuntimeHost {
    fn open_partition(&self, owned: OwnedPartition) {
        self.partitions.lock().insert(owned.partition, owned.clone());
        self.get_runtime().inspect(|runtime| runtime.open_partition(self.observer.observe_partition(owned)));
    }

    fn wait_before_move(&self, partition: PartitionId) -> BoxFuture<'static, bool> {
        match self.get_runtime() {
            Some(runtime) => runtime.wait_before_move(partition),
            None => Box::pin(async { true }),
        }
    }

    fn close_partition(&self, partition: PartitionId) -> BoxFuture<'static, Result<(), LogEnded>> {
        let (closing, partitions) =
            (self.get_runtime().map(|runtime| runtime.close_partition(partition)), self.partitions.clone());
        Box::pin(async move {
            let result = closing.ok_or(LogEnded)?.await;
            partitions.lock().remove(&partition);
            result
        })
    }

    fn try_close_partition(&self, partition: PartitionId) -> BoxFuture<'static, Result<bool, LogEnded>> {
        let (closing, partitions) = (
            self.get_runtime().map(|runtime| runtime.try_close_partition(partition)),
            self.partitions.clone(),
        );
        Box::pin(async move {
            let result = closing.ok_or(LogEnded)?.await;
            if result != Ok(false) {
                partitions.lock().remove(&partition);
            }
            result
        })
    }

    fn discard_partitions(&self, log_id: LogId) {
        self.partitions.lock().retain(|_, owned| owned.log.log_id() != log_id);
        self.get_runtime().inspect(|runtime| runtime.discard_partitions(log_id));
    }

    fn get_key_lifetime_seconds(&self) -> Option<u64> {
        self.get_runtime()?.get_key_lifetime_seconds()
    }

    fn get_partition_loads(&self) -> Vec<PartitionLoad> {
        self.get_runtime().map(|runtime| runtime.get_partition_loads()).unwrap_or_default()
    }
}
