//! The Rust functions that the built-in modules call. `builtins/host.ts` declares their types.

mod crypto;
mod encoding;
mod entity;
mod fetch;
mod json;
mod modules;
mod scope;
mod sql;
mod url;
mod web_socket;

use rquickjs::function::IntoJsFunc;
use rquickjs::{Ctx, Function, Object, Result, TypedArray};

pub(crate) use self::fetch::{FetchClient, FetchOutput};
pub(crate) use self::modules::{declare_importer, import_module, run_job};
pub(crate) use self::scope::{Activity, run_in_scope, should_stop};
use crate::isolate::Program;

pub(crate) fn install_functions(ctx: &Ctx<'_>, program: &Program) -> Result<()> {
    let host = HostObject(Object::new(ctx.clone())?);
    crypto::install_functions(&host)?;
    encoding::install_functions(&host)?;
    entity::install_functions(&host)?;
    fetch::install_functions(&host, program.fetch_client.clone())?;
    json::install_functions(&host)?;
    modules::install_functions(&host, &program.modules)?;
    sql::install_functions(&host)?;
    url::install_functions(&host)?;
    web_socket::install_functions(&host)?;
    ctx.globals().set("__pindbHost", host.0)
}

struct HostObject<'js>(Object<'js>);

impl<'js> HostObject<'js> {
    fn define<P>(&self, name: &str, function: impl IntoJsFunc<'js, P> + 'js) -> Result<()> {
        self.0.set(name, Function::new(self.0.ctx().clone(), function)?)
    }
}

/// A detached array has no bytes.
fn copy_bytes(array: &TypedArray<'_, u8>) -> Vec<u8> {
    // SAFETY: no JavaScript runs before the copy is complete, so nothing resizes or detaches the buffer.
    unsafe { array.as_bytes() }.unwrap_or_default().to_vec()
}
