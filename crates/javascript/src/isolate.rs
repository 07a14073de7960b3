//! A QuickJS runtime with its own copy of the application. It serves one entity at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_runtime::{EntityError, Event, Turn};
use rquickjs::{Object, Persistent};

use crate::builtins::{COMMONJS_MODULE, DISPATCH_MODULE};
use crate::dispatch::{attach_entity, call_export, dispatch_event};
use crate::engine::Engine;
use crate::host::{self, Activity, FetchClient};
use crate::module_table::ModuleTable;
use crate::{Bundle, JavaScriptConfig};

/// The limit on the top-level code of the application's modules.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// An isolate whose heap grew by more than this is not passed on to another entity.
const MAX_REUSABLE_GROWTH_BYTES: usize = 2 << 20;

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
    /// The exports of `builtins/dispatch.ts`. Declared first, because it must be dropped before the context.
    dispatch: Persistent<Object<'static>>,
    engine: Engine,
    /// The size of the heap before the first event.
    pub startup_bytes: usize,
    is_attached: bool,
    /// Whether the last turn ended normally, with no unanswered call and no unfinished operation.
    is_idle: bool,
}

// SAFETY: the isolate holds every reference to its QuickJS runtime, so they all move together, and the runtime
// depends on its thread only through the stack limit, which `Engine::enter` updates.
unsafe impl Send for Isolate {}

impl Isolate {
    /// Creates an isolate with the built-in API and `env`'s variables, but none of the application's modules.
    fn create_empty(program: &Program) -> Result<Self, EntityError> {
        let engine = Engine::new(&program.modules, program.config.max_heap_mib)?;
        let dispatch = engine.enter(begin_startup(), |ctx| {
            host::install_functions(ctx, program)?;
            let dispatch = host::import_module(ctx, DISPATCH_MODULE)?;
            call_export::<()>(&dispatch, "setVariables", (program.variables_json.as_str(),))?;
            Ok(Persistent::save(ctx, dispatch))
        })?;
        Ok(Self { dispatch, engine, startup_bytes: 0, is_attached: false, is_idle: true })
    }

    /// Runs each CommonJS module that an ES module imports, to learn the names that it exports.
    pub fn define_facades(program: &Program) -> Result<(), EntityError> {
        Self::create_empty(program)?.engine.enter(begin_startup(), |ctx| {
            let commonjs = host::import_module(ctx, COMMONJS_MODULE)?;
            for name in program.modules.list_facade_targets() {
                program.modules.define_facade(
                    name,
                    &call_export::<Vec<String>>(&commonjs, "listNamedExports", (name,))?,
                );
            }
            Ok(())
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
                call_export(&isolate.dispatch.clone().restore(ctx)?, "registerClasses", arguments)?;
            // Jobs that top-level code left behind must not run in an entity's turn.
            while host::run_job(ctx.into())? {}
            Ok(classes_json)
        })?;
        isolate.startup_bytes = isolate.engine.get_heap_bytes();
        Ok((isolate, classes_json))
    }

    pub fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let key = (!self.is_attached).then(|| turn.get_key().clone());
        self.is_attached = true;
        self.is_idle = false;
        self.is_idle = self.engine.enter(Activity::Turn(turn), |ctx| {
            let dispatch = self.dispatch.clone().restore(ctx)?;
            if let Some(key) = key {
                attach_entity(&dispatch, &key)?;
            }
            host::clear_async_context(ctx.into());
            let is_idle = dispatch_event(&dispatch, event)?;
            host::send_responses(ctx)?;
            Ok(is_idle)
        })?;
        Ok(())
    }

    /// Ends the current entity's use of the isolate, and returns whether another entity may have it.
    pub fn detach(&mut self) -> bool {
        self.is_attached = false;
        self.is_idle && self.engine.get_heap_bytes() <= self.startup_bytes + MAX_REUSABLE_GROWTH_BYTES
    }
}

fn begin_startup<'a>() -> Activity<'a> {
    Activity::Startup { deadline: Instant::now() + STARTUP_TIMEOUT }
}
