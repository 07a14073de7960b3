//! The handles with which `stub.fetch` passes streamed bodies between nodes.

use std::sync::Arc;

use pindb_protocol::ProtocolVersion;
use pindb_runtime::{EntityError, StreamRouter, create_body_pipe};
use rquickjs::convert::List;
use rquickjs::{Ctx, Exception, Result};

use super::HostObject;
use super::body::{BodySource, HostBody, Resource};
use super::entity::use_turn;
use super::scope::{with_scope, with_turn};

/// A buffered body is copied and encoded several times in the heap.
const HEAP_TO_BUFFERED_BODY_RATIO: usize = 8;

fn get_router(ctx: &Ctx<'_>) -> Result<Arc<dyn StreamRouter>> {
    with_turn(ctx, |turn| {
        turn.get_stream_router().ok_or_else(|| EntityError::new("this host cannot stream a body"))
    })
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("canExportBodies", |ctx: Ctx<'js>| {
        use_turn(&ctx, |turn| turn.get_stream_router().is_some())
    })?;
    host.define("hasProtocolV5", |ctx: Ctx<'js>| {
        use_turn(&ctx, |turn| {
            turn.get_stream_router().is_some_and(|router| router.get_cluster_version() >= ProtocolVersion::V5)
        })
    })?;
    host.define("limitBufferedBody", |source: BodySource| {
        let max_heap_mib = with_scope(|scope| scope.heap_usage.get_max_mib()).unwrap_or_default();
        let max_mib = max_heap_mib.div_ceil(HEAP_TO_BUFFERED_BODY_RATIO);
        BodySource { limit: Some(("javascript.max_heap_mib / 8", max_mib)), ..source }
    })?;
    host.define("exportAbortSignal", |ctx: Ctx<'js>| {
        let (sink, stream) = create_body_pipe();
        get_router(&ctx).map(|router| List((Resource::Sink(sink), router.export_body(stream))))
    })?;
    host.define("watchAbortSignal", |ctx: Ctx<'js>, handle: String| {
        get_router(&ctx).map(|router| HostBody::Stream(router.watch_body_end(&handle)))
    })?;
    host.define("exportBody", |ctx: Ctx<'js>, body: HostBody| match body {
        HostBody::Stream(stream) => Ok(get_router(&ctx)?.export_body(stream)),
        _ => Err(Exception::throw_type(&ctx, "expected a streamed body")),
    })?;
    host.define("importBody", |ctx: Ctx<'js>, handle: String| {
        get_router(&ctx).map(|router| HostBody::Stream(router.import_body(&handle)))
    })
}
