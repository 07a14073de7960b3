//! Access to the engine: synchronous imports, promise jobs and source positions.

use rquickjs::promise::PromiseState;
use rquickjs::{Ctx, Exception, Module, Object, Promise, Result, Value, qjs};

use super::HostObject;
use super::scope::{fail_scope, with_scope};
use super::writes::JobWrites;
use crate::builtins::BUILTIN_PREFIX;
use crate::module_table::{EXACT_NAME_PREFIX, ModuleTable};
use crate::raw::{Call, OwnedValue, RawContext, RawResult, Thrown};

pub(super) fn install_functions<'js>(host: &HostObject<'js>, modules: &ModuleTable) -> Result<()> {
    host.define("importModule", |ctx: Ctx<'js>, name: String| {
        let namespace = import_module(&ctx, &name);
        // QuickJS remembers a failed evaluation, which would break the API for the isolate's later entities.
        if namespace.is_err() && name.starts_with(BUILTIN_PREFIX) {
            fail_scope(format!("RangeError: the call stack is too deep to load {name}"));
        }
        namespace
    })?;
    host.define("isRejected", |promise: Promise<'js>| promise.state() == PromiseState::Rejected)?;
    host.define("isPending", |promise: Promise<'js>| promise.state() == PromiseState::Pending)?;
    // SAFETY: this only reads the class of a live value.
    host.define("getClassId", |value: Value<'js>| unsafe { qjs::JS_GetClassID(value.as_raw()) })?;
    host.define("getRejectTarget", get_reject_target)?;
    host.define_native(c"runJob", run_next_job)?;
    let table = modules.clone();
    host.define("resolveImport", move |ctx: Ctx<'js>, importer: String, specifier: String| {
        table.resolve_import(&ctx, &importer, &specifier)
    })?;
    let table = modules.clone();
    host.define("isCommonJs", move |name: String| table.is_commonjs(&name))?;
    let table = modules.clone();
    host.define("mapPosition", move |name: String, line: f64, column: f64| {
        table.map_position(&name, line as u32, column as u32)
    })
}

/// Returns the promise whose own `reject` function is `reject`.
fn get_reject_target<'js>(ctx: Ctx<'js>, reject: Value<'js>) -> Result<Value<'js>> {
    let (_, _, reference_reject) = ctx.promise()?;
    // SAFETY: the data of a function of that class is a `JSPromiseFunctionData`, whose first field is the promise.
    unsafe {
        let data = qjs::JS_GetOpaque(reject.as_raw(), qjs::JS_GetClassID(reference_reject.as_raw()));
        let Some(promise) = data.cast::<qjs::JSValue>().as_ref() else {
            return Err(Exception::throw_type(&ctx, "reject is not the reject function of a promise"));
        };
        let promise = qjs::JS_DupValue(ctx.as_raw().as_ptr(), *promise);
        Ok(Value::from_raw(ctx, promise))
    }
}

/// Evaluates the module `name` if this isolate has not yet done so, and returns its namespace.
pub(crate) fn import_module<'js>(ctx: &Ctx<'js>, name: &str) -> Result<Object<'js>> {
    let (importer, evaluation) = declare_importer(ctx, name)?.eval()?;
    match evaluation.result::<()>() {
        Some(result) => result.and_then(|()| importer.get("exports")),
        None => Err(Exception::throw_message(
            ctx,
            &format!("{name} has a top-level `await`, so it cannot be required"),
        )),
    }
}

fn run_next_job<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    with_scope(|scope| scope.job_writes = JobWrites::default());
    Ok(call.context.create_boolean(run_job(call.context)?))
}

/// Runs one promise job, and returns whether there was one.
pub(crate) fn run_job(context: RawContext<'_>) -> RawResult<bool> {
    // An endless chain of jobs may swallow the interrupt's exception as a rejection.
    if with_scope(|scope| scope.has_failed()) == Some(true) {
        return Err(context.throw_error("the instance has ended"));
    }
    let mut job_context = std::ptr::null_mut();
    // SAFETY: `context` proves that this thread has exclusive use of the runtime.
    match unsafe { qjs::JS_ExecutePendingJob(qjs::JS_GetRuntime(context.as_ptr()), &raw mut job_context) } {
        ..0 => Err(Thrown),
        status => Ok(status > 0),
    }
}

/// Declares a module whose export `exports` is the namespace of the module `name`. Going through an import
/// makes QuickJS reuse that module if it is already loaded.
pub(crate) fn declare_importer<'js>(ctx: &Ctx<'js>, name: &str) -> rquickjs::Result<Module<'js>> {
    let specifier = serde_json::Value::from(format!("{EXACT_NAME_PREFIX}{name}"));
    Module::declare(
        ctx.clone(),
        "pindb:importer",
        format!("import * as exports from {specifier}; export {{ exports }};"),
    )
}
