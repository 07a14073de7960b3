//! The socket beneath an HTTP/2 connection. It coalesces writes, and records when the server was last heard.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};
use tokio::time::{Instant, Sleep};

/// Writes are at least this fraction of the call latency apart. By Little's law, that interval is expected to bring
/// another call only once this many are open, so a connection with fewer never waits (journal/client-routing.md).
const LATENCY_DIVISOR: u32 = 16;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(2);
/// Output of this size nearly fills a packet, and so is never delayed.
const MIN_UNDELAYED_BYTES: usize = 1024;
/// Holds a whole frame with the headers before it, which h2 writes in two parts.
const WRITE_BUFFER_BYTES: usize = 32 << 10;

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> ByteStream for T {}

/// What a connection's requests, its socket and its monitor know of each other.
#[derive(Default)]
pub(crate) struct Activity {
    open_count: u32,
    /// The lowest recent latency of a request.
    latency: Option<Duration>,
    /// Since when the client has expected bytes from the server and received none.
    pub quiet_since: Option<Instant>,
    pub received_bytes: u64,
    /// The latest send time of a request whose response has ended.
    pub answered_send_time: Option<Instant>,
    next_write_time: Option<Instant>,
    /// Present while a write is delayed.
    pub delayed_writer: Option<Waker>,
}

impl Activity {
    pub fn has_open_requests(&self) -> bool {
        self.open_count > 0
    }

    /// Returns whether other requests are open.
    pub fn record_request_start(&mut self, now: Instant) -> bool {
        self.open_count += 1;
        self.quiet_since.get_or_insert(now);
        // Tokio's timers round up to a millisecond, so the next request usually ends a delay before the timer does.
        if self.next_write_time.is_some_and(|time| time <= now)
            && let Some(writer) = &self.delayed_writer
        {
            writer.wake_by_ref();
        }
        self.open_count > 1
    }

    /// `latency` is `None` for a request that got no response.
    pub fn record_request_end(&mut self, latency: Option<Duration>) {
        self.open_count -= 1;
        if let Some(latency) = latency {
            self.latency = Some(self.latency.map_or(latency, |lowest| latency.min(lowest + lowest / 64)));
            self.quiet_since = self.quiet_since.filter(|_| self.open_count > 0);
        }
    }
}

pub(crate) struct Socket {
    stream: BufWriter<Box<dyn ByteStream>>,
    activity: Arc<Mutex<Activity>>,
    timer: Pin<Box<Sleep>>,
    /// Whether bytes were written since the last flush.
    is_writing: bool,
}

impl Socket {
    pub fn new(stream: Box<dyn ByteStream>, activity: Arc<Mutex<Activity>>) -> Self {
        Self {
            stream: BufWriter::with_capacity(WRITE_BUFFER_BYTES, stream),
            activity,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            is_writing: false,
        }
    }

    /// Pending while further requests should join the output, which h2 goes on appending to its buffer.
    fn poll_write_time(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut activity = self.activity.lock();
        let has_yielded = activity.delayed_writer.replace(context.waker().clone()).is_some();
        if let Some(time) = activity.next_write_time.filter(|time| Instant::now() < *time) {
            if self.timer.deadline() != time {
                self.timer.as_mut().reset(time);
            }
            self.timer.as_mut().poll(context)
        } else if has_yielded {
            Poll::Ready(())
        } else {
            // The tasks that are ready now run first, and their requests share the write.
            context.waker().wake_by_ref();
            Poll::Pending
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        if buffer.filled().len() > initial_length {
            let mut activity = self.activity.lock();
            activity.received_bytes += (buffer.filled().len() - initial_length) as u64;
            activity.quiet_since = activity.has_open_requests().then(Instant::now);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !self.is_writing {
            if bytes.len() < MIN_UNDELAYED_BYTES {
                ready!(self.poll_write_time(context));
            }
            self.activity.lock().delayed_writer = None;
            self.is_writing = true;
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if std::mem::take(&mut self.is_writing) {
            let mut activity = self.activity.lock();
            let latency = activity.latency.filter(|_| activity.open_count >= LATENCY_DIVISOR);
            activity.next_write_time =
                latency.map(|latency| Instant::now() + (latency / LATENCY_DIVISOR).min(MAX_WRITE_INTERVAL));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
