//! The application: entities that run scripts on a ledger in SQLite, and report what they do to the checkers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pindb_runtime::rusqlite::OptionalExtension;
use pindb_runtime::{
    Application, CallId, ClassDefinition, Entity, EntityError, Event, NativeApplication, OperationId,
    OperationOutput, StepState, TaskOutput, Turn,
};

use super::observer::HostObserver;
use super::script::{Script, ScriptStep};
use crate::checkers::{CallStart, LedgerEntry, Version};

/// Each runs a script. Flow control treats each method separately.
pub(super) const METHOD: &str = "run";
pub(super) const DURABLE_METHOD: &str = "runDurably";
pub(super) const OVERLOADED_METHOD: &str = "runInOverload";

pub(super) fn create_application(observer: &Arc<HostObserver>) -> Arc<dyn Application> {
    let definition = ClassDefinition {
        name: "Entity".into(),
        methods: [METHOD.into(), DURABLE_METHOD.into(), OVERLOADED_METHOD.into()].into(),
        migrations: vec!["CREATE TABLE ledger (sequence INTEGER PRIMARY KEY, digest INTEGER)".into()],
        durable_methods: [DURABLE_METHOD.into()].into(),
        ..ClassDefinition::default()
    };
    let observer = observer.clone();
    let application = NativeApplication::default()
        .with_class(super::deletions::create_class(&observer.simulator))
        .with_class(super::messages::create_class(&observer.simulator))
        .with_class(super::stale_reads::create_class(&observer.simulator));
    Arc::new(application.with_entity_factory(definition, move |_| {
        Box::new(LedgerEntity { observer: observer.clone(), waiting_calls: BTreeMap::new() })
    }))
}

struct RunningCall {
    id: CallId,
    script: Script,
    next_step_index: usize,
    /// Set while the call waits for a sync, whose completion reveals this observation to be durable.
    sync_observation_index: Option<usize>,
}

struct LedgerEntity {
    observer: Arc<HostObserver>,
    waiting_calls: BTreeMap<OperationId, RunningCall>,
}

fn read_version(turn: &mut dyn Turn) -> Result<Version, EntityError> {
    let mut select = turn.get_session()?.prepare("SELECT * FROM ledger ORDER BY sequence DESC LIMIT 1")?;
    let row = select.query_one([], |row| <(i64, i64)>::try_from(row)).optional()?.unwrap_or_default();
    Ok(Version { sequence: row.0 as u64, digest: row.1 as u64 })
}

impl LedgerEntity {
    fn append_entry(&self, turn: &mut dyn Turn, entry: LedgerEntry) -> Result<(), EntityError> {
        let (simulator, parent) = (&self.observer.simulator, read_version(turn)?);
        let version = Version { sequence: parent.sequence + 1, digest: simulator.fork_random().u64(..) };
        let row = [version.sequence as i64, version.digest as i64];
        turn.get_session()?.prepare("INSERT INTO ledger VALUES (?, ?)")?.execute(row)?;
        simulator.histories.lock().entry(turn.get_key().clone()).or_default().record_write(parent, version);
        simulator.calls.lock().record_entry(version, entry);
        Ok(())
    }

    fn observe_ledger(&self, turn: &mut dyn Turn) -> Result<usize, EntityError> {
        let version = read_version(turn)?;
        Ok(self.observer.record_observation(turn.get_key(), version))
    }

    /// Returns the operation that the call must wait for, if any.
    fn run_step(
        &self,
        call: &mut RunningCall,
        turn: &mut dyn Turn,
    ) -> Result<Option<OperationId>, EntityError> {
        let (call_id, step_index) = (call.script.call_id, call.next_step_index);
        call.next_step_index += 1;
        match call.script.steps[step_index].clone() {
            ScriptStep::Write { alarm_delay_ms } => {
                if call.script.is_durable {
                    let name = step_index.to_string();
                    let StepState::Pending { .. } = turn.begin_step(call.id, &name)? else { return Ok(None) };
                    turn.finish_step(call.id, &name, "null")?;
                }
                let alarm_time_ms = alarm_delay_ms.map(|delay_ms| turn.get_wall_time_ms() + delay_ms);
                if alarm_time_ms.is_some() {
                    turn.set_alarm_time_ms(alarm_time_ms);
                }
                self.append_entry(turn, LedgerEntry::Write { call_id, step_index, alarm_time_ms })
                    .map(|()| None)
            }
            ScriptStep::Compute { duration_ms } => {
                self.observer.use_cpu_time(Duration::from_millis(duration_ms));
                Ok(None)
            }
            ScriptStep::Sleep { duration_ms, blocks_events } => {
                turn.set_events_blocked(blocks_events);
                turn.start_timer(Duration::from_millis(duration_ms)).map(Some)
            }
            ScriptStep::Sync => {
                call.sync_observation_index = Some(self.observe_ledger(turn)?);
                turn.start_sync().map(Some)
            }
            ScriptStep::Task { is_awaited } => {
                let (simulator, observation_index) =
                    (self.observer.simulator.clone(), self.observe_ledger(turn)?);
                let task = async move {
                    simulator.check_output(observation_index, CallStart::default());
                    simulator.report_result(simulator.calls.lock().check_task(call_id, step_index));
                    tokio::time::sleep(Duration::from_millis(call_id % 20)).await;
                    Box::new(()) as TaskOutput
                };
                Ok(is_awaited.then_some(turn.start_task(task.boxed())?))
            }
            ScriptStep::Call { entity_index, mut script, is_awaited } => {
                script.sender_observation_index = Some(self.observe_ledger(turn)?);
                let key = self.observer.settings.create_key(entity_index);
                Ok(is_awaited.then_some(turn.call_entity(key, METHOD, script.encode_arguments())?))
            }
            ScriptStep::Fail | ScriptStep::Reset => Err(EntityError::new("the script fails at this step")),
        }
    }

    fn continue_call(&mut self, mut call: RunningCall, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let simulator = &self.observer.simulator;
        simulator.report_result(simulator.calls.lock().check_execution(call.script.call_id));
        if call.script.is_durable {
            simulator.calls.lock().limit_durable_writes(call.script.call_id, call.script.count_writes());
        }
        while call.next_step_index < call.script.steps.len() {
            let is_reset = matches!(call.script.steps[call.next_step_index], ScriptStep::Reset);
            match self.run_step(&mut call, turn) {
                Ok(None) => {}
                Ok(Some(operation_id)) => {
                    self.waiting_calls.insert(operation_id, call);
                    return Ok(());
                }
                Err(error) if is_reset => return Err(error),
                Err(error) => {
                    simulator.calls.lock().limit_durable_writes(call.script.call_id, 0);
                    return self.fail_call(call.id, error, turn);
                }
            }
        }
        let observation_index = self.observe_ledger(turn)?;
        turn.respond(call.id, Ok(observation_index.to_string().into()));
        Ok(())
    }

    fn fail_call(&self, call_id: CallId, error: EntityError, turn: &mut dyn Turn) -> Result<(), EntityError> {
        turn.roll_back();
        self.observer.simulator.calls.lock().end_transaction(None);
        turn.set_events_blocked(false);
        turn.respond(call_id, Err(error));
        Ok(())
    }

    fn run_turn(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let simulator = &self.observer.simulator;
        match event {
            Event::Call { call_id, arguments, .. } => {
                let script = Script::decode_arguments(arguments.as_bytes());
                let call =
                    RunningCall { id: call_id, script, next_step_index: 0, sync_observation_index: None };
                self.continue_call(call, turn)
            }
            Event::OperationCompleted { operation_id, output } => {
                let Some(mut call) = self.waiting_calls.remove(&operation_id) else { return Ok(()) };
                // While events are blocked, only the call that blocked them can continue.
                turn.set_events_blocked(false);
                match (output, call.sync_observation_index.take()) {
                    (OperationOutput::EntityCall(Err(error)), _) => {
                        return self.fail_call(call.id, error.into(), turn);
                    }
                    (OperationOutput::Synced, Some(index)) => {
                        _ = simulator.check_output(index, CallStart::default())
                    }
                    _ => {}
                }
                self.continue_call(call, turn)
            }
            Event::Alarm { call_id, retry_count } => {
                simulator.increment_counter("alarm_runs");
                let time_ms = turn.get_wall_time_ms();
                self.append_entry(turn, LedgerEntry::AlarmRun { time_ms })?;
                if retry_count == 0 && simulator.fork_random().u8(..4) == 0 {
                    return self.fail_call(
                        call_id,
                        EntityError::new("the alarm's first attempt fails"),
                        turn,
                    );
                }
                turn.respond(call_id, Ok(Default::default()));
                Ok(())
            }
            _ => Err(EntityError::new("the entity has no handler for this event")),
        }
    }
}

impl Entity for LedgerEntity {
    fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        self.observer.simulator.calls.lock().begin_turn();
        let result = self.run_turn(event, turn);
        result.inspect_err(|_| self.observer.simulator.calls.lock().end_transaction(None))
    }
}
