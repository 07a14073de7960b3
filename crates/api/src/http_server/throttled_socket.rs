//! Decides how much of a connection's input is read.
//!
//! HTTP/2 parses all that a socket holds before it starts a request. A saturated thread that did so for each
//! connection would need longer for every round. So under pressure, connections take bounded turns.
//!
//! Clients open further connections when theirs are paused. So under pressure a new connection begins with a *probe*:
//! a few requests are read, and if many more follow at once, it joins the paused ones with those unread.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::backpressure::MAX_PAUSE_DURATION;
use super::refusals::RefusalObserver;
use super::wake_timer::TimedPoll;

/// A thread that takes this long to poll a woken connection is under pressure.
const PRESSURE_WAKE_DELAY: Duration = Duration::from_millis(10);
const SATURATION_WAKE_DELAY: Duration = Duration::from_millis(20);
const TURN_BYTES: u64 = 16 << 10;
const PROBE_TURN_BYTES: u64 = 1 << 10;
/// A probe ends with this many requests, or with this many turns, which a large body takes.
const PROBE_REQUEST_COUNT: u64 = 4;
const PROBE_TURN_COUNT: u32 = 32;
const PROBE_WAIT_DURATION: Duration = Duration::from_millis(10);
/// A connection with this much unread input after its probe is paused.
const OVERLOAD_UNREAD_BYTES: u64 = 4 << 10;
/// A connection with many refusals that has not been read to its end for this long is given up. Its requests age in
/// the client's buffers, where the node cannot see them.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(250);

/// The reads in one poll of the connection.
#[derive(Default)]
struct ReadTurn {
    poll_index: u64,
    remaining_bytes: u64,
}

enum Probe {
    Reading { turn_count: u32 },
    Waiting(BoxFuture<'static, ()>),
    Finished,
}

pub(super) struct ThrottledSocket {
    socket: TcpStream,
    observer: Arc<RefusalObserver>,
    pause: Option<BoxFuture<'static, bool>>,
    /// Since when every read has left input in the socket.
    backlog_start_time: Option<Instant>,
    turn: ReadTurn,
    probe: Probe,
}

impl ThrottledSocket {
    pub fn new(socket: TcpStream, observer: Arc<RefusalObserver>) -> Self {
        Self {
            socket,
            observer,
            pause: None,
            backlog_start_time: None,
            turn: ReadTurn::default(),
            probe: Probe::Reading { turn_count: 0 },
        }
    }

    fn poll_pause(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.observer.should_pause.load(Relaxed) {
            return Poll::Ready(Ok(()));
        }
        let pause =
            self.pause.get_or_insert_with(|| self.observer.backpressure.wait_for_resumption().boxed());
        if !ready!(pause.poll_unpin(context)) {
            metrics::counter!("pindb_http_shed_connections_total").increment(1);
            *pause = std::future::ready(false).boxed();
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        (self.pause, self.backlog_start_time) = (None, None);
        self.observer.should_pause.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn start_turn(&mut self, poll: TimedPoll) {
        let backpressure = &self.observer.backpressure;
        if poll.wake_delay >= SATURATION_WAKE_DELAY {
            backpressure.record_lag(poll.wake_delay);
        }
        if self.backlog_start_time.is_some_and(|time| time.elapsed() >= MAX_BACKLOG_DURATION)
            && self.observer.has_many_refusals()
            && backpressure.try_shed_connection()
        {
            self.observer.should_pause.store(true, Relaxed);
            self.pause = Some(tokio::time::sleep(MAX_PAUSE_DURATION).map(|()| false).boxed());
        }
        let mut remaining_bytes = TURN_BYTES;
        if let Probe::Reading { turn_count } = self.probe {
            let has_requests = self.observer.request_count.load(Relaxed) >= PROBE_REQUEST_COUNT;
            self.probe = match (turn_count, has_requests) {
                _ if self.observer.is_sequential.load(Relaxed) => Probe::Finished,
                (0, true) | (PROBE_TURN_COUNT, false) => Probe::Finished,
                (_, true) => Probe::Waiting(tokio::time::sleep(PROBE_WAIT_DURATION).boxed()),
                (_, false) => {
                    remaining_bytes = PROBE_TURN_BYTES;
                    Probe::Reading { turn_count: turn_count + 1 }
                }
            };
        }
        self.turn = ReadTurn { poll_index: poll.index, remaining_bytes };
    }

    fn poll_probe(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Probe::Waiting(end) = &mut self.probe else { return Poll::Ready(Ok(())) };
        ready!(end.poll_unpin(context));
        self.probe = Probe::Finished;
        if self.observer.backpressure.has_paused_connections()
            && rustix::io::ioctl_fionread(&self.socket)? >= OVERLOAD_UNREAD_BYTES
        {
            self.observer.should_pause.store(true, Relaxed);
        }
        self.poll_pause(context)
    }
}

impl AsyncRead for ThrottledSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = self.observer.wake_timer.get_current_poll();
        if poll.is_last {
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        }
        ready!(self.poll_pause(context))?;
        if self.backlog_start_time.is_none()
            && poll.wake_delay < PRESSURE_WAKE_DELAY
            && !self.observer.backpressure.has_paused_connections()
        {
            if self.observer.request_count.load(Relaxed) >= PROBE_REQUEST_COUNT {
                self.probe = Probe::Finished;
            }
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        }
        if self.turn.poll_index != poll.index {
            self.start_turn(poll);
        }
        ready!(self.poll_probe(context))?;
        if self.turn.remaining_bytes == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let byte_limit = self.turn.remaining_bytes.min(buffer.remaining() as u64);
        let mut limited_socket = (&mut self.socket).take(byte_limit);
        let result = Pin::new(&mut limited_socket).poll_read(context, buffer);
        let byte_count = byte_limit - limited_socket.limit();
        self.turn.remaining_bytes -= byte_count;
        self.backlog_start_time =
            (byte_count == byte_limit).then(|| self.backlog_start_time.unwrap_or_else(Instant::now));
        result
    }
}

impl AsyncWrite for ThrottledSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::http_server::backpressure::Backpressure;

    const INPUT_BYTES: usize = 20 << 10;

    async fn open_socket_with_input(observer: &Arc<RefusalObserver>) -> ThrottledSocket {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(&[0; INPUT_BYTES]).await.unwrap();
        let server = listener.accept().await.unwrap().0;
        while server.peek(&mut [0; INPUT_BYTES]).await.unwrap() < INPUT_BYTES {}
        ThrottledSocket::new(server, observer.clone())
    }

    /// Returns the bytes that one poll reads.
    fn read_in_one_poll(socket: &mut ThrottledSocket) -> usize {
        let (timer, mut input) = (socket.observer.wake_timer.clone(), Vec::with_capacity(INPUT_BYTES));
        _ = timer.time_wake_ups(socket.read_to_end(&mut input).boxed()).now_or_never();
        input.len()
    }

    #[tokio::test]
    async fn under_pressure_a_poll_reads_a_few_requests() {
        let observer = RefusalObserver::new(Backpressure::new(1), 0.0);
        assert_eq!(read_in_one_poll(&mut open_socket_with_input(&observer).await), INPUT_BYTES);

        let mut socket = open_socket_with_input(&observer).await;
        let _other_connection = observer.backpressure.wait_for_resumption();
        assert_eq!([(); 2].map(|()| read_in_one_poll(&mut socket)), [1024; 2]);
        observer.wake_timer.time_wake_ups(std::future::ready(())).await;
        assert_eq!(
            socket.read_to_end(&mut Vec::new()).await.unwrap(),
            INPUT_BYTES - 2048,
            "after an upgrade"
        );
    }

    #[tokio::test]
    async fn while_others_are_paused_a_new_connection_with_many_requests_is_closed_but_not_one_with_a_large_body()
     {
        let rest = Some(INPUT_BYTES - 1024);
        for (request_count, is_sequential, expected) in
            [(PROBE_REQUEST_COUNT, false, None), (1, false, rest), (PROBE_REQUEST_COUNT, true, rest)]
        {
            let observer = RefusalObserver::new(Backpressure::new(1), 0.0);
            let _other_connection = observer.backpressure.wait_for_resumption();
            let mut socket = open_socket_with_input(&observer).await;
            read_in_one_poll(&mut socket);
            observer.request_count.store(request_count, Relaxed);
            observer.is_sequential.store(is_sequential, Relaxed);
            let result = observer.wake_timer.time_wake_ups(socket.read_to_end(&mut Vec::new()).boxed()).await;
            assert_eq!(result.ok(), expected);
        }
    }
}
