//! The handles with which `stub.fetch` passes streamed bodies between nodes.

use std::sync::Arc;

use pindb_runtime::{EntityError, StreamRouter};
use rquickjs::{Ctx, Exception, Result};

use super::HostObject;
use super::body::HostBody;
use super::entity::use_turn;
use super::scope::with_turn;

fn get_router(ctx: &Ctx<'_>) -> Result<Arc<dyn StreamRouter>> {
    with_turn(ctx, |turn| {
        turn.get_stream_router().ok_or_else(|| EntityError::new("this host cannot stream a body"))
    })
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("canExportBodies", |ctx: Ctx<'js>| {
        use_turn(&ctx, |turn| turn.get_stream_router().is_some())
    })?;
    host.define("exportBody", |ctx: Ctx<'js>, body: HostBody| match body {
        HostBody::Stream(stream) => Ok(get_router(&ctx)?.export_body(stream)),
        _ => Err(Exception::throw_type(&ctx, "expected a streamed body")),
    })?;
    host.define("importBody", |ctx: Ctx<'js>, handle: String| {
        get_router(&ctx).map(|router| HostBody::Stream(router.import_body(&handle)))
    })
}
