//! A QuickJS runtime with its own copy of the application. It holds many instances, and runs one turn at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_runtime::{Answer, CallId, EntityError, Event, RemainingCode, Turn};
use rquickjs::{CatchResultExt, Object};

use crate::builtins::{COMMONJS_MODULE, DISPATCH_MODULE};
use crate::dispatch::{Dispatcher, call_export};
use crate::engine::Engine;
use crate::host::{self, Activity, FetchClient, ForeignEffects, ForeignFunctions};
use crate::module_table::ModuleTable;
use crate::{Bundle, JavaScriptConfig};

/// The limit on the top-level code of the application's modules.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);

/// A failover resets many instances at once, and each search collects the whole heap.
const MAX_SEARCHED_HEAP_BYTES: usize = 8 << 20;

/// What all isolates of one application share.
pub(crate) struct Program {
    pub modules: ModuleTable,
    pub fetch_client: Arc<FetchClient>,
    pub config: JavaScriptConfig,
    main: String,
    bindings: BTreeMap<String, String>,
    variables_json: String,
}

impl Program {
    pub fn new(bundle: &Bundle, config: &JavaScriptConfig) -> Self {
        Self {
            modules: ModuleTable::new(bundle),
            fetch_client: Arc::new(FetchClient::new(config)),
            config: config.clone(),
            main: bundle.main.clone(),
            bindings: bundle.bindings.clone(),
            variables_json: serde_json::Value::from_iter(bundle.variables.clone()).to_string(),
        }
    }
}

pub(crate) struct Isolate {
    /// These two are declared first, because they must be dropped before the context.
    dispatcher: Dispatcher,
    foreign_functions: ForeignFunctions,
    engine: Engine,
    /// The size of the heap before the first event.
    pub startup_bytes: usize,
    /// Whether the latest turn has failed, and may have left its state in the built-ins.
    was_turn_aborted: bool,
    /// The instances whose sessions the next turn closes.
    pub closed_instance_ids: Vec<u64>,
    /// For some of them, the ids of the calls whose functions are revoked first.
    pub revoked_call_ids: BTreeMap<u64, Vec<u64>>,
    /// The instances for which the last turn has caused promise jobs or run a function, also if it then failed.
    pub woken_instance_ids: Vec<u64>,
    pub has_other_busy_instances: bool,
    /// The number of turns that have written or sent anything.
    writing_turn_count: u64,
    /// It stays set after a panic.
    is_in_turn: bool,
}

/// What an instance's turns have shown about it.
#[derive(Default)]
pub(crate) struct InstanceState {
    /// Greater than 0.
    pub id: u64,
    pub has_session: bool,
    /// Whether the instance has an unanswered call or an unfinished operation, or its last turn was aborted.
    pub is_busy: bool,
    pub has_discarded_code: bool,
    pub had_busy_neighbors: bool,
    /// The call that has both begun and ended in the latest turn, unless that has left a function alive.
    pub single_turn_call_id: Option<CallId>,
    /// Greater than the id of each call that the instance has begun.
    pub end_call_id: u64,
    pub foreign_effects: Option<ForeignEffects>,
    /// The net growth of the heap during the instance's turns.
    pub heap_bytes: usize,
    /// The isolate's `writing_turn_count` when the instance was last idle, plus its own such turns since.
    expected_writing_turn_count: u64,
}

impl InstanceState {
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }
}

// SAFETY: the isolate holds every reference to its QuickJS runtime, so they all move together, and the runtime
// depends on its thread only through the stack limit, which `Engine::enter` updates.
unsafe impl Send for Isolate {}

impl Isolate {
    /// Creates an isolate with the built-in API and `env`'s variables, but none of the application's modules.
    fn create_empty(program: &Program) -> Result<Self, EntityError> {
        let engine = Engine::new(&program.modules, &program.config)?;
        let dispatcher = engine.enter(begin_startup(), |ctx| {
            host::install_functions(ctx, program)?;
            let dispatch = host::import_module(ctx, DISPATCH_MODULE)?;
            call_export::<()>(&dispatch, "setVariables", (program.variables_json.as_str(),))?;
            Ok(Dispatcher::new(&dispatch)?)
        })?;
        Ok(Self {
            dispatcher,
            foreign_functions: ForeignFunctions::default(),
            engine,
            startup_bytes: 0,
            was_turn_aborted: false,
            closed_instance_ids: Vec::new(),
            revoked_call_ids: BTreeMap::new(),
            woken_instance_ids: Vec::new(),
            has_other_busy_instances: false,
            writing_turn_count: 0,
            is_in_turn: false,
        })
    }

    /// Runs each CommonJS module that an ES module imports, to learn the names that it exports.
    pub fn define_facades(program: &Program) -> Result<(), EntityError> {
        Self::create_empty(program)?.engine.enter(begin_startup(), |ctx| {
            let commonjs = host::import_module(ctx, COMMONJS_MODULE)?;
            let define_facade = |name: &str| {
                let export_names = call_export::<Vec<String>>(&commonjs, "listNamedExports", (name,))?;
                program.modules.define_facade(name, &export_names);
                Ok(())
            };
            let (mut targets, mut previous_count) = (program.modules.list_facade_targets(), None);
            loop {
                targets.retain(|name| define_facade(name).catch(ctx).is_err());
                if targets.is_empty() || previous_count.replace(targets.len()) == Some(targets.len()) {
                    return targets.into_iter().try_for_each(define_facade);
                }
                // A target may need a global that an ES module defines. Modules that need a missing facade fail here.
                for name in program.modules.list_es_modules() {
                    let evaluation =
                        host::declare_importer(ctx, name).and_then(|module| module.eval()?.1.finish::<()>());
                    drop(evaluation.catch(ctx));
                }
            }
        })
    }

    /// Evaluates the application. Also returns the JSON of each class's name, methods and migrations.
    pub fn create(program: &Program) -> Result<(Self, String), EntityError> {
        let mut isolate = Self::create_empty(program)?;
        let classes_json = isolate.engine.enter(begin_startup(), |ctx| {
            let (module, evaluation) = host::declare_importer(ctx, &program.main)?.eval()?;
            evaluation.finish::<()>()?;
            let arguments = (module.get::<_, Object>("exports")?, program.bindings.clone());
            let classes_json =
                call_export(&isolate.dispatcher.get_namespace(ctx.into())?, "registerClasses", arguments)?;
            // Jobs that top-level code left behind must not run in an entity's turn.
            while host::run_job(ctx.into())? {}
            Ok(classes_json)
        })?;
        isolate.startup_bytes = isolate.engine.usage.get_byte_count();
        isolate.engine.usage.end_turn();
        isolate.engine.usage.update_charge();
        Ok((isolate, classes_json))
    }

    /// Runs the JavaScript of one turn. The caller commits it by sending the answers.
    pub fn run_turn(
        &mut self,
        instance: &mut InstanceState,
        event: Event<'_>,
        turn: &mut dyn Turn,
    ) -> Result<Vec<Answer>, EntityError> {
        let new_key = (!std::mem::replace(&mut instance.has_session, true)).then(|| turn.get_key().clone());
        let was_idle = !instance.is_busy;
        if was_idle {
            instance.expected_writing_turn_count = self.writing_turn_count;
        }
        instance.single_turn_call_id = match event {
            Event::Call { call_id, .. } | Event::Alarm { call_id, .. } | Event::WebSocket { call_id, .. } => {
                Some(call_id)
            }
            Event::OperationCompleted { .. } => None,
        };
        if let Some(call_id) = instance.single_turn_call_id {
            instance.end_call_id = instance.end_call_id.max(call_id.0 + 1);
        }
        (self.is_in_turn, instance.is_busy) = (true, true);
        instance.had_busy_neighbors = self.has_other_busy_instances;
        self.engine.set_interrupts_delayed(self.has_other_busy_instances);
        let mut woken_instance_ids = Vec::new();
        // The effect of a function in another instance must not count as that of a new or a read-only call.
        let can_report_effect = instance.single_turn_call_id.is_none() && turn.get_read_only_call().is_none();
        let get_growth_bytes = || self.engine.usage.get_byte_count().saturating_sub(self.startup_bytes);
        let result = self.engine.enter(Activity::Turn { instance_id: instance.id, turn }, |ctx| {
            let (context, dispatcher) = (ctx.into(), &mut self.dispatcher);
            if self.was_turn_aborted {
                call_export::<()>(&dispatcher.get_namespace(context)?, "clearTurn", ())?;
            }
            if !self.revoked_call_ids.is_empty() {
                host::revoke_functions(ctx, dispatcher, std::mem::take(&mut self.revoked_call_ids))
                    .inspect_err(|_| self.engine.usage.mark_corrupt())?;
            }
            self.closed_instance_ids
                .iter()
                .for_each(|&closed_id| self.foreign_functions.remove_instance(closed_id));
            self.closed_instance_ids
                .iter()
                .try_for_each(|&closed_id| dispatcher.close_session(context, closed_id))?;
            // Another instance's turn may have collected this one's garbage, so `heap_bytes` can be too high.
            let neighbor_bytes = get_growth_bytes().saturating_sub(instance.heap_bytes);
            self.engine.usage.begin_turn(self.startup_bytes, neighbor_bytes);
            dispatcher.enter_session(context, instance.id, new_key.as_ref())?;
            self.foreign_functions.begin_turn(ctx, dispatcher, instance.id, was_idle)?;
            if can_report_effect && self.foreign_functions.take_new_effect(ctx, dispatcher, instance.id)? {
                host::use_turn(ctx, |turn| turn.report_foreign_effect())?;
            }
            let is_idle = dispatcher.dispatch_event(context, event, was_idle);
            instance.single_turn_call_id.take_if(|_| is_idle.is_ok() && host::has_new_functions(context));
            instance.heap_bytes = get_growth_bytes().saturating_sub(neighbor_bytes);
            let output = host::take_turn_output(ctx);
            instance.has_discarded_code |= output.has_discarded_code;
            self.writing_turn_count += u64::from(output.has_writes);
            instance.expected_writing_turn_count += u64::from(output.has_writes);
            woken_instance_ids = output.woken_instance_ids;
            self.foreign_functions.end_turn(
                ctx,
                instance,
                matches!(is_idle, Ok(true)),
                &mut woken_instance_ids,
            );
            Ok((is_idle?, output.answers))
        });
        (self.is_in_turn, self.woken_instance_ids) = (false, woken_instance_ids);
        self.closed_instance_ids.clear();
        self.was_turn_aborted = result.is_err();
        let has_passed_heap_limit = result.is_err() && self.engine.usage.is_exhausted();
        self.engine.usage.end_turn();
        if has_passed_heap_limit && !(self.has_other_busy_instances && self.try_free_instance(instance.id)) {
            self.engine.usage.mark_corrupt();
        }
        if result.is_err() && self.record_aborted_functions(instance.id) {
            instance.single_turn_call_id = None;
        }
        if !self.is_corrupt() {
            self.engine.usage.update_charge();
        }
        let (is_idle, answers) = result?;
        instance.is_busy = !is_idle;
        instance
            .single_turn_call_id
            .take_if(|call_id| answers.iter().all(|answer| answer.call_id != *call_id));
        Ok(answers)
    }

    /// Returns whether the aborted turn may have left a function alive.
    fn record_aborted_functions(&mut self, instance_id: u64) -> bool {
        if self.is_corrupt() || !self.dispatcher.has_session(instance_id) {
            return false;
        }
        let result = self.engine.enter(begin_startup(), |ctx| {
            self.dispatcher.enter_session(ctx.into(), instance_id, None)?;
            call_export(&self.dispatcher.get_namespace(ctx.into())?, "recordAbortedFunctions", ())
        });
        result.unwrap_or(true)
    }

    /// Searches the heap outside an instance for the functions that its calls with `call_ids` have created.
    pub fn find_remaining_code(
        &mut self,
        instance_id: u64,
        call_ids: &[CallId],
    ) -> BTreeMap<CallId, RemainingCode> {
        if self.is_corrupt() {
            return BTreeMap::new();
        }
        let is_searchable = self.engine.usage.get_byte_count() < MAX_SEARCHED_HEAP_BYTES;
        let max_heap_bytes = if is_searchable { 2 * MAX_SEARCHED_HEAP_BYTES } else { 0 };
        let raw_call_ids: Vec<_> = call_ids.iter().map(|call_id| call_id.0).collect();
        let result = self.engine.enter(begin_startup(), |ctx| {
            let namespace = self.dispatcher.get_namespace(ctx.into())?;
            if self.was_turn_aborted {
                call_export::<()>(&namespace, "clearTurn", ())?;
            }
            // The session of an instance that has passed the heap limit is closed, so its functions are not known.
            if !self.dispatcher.has_session(instance_id) {
                return Err(rquickjs::Error::Unknown);
            }
            self.dispatcher.enter_session(ctx.into(), instance_id, None)?;
            host::clear_async_context(ctx.into());
            call_export::<Vec<Option<String>>>(
                &namespace,
                "findCodeOutsideInstance",
                (raw_call_ids, max_heap_bytes),
            )
        });
        let get_remaining_code =
            |index: usize| match result.as_ref().map(|matches| matches.get(index)?.as_deref()) {
                Ok(None) => RemainingCode::Absent,
                Ok(Some("found")) if is_searchable => RemainingCode::Found,
                Ok(Some(_)) if is_searchable => RemainingCode::Probable,
                _ => RemainingCode::Possible,
            };
        call_ids.iter().copied().zip((0..).map(get_remaining_code)).collect()
    }

    /// Whether another instance has written or sent anything since `instance` was last idle.
    pub fn has_other_writes(&self, instance: &InstanceState) -> bool {
        self.writing_turn_count != instance.expected_writing_turn_count
    }

    /// Frees an instance's memory at once, without ending the isolate. Returns whether that succeeded.
    fn try_free_instance(&mut self, instance_id: u64) -> bool {
        if self.is_corrupt() {
            return false;
        }
        let result = self.engine.enter(begin_startup(), |ctx| {
            Ok(self.dispatcher.close_session(ctx.into(), instance_id).map(|()| ctx.run_gc())?)
        });
        result.is_ok()
    }

    pub fn get_growth_bytes(&self) -> usize {
        self.engine.usage.get_byte_count().saturating_sub(self.startup_bytes)
    }

    /// Whether no more code may run in the isolate.
    pub fn is_corrupt(&self) -> bool {
        self.is_in_turn || self.engine.usage.is_corrupt()
    }
}

fn begin_startup<'a>() -> Activity<'a> {
    Activity::Startup { deadline: Instant::now() + STARTUP_TIMEOUT }
}
