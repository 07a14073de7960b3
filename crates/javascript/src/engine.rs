//! A QuickJS runtime and context under limits of memory, stack and time.

use std::cell::Cell;
use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_runtime::EntityError;
use rquickjs::{CaughtError, Coerced, Context, Ctx, Object, Runtime, Undefined, Value, qjs};

use crate::JavaScriptConfig;
use crate::allocator::{HeapUsage, LimitedAllocator};
use crate::host::{self, Activity};
use crate::module_table::ModuleTable;

pub(crate) const MAX_STACK_BYTES: usize = 1 << 20;
/// An interrupt costs the other instances of an isolate their work in progress. If there is any, code that has passed
/// its deadline gets this long to end by itself, while every host function throws.
const INTERRUPT_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
enum InterruptTime {
    AtOnce,
    AfterDelay,
    At(Instant),
}

pub(crate) struct Engine {
    context: Context,
    pub usage: Arc<HeapUsage>,
    interrupt_time: Rc<Cell<InterruptTime>>,
}

impl Engine {
    pub fn new(modules: &ModuleTable, config: &JavaScriptConfig) -> rquickjs::Result<Self> {
        let usage = Arc::new(HeapUsage::new(config));
        let runtime = Runtime::new_with_alloc(LimitedAllocator { usage: usage.clone() })?;
        runtime.set_max_stack_size(MAX_STACK_BYTES);
        runtime.set_loader(modules.clone(), modules.clone());
        runtime.set_host_promise_rejection_tracker(Some(Box::new(host::track_rejection)));
        let context = Context::full(&runtime)?;
        let interrupt_time = Rc::new(Cell::new(InterruptTime::AtOnce));
        let handler = InterruptHandler {
            context: context.as_raw(),
            usage: usage.clone(),
            time: interrupt_time.clone(),
        };
        runtime.set_interrupt_handler(Some(Box::new(move || handler.poll_interrupt())));
        // SAFETY: `drop` clears the pointer before the context is freed.
        unsafe { usage.set_context(context.as_raw().as_ptr()) };
        Ok(Self { context, usage, interrupt_time })
    }

    pub fn set_interrupts_delayed(&self, is_delayed: bool) {
        self.interrupt_time.set(if is_delayed { InterruptTime::AfterDelay } else { InterruptTime::AtOnce });
    }

    /// Runs `body` with host functions bound to `activity`. A passed limit wins over whatever `body` returns.
    pub fn enter<'a, T>(
        &'a self,
        activity: Activity<'a>,
        body: impl for<'js> FnOnce(&Ctx<'js>) -> rquickjs::Result<T>,
    ) -> Result<T, EntityError> {
        host::run_in_scope(activity, &self.usage, || {
            self.context.with(|ctx| {
                // SAFETY: the runtime is alive. It may have run on another thread's stack before.
                unsafe { qjs::JS_UpdateStackTop(self.context.get_runtime_ptr()) };
                let result = body(&ctx).map_err(|error| describe_error(&ctx, error));
                self.usage.apply_deferred_limit(&ctx);
                result
            })
        })
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        // SAFETY: the pointer is null.
        unsafe { self.usage.set_context(std::ptr::null_mut()) };
    }
}

struct InterruptHandler {
    context: NonNull<qjs::JSContext>,
    usage: Arc<HeapUsage>,
    time: Rc<Cell<InterruptTime>>,
}

impl InterruptHandler {
    fn is_interrupt_due(&self) -> bool {
        match self.time.get() {
            _ if self.usage.is_corrupt() => true,
            InterruptTime::AtOnce => true,
            InterruptTime::AfterDelay => {
                self.time.set(InterruptTime::At(Instant::now() + INTERRUPT_DELAY));
                false
            }
            InterruptTime::At(time) => Instant::now() >= time,
        }
    }

    /// Returning true makes QuickJS throw an error that `catch` ignores. That alone does not stop a loop: the
    /// error needs memory, and QuickJS discards it if it comes from a stack trace hook or a promise's executor.
    /// So this also provides the memory, removes the hook, and makes every further function call fail.
    fn poll_interrupt(&self) -> bool {
        // SAFETY: QuickJS calls the handler only while this thread runs the runtime's only context.
        let ctx = unsafe { Ctx::from_raw(self.context) };
        self.usage.apply_deferred_limit(&ctx);
        if !host::should_stop() || !self.is_interrupt_due() {
            self.usage.shorten_poll_interval();
            return false;
        }
        self.usage.mark_corrupt();
        self.usage.grant_reserve();
        // Each assignment calls a setter and so counts toward the next poll. A random number of them keeps a loop
        // from being polled at the same instruction every time.
        for _ in 0..rand::random_range(1..=64) {
            let error_class = ctx.globals().get::<_, Object>("Error");
            if error_class.and_then(|class| class.set("prepareStackTrace", Undefined)).is_err() {
                ctx.catch();
            }
        }
        // SAFETY: as above.
        unsafe { qjs::JS_SetMaxStackSize(qjs::JS_GetRuntime(self.context.as_ptr()), 1) };
        true
    }
}

fn describe_error(ctx: &Ctx<'_>, error: rquickjs::Error) -> EntityError {
    let convert_to_text = |value: &Value<'_>| {
        value
            .get::<Coerced<String>>()
            .map_or_else(|_| format!("uncaught {}", ctx.catch().type_name()), |text| text.0)
    };
    EntityError::new(match CaughtError::from_error(ctx, error) {
        CaughtError::Error(rquickjs::Error::WouldBlock) => "a top-level `await` never finishes".to_owned(),
        CaughtError::Error(error) => error.to_string(),
        CaughtError::Exception(exception) => {
            // The stack's first line lacks a message that was assigned after the error's creation.
            let stack = exception.stack().unwrap_or_default();
            let frames = stack.find("\n    at ").map_or("", |index| &stack[index..]);
            convert_to_text(exception.as_value()) + frames
        }
        CaughtError::Value(value) => convert_to_text(&value),
    })
}
