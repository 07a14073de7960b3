//! The bodies of HTTP messages, as they enter and leave an isolate.

use std::cell::RefCell;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use pindb_protocol::Mutation;
use pindb_runtime::{BodyError, BodySink, BodyStream, TransferMemory, create_body_pipe};
use rquickjs::class::{JsClass, Readable, Trace, Tracer};
use rquickjs::convert::List;
use rquickjs::{Class, Constructor, Ctx, Exception, FromJs, IntoJs, JsLifetime, Result, TypedArray, Value};

use super::scope::{check_native_size, count_outgoing_message, with_scope, with_turn};
use super::tasks::{TaskError, TaskKind, start_task};
use super::{HostObject, copy_bytes};

/// A read merges the chunks that have already arrived, until it has this much.
const MERGED_CHUNK_BYTES: usize = 64 << 10;

/// `HostBody` of `builtins/body-host.ts`. The conversion from JavaScript takes a stream out of its handle.
pub(crate) enum HostBody {
    Empty,
    Bytes(Bytes),
    Stream(BodyStream),
}

/// A stream that JavaScript can read.
pub(super) struct BodySource {
    pub stream: BodyStream,
    /// Counts what a read buffers.
    pub memory: Option<TransferMemory>,
    /// The setting that limits a read of the whole body, and its value in MiB. The default is the heap's limit.
    pub limit: Option<(&'static str, usize)>,
}

pub(super) enum Resource {
    Source(BodySource),
    Sink(BodySink),
}

/// An opaque JavaScript object that owns a resource.
pub(super) struct Handle(RefCell<Option<Resource>>);

impl<'js> Trace<'js> for Handle {
    fn trace<'a>(&self, _tracer: Tracer<'a, 'js>) {}
}

// SAFETY: the type has no lifetime.
unsafe impl JsLifetime<'_> for Handle {
    type Changed<'to> = Self;
}

impl<'js> JsClass<'js> for Handle {
    const NAME: &'static str = "BodyHandle";
    type Mutable = Readable;

    fn constructor(_ctx: &Ctx<'js>) -> Result<Option<Constructor<'js>>> {
        Ok(None)
    }
}

impl<'js> IntoJs<'js> for Resource {
    fn into_js(self, ctx: &Ctx<'js>) -> Result<Value<'js>> {
        Class::instance(ctx.clone(), Handle(Some(self).into())).map(Class::into_value)
    }
}

impl<'js> IntoJs<'js> for BodySource {
    fn into_js(self, ctx: &Ctx<'js>) -> Result<Value<'js>> {
        Resource::Source(self).into_js(ctx)
    }
}

impl<'js> FromJs<'js> for BodySource {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> Result<Self> {
        match Class::<Handle>::from_js(ctx, value)?.borrow().0.take() {
            Some(Resource::Source(source)) => Ok(source),
            _ => Err(Exception::throw_type(ctx, "the body has already been read")),
        }
    }
}

impl<'js> IntoJs<'js> for HostBody {
    fn into_js(self, ctx: &Ctx<'js>) -> Result<Value<'js>> {
        match self {
            Self::Empty => ().into_js(ctx),
            Self::Bytes(bytes) => TypedArray::<u8>::new_copy(ctx.clone(), bytes).map(TypedArray::into_value),
            Self::Stream(stream) => BodySource { stream, memory: None, limit: None }.into_js(ctx),
        }
    }
}

impl<'js> FromJs<'js> for HostBody {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> Result<Self> {
        Ok(match value.as_object().map(|object| object.as_typed_array::<u8>()) {
            None => Self::Empty,
            Some(Some(array)) => Self::Bytes(copy_bytes(array).into()),
            Some(None) => Self::Stream(BodySource::from_js(ctx, value)?.stream),
        })
    }
}

impl BodySource {
    /// Returns the next bytes, and the rest of the body unless it has ended.
    async fn read_chunk(mut self) -> std::result::Result<List<(HostBody, Option<Self>)>, TaskError> {
        let Some(first_chunk) = self.stream.next().await.transpose()? else {
            return Ok(List((HostBody::Empty, None)));
        };
        let (mut bytes, mut has_ended) = (Vec::from(first_chunk), false);
        while bytes.len() < MERGED_CHUNK_BYTES && !has_ended {
            match self.stream.next().now_or_never() {
                Some(Some(Ok(chunk))) => bytes.extend_from_slice(&chunk),
                Some(Some(Err(error))) => {
                    self.stream = stream::iter([Err(error)]).boxed();
                    break;
                }
                Some(None) => has_ended = true,
                None => break,
            }
        }
        Ok(List((HostBody::Bytes(bytes.into()), (!has_ended).then_some(self))))
    }

    /// Buffers the rest of the body. The result owns `memory`.
    pub async fn read_to_end(
        mut stream: BodyStream,
        mut memory: TransferMemory,
        (setting, max_mib): (&str, usize),
    ) -> std::result::Result<HostBody, TaskError> {
        let mut bytes = Vec::new();
        while let Some(chunk) = stream.next().await.transpose()? {
            if bytes.len() + chunk.len() > max_mib.saturating_mul(1 << 20) {
                return Err(format!("the body exceeds {setting} = {max_mib}; read it as a stream").into());
            }
            // Transfers that waited for memory with a part of their bodies could block each other.
            (memory.reserve_bytes(chunk.len()))
                .map_err(|error| TaskError::from_refusal("the response was dropped", &error))?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(HostBody::Bytes(Bytes::from_owner(CountedBytes { bytes, _memory: memory })))
    }
}

struct CountedBytes {
    bytes: Vec<u8>,
    _memory: TransferMemory,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Fails the stream when it is dropped, unless that has ended.
struct SinkGuard(BodySink);

impl Drop for SinkGuard {
    fn drop(&mut self) {
        self.0.end(Err(BodyError::incomplete()));
    }
}

pub(super) fn get_sink<'js>(handle: &Class<'js, Handle>) -> Result<BodySink> {
    match &*handle.borrow().0.borrow() {
        Some(Resource::Sink(sink)) => Ok(sink.clone()),
        _ => Err(Exception::throw_type(handle.ctx(), "the handle is not a sink")),
    }
}

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("decodeText", |ctx: Ctx<'js>, array: TypedArray<'js, u8>| {
        let bytes = copy_bytes(&array);
        let text = encoding_rs::UTF_8.decode_with_bom_removal(&bytes).0;
        check_native_size(&ctx, text.len())?;
        rquickjs::String::from_str(ctx, &text)
    })?;
    host.define("closeSource", |handle: Class<'js, Handle>| drop(handle.borrow().0.take()))?;
    host.define("startChunkRead", |ctx: Ctx<'js>, source: BodySource| {
        start_task(&ctx, TaskKind::Wait, source.read_chunk())
    })?;
    host.define("startWholeRead", |ctx: Ctx<'js>, source: BodySource| {
        let memory =
            with_turn(&ctx, |turn| Ok(source.memory.unwrap_or_else(|| turn.create_transfer_memory())))?;
        let max_heap_mib = with_scope(|scope| scope.heap_usage.get_max_mib()).unwrap_or_default();
        let limit = source.limit.unwrap_or(("javascript.max_heap_mib", max_heap_mib));
        start_task(&ctx, TaskKind::Wait, BodySource::read_to_end(source.stream, memory, limit))
    })?;
    host.define("openPipe", |ctx: Ctx<'js>| {
        let (sink, stream) = create_body_pipe();
        let guard = SinkGuard(sink.clone());
        let operation_id = start_task(&ctx, TaskKind::Wait, async move {
            guard.0.wait_until_closed().await;
            Ok(())
        });
        Ok::<_, rquickjs::Error>(List((Resource::Sink(sink), HostBody::Stream(stream), operation_id?)))
    })?;
    host.define("createAbortableSource", create_abortable_source)?;
    host.define("endPipe", |sink: Class<'js, Handle>| get_sink(&sink).map(|sink| sink.end(Ok(()))))?;
    host.define("takeReadyChunk", |handle: Class<'js, Handle>| match &mut *handle.borrow().0.borrow_mut() {
        Some(Resource::Source(source)) => matches!(source.stream.next().now_or_never(), Some(Some(Ok(_)))),
        _ => false,
    })?;
    host.define("startWrite", start_write)
}

/// Returns a sink whose end fails the body, the body, and an operation that completes when the body is dropped.
fn create_abortable_source(
    ctx: Ctx<'_>,
    mut source: BodySource,
) -> Result<List<(Resource, BodySource, u64)>> {
    let (sink, mut signal) = create_body_pipe();
    let closure = sink.clone();
    let operation_id = start_task(&ctx, TaskKind::Wait, async move {
        closure.wait_until_closed().await;
        Ok(())
    })?;
    // With this clone, the end of the instance does not end `signal`.
    let mut state = Some((source.stream, sink.clone()));
    let poll_chunk = move |context: &mut Context<'_>| {
        let Some((chunks, _)) = &mut state else { return Poll::Ready(None) };
        if signal.poll_next_unpin(context).is_pending() {
            return chunks.poll_next_unpin(context);
        }
        state = None;
        Poll::Ready(Some(Err(BodyError::new("the signal of the body's request has aborted"))))
    };
    source.stream = stream::poll_fn(poll_chunk).boxed();
    Ok(List((Resource::Sink(sink), source, operation_id)))
}

/// The task passes the output gate, and its result is whether the stream still has a reader.
fn start_write<'js>(
    ctx: Ctx<'js>,
    sink: Class<'js, Handle>,
    chunk: TypedArray<'js, u8>,
    is_last: bool,
) -> Result<u64> {
    let sink = get_sink(&sink)?;
    count_outgoing_message(&ctx, chunk.len());
    let mut memory = with_turn(&ctx, |turn| Ok(turn.create_transfer_memory()))?;
    let chunk = (memory.reserve_bytes(chunk.len()))
        .map(|()| Bytes::from_owner(CountedBytes { bytes: copy_bytes(&chunk), _memory: memory }))
        .map_err(|error| TaskError::from_refusal("a chunk of the body was not sent", &error));
    let kind = if Mutation::SendUnconfirmedChunks.is_active() { TaskKind::Wait } else { TaskKind::Read };
    start_task(&ctx, kind, async move {
        let chunk = chunk?;
        let has_reader = chunk.is_empty() || sink.write(chunk).await.is_ok();
        if is_last {
            sink.end(Ok(()));
        }
        Ok(has_reader)
    })
}
