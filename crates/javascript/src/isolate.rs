//! A QuickJS runtime with its own copy of the application. It serves one entity at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_runtime::{EntityError, Event, Turn};
use rquickjs::{CaughtError, Coerced, Context, Ctx, Object, Persistent, Runtime};

use crate::allocator::{HeapUsage, LimitedAllocator};
use crate::builtins::{COMMONJS_MODULE, DISPATCH_MODULE};
use crate::dispatch::{call_export, dispatch_event};
use crate::host::{self, Activity, FetchClient};
use crate::module_table::ModuleTable;
use crate::{Bundle, JavaScriptConfig};

const MAX_STACK_BYTES: usize = 1 << 20;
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
    heap: Heap,
    startup_bytes: usize,
    is_attached: bool,
    /// Whether the last turn ended normally, with no unanswered call and no unfinished operation.
    is_idle: bool,
}

// SAFETY: `dispatch` is the only field that is not `Send`. It points into the runtime that `heap` owns and that
// nothing else refers to, so the two always move together.
unsafe impl Send for Isolate {}

struct Heap {
    context: Context,
    usage: Arc<HeapUsage>,
}

impl Heap {
    fn new(program: &Program) -> rquickjs::Result<Self> {
        let usage = Arc::new(HeapUsage::new(program.config.max_heap_mib));
        let runtime = Runtime::new_with_alloc(LimitedAllocator { usage: usage.clone() })?;
        runtime.set_max_stack_size(MAX_STACK_BYTES);
        runtime.set_loader(program.modules.clone(), program.modules.clone());
        runtime.set_interrupt_handler(Some(Box::new(host::should_stop)));
        runtime.set_host_promise_rejection_tracker(Some(Box::new(|ctx, promise, reason, is_handled| {
            if call_export::<()>(&ctx.globals(), "__pindbTrackRejection", (promise, reason, is_handled))
                .is_err()
            {
                // The stack or the heap is exhausted, which costs only a log message here.
                ctx.catch();
            }
        })));
        Ok(Self { context: Context::full(&runtime)?, usage })
    }

    /// Runs `body` with host functions bound to `activity`. A passed limit wins over whatever `body` returns.
    fn enter<'a, T>(
        &'a self,
        activity: Activity<'a>,
        body: impl for<'js> FnOnce(&Ctx<'js>) -> rquickjs::Result<T>,
    ) -> Result<T, EntityError> {
        host::run_in_scope(activity, &self.usage, || {
            self.context.with(|ctx| body(&ctx).map_err(|error| describe_error(&ctx, error)))
        })
    }
}

fn describe_error(ctx: &Ctx<'_>, error: rquickjs::Error) -> EntityError {
    let convert_to_text = |value: &rquickjs::Value<'_>| {
        value
            .get::<Coerced<String>>()
            .map_or_else(|_| format!("uncaught {}", ctx.catch().type_name()), |text| text.0)
    };
    EntityError::new(match CaughtError::from_error(ctx, error) {
        CaughtError::Error(rquickjs::Error::WouldBlock) => "a top-level `await` never finishes".to_owned(),
        CaughtError::Error(error) => error.to_string(),
        CaughtError::Exception(exception) => {
            exception.stack().unwrap_or_else(|| convert_to_text(exception.as_value()))
        }
        CaughtError::Value(value) => convert_to_text(&value),
    })
}

impl Isolate {
    /// Creates an isolate with the built-in API and `env`'s variables, but none of the application's modules.
    fn create_empty(program: &Program) -> Result<Self, EntityError> {
        let heap = Heap::new(program)?;
        let dispatch = heap.enter(begin_startup(), |ctx| {
            host::install_functions(ctx, program)?;
            let dispatch = host::import_module(ctx, DISPATCH_MODULE)?;
            call_export::<()>(&dispatch, "setVariables", (program.variables_json.as_str(),))?;
            Ok(Persistent::save(ctx, dispatch))
        })?;
        Ok(Self { dispatch, heap, startup_bytes: 0, is_attached: false, is_idle: true })
    }

    /// Runs each CommonJS module that an ES module imports, to learn the names that it exports.
    pub fn define_facades(program: &Program) -> Result<(), EntityError> {
        Self::create_empty(program)?.heap.enter(begin_startup(), |ctx| {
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
        let classes_json = isolate.heap.enter(begin_startup(), |ctx| {
            let (module, evaluation) = host::declare_importer(ctx, &program.main)?.eval()?;
            evaluation.finish::<()>()?;
            let arguments = (module.get::<_, Object>("exports")?, program.bindings.clone());
            let classes_json =
                call_export(&isolate.dispatch.clone().restore(ctx)?, "registerClasses", arguments)?;
            // Jobs that top-level code left behind must not run in an entity's turn.
            while host::run_job(ctx.clone())? {}
            Ok(classes_json)
        })?;
        isolate.startup_bytes = isolate.heap.usage.get_byte_count();
        Ok((isolate, classes_json))
    }

    pub fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let key = (!self.is_attached).then(|| turn.get_key().clone());
        self.is_attached = true;
        self.is_idle = false;
        self.is_idle = self.heap.enter(Activity::Turn(turn), |ctx| {
            let dispatch = self.dispatch.clone().restore(ctx)?;
            if let Some(key) = key {
                call_export::<()>(&dispatch, "attachEntity", (key.class(), key.name()))?;
            }
            dispatch_event(&dispatch, event)
        })?;
        Ok(())
    }

    /// Ends the current entity's use of the isolate, and returns whether another entity may have it.
    pub fn detach(&mut self) -> bool {
        self.is_attached = false;
        self.is_idle && self.heap.usage.get_byte_count() <= self.startup_bytes + MAX_REUSABLE_GROWTH_BYTES
    }
}

fn begin_startup<'a>() -> Activity<'a> {
    Activity::Startup { deadline: Instant::now() + STARTUP_TIMEOUT }
}
