//! Reads and writes an HTTP/2 connection's socket, and sends the pings that tell whether the server is silent.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_http2::{BufferedSocket, Event, Reason};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Sleep};

use crate::connection::{Connection, ConnectionState};

/// A connection on which requests have waited this long without any bytes from the server gets a ping.
pub(crate) const PING_DELAY: Duration = Duration::from_millis(100);
/// The server is silent if nothing arrives within this time and two round trips after a ping.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(150);
/// A connection that stays silent this long is replaced, since a firewall may have dropped it.
const MAX_SILENCE: Duration = Duration::from_secs(2);

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> ByteStream for T {}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Liveness {
    Responsive,
    Pinged { deadline: Instant },
    Silent { deadline: Instant },
    Lost,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    Open {
        stream_limit: usize,
    },
    Silent,
    /// New requests need a new connection. The open ones can still be answered on this one.
    Closing,
}

pub(crate) struct Driver {
    state: Arc<Mutex<ConnectionState>>,
    socket: BufferedSocket<Box<dyn ByteStream>>,
    start_time: Instant,
    /// Present once the server has answered the first ping.
    round_trip: Option<Duration>,
    liveness: Liveness,
    liveness_timer: Pin<Box<Sleep>>,
    write_timer: Pin<Box<Sleep>>,
    /// Whether other tasks have had their chance to add to the output.
    has_yielded: bool,
}

/// Returns once the server has answered a ping, which follows its `SETTINGS`.
pub(crate) async fn open_connection(stream: Box<dyn ByteStream>) -> io::Result<(Connection, Driver)> {
    let mut state = ConnectionState::new();
    state.session.send_ping(0);
    let mut driver = Driver {
        state: Arc::new(Mutex::new(state)),
        socket: BufferedSocket::new(stream),
        start_time: Instant::now(),
        round_trip: None,
        liveness: Liveness::Responsive,
        liveness_timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        write_timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        has_yielded: true,
    };
    poll_fn(|context| {
        driver.transfer_bytes(context)?;
        driver.round_trip.map_or(Poll::Pending, |_| Poll::Ready(io::Result::Ok(())))
    })
    .await?;
    Ok((Connection(driver.state.clone()), driver))
}

impl Driver {
    /// Runs until the connection has closed, and calls `set_status` with the first status and with each change.
    pub async fn run(mut self, set_status: impl Fn(Status)) {
        let mut reported_status = None;
        let result: io::Result<()> = poll_fn(|context| {
            self.transfer_bytes(context)?;
            let Some(status) = self.get_status() else { return Poll::Ready(self.close_socket(context)) };
            if reported_status.replace(status) != Some(status) {
                set_status(status);
            }
            Poll::Pending
        })
        .await;
        if let Err(error) = result {
            self.state.lock().fail_streams(0, error.to_string(), false);
        }
    }

    /// Returns `None` if the connection has ended.
    fn get_status(&self) -> Option<Status> {
        let state = self.state.lock();
        match self.liveness {
            _ if state.closure_reason.is_some() && state.session.count_streams() == 0 => None,
            Liveness::Lost => Some(Status::Closing),
            Liveness::Silent { .. } => Some(Status::Silent),
            _ => Some(Status::Open {
                stream_limit: state.session.get_peer_max_streams().unwrap_or(usize::MAX),
            }),
        }
    }

    /// It does not wait for a server that reads nothing.
    fn close_socket(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.state.lock().session.send_goaway(Reason::NO_ERROR, "");
        self.write_output(context, true)?;
        _ = Pin::new(&mut self.socket.stream).poll_shutdown(context)?;
        Ok(())
    }

    fn transfer_bytes(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.socket.poll_read(context)?.is_ready() {
            self.handle_input()?;
        }
        // A long response can exhaust tokio's budget, which must not hold back requests.
        let write_output = poll_fn(|context| Poll::Ready(self.write_output(context, false)));
        _ = pin!(tokio::task::unconstrained(write_output)).poll(context)?;
        if self.check_liveness(context) { self.write_output(context, true) } else { Ok(()) }
    }

    fn handle_input(&mut self) -> io::Result<()> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        while let Some(event) =
            self.socket.consume_input(|input| state.session.handle_input(input)).map_err(io::Error::other)?
        {
            match event {
                Event::Pong { .. } => _ = self.round_trip.get_or_insert(now - self.start_time),
                event => state.handle_event(event, now),
            }
        }
        state.quiet_since = (state.session.count_streams() > 0).then_some(now);
        self.liveness = Liveness::Responsive;
        Ok(())
    }

    /// Returns whether it has added a ping to the output.
    ///
    /// Only the timer says that a deadline has passed, since the runtime polls the socket before it. A lagging client
    /// therefore does not blame the server. A timer that is too early stays, so a call does not reset it.
    fn check_liveness(&mut self, context: &mut Context<'_>) -> bool {
        let mut has_ping = false;
        loop {
            let deadline = match (self.liveness, self.state.lock().quiet_since) {
                (Liveness::Responsive, Some(quiet_since)) => quiet_since + PING_DELAY,
                (Liveness::Pinged { deadline } | Liveness::Silent { deadline }, _) => deadline,
                _ => return has_ping,
            };
            let timer = &mut self.liveness_timer;
            if timer.deadline() > deadline || (timer.deadline() < deadline && timer.is_elapsed()) {
                timer.as_mut().reset(deadline);
            }
            if timer.as_mut().poll(context).is_pending() {
                return has_ping;
            }
            self.liveness = match self.liveness {
                liveness if timer.deadline() < deadline => liveness,
                Liveness::Responsive => {
                    self.state.lock().session.send_ping(0);
                    has_ping = true;
                    let timeout = PING_TIMEOUT + 2 * self.round_trip.unwrap_or_default();
                    Liveness::Pinged { deadline: Instant::now() + timeout }
                }
                Liveness::Pinged { .. } => Liveness::Silent { deadline: Instant::now() + MAX_SILENCE },
                Liveness::Silent { .. } | Liveness::Lost => Liveness::Lost,
            };
        }
    }

    /// Unless `is_urgent`, the output waits for further requests.
    fn write_output(&mut self, context: &mut Context<'_>, is_urgent: bool) -> io::Result<()> {
        loop {
            let is_flushed = self.socket.poll_flush(context)?.is_ready();
            let mut state = self.state.lock();
            state.driver.get_or_insert_with(|| context.waker().clone());
            state.is_write_delayed = false;
            if !is_flushed || !state.session.has_output() {
                return Ok(());
            }
            let (now, has_yielded) = (Instant::now(), std::mem::replace(&mut self.has_yielded, true));
            match state.get_write_delay_end(now) {
                _ if is_urgent => {}
                Some(time) => {
                    if self.write_timer.deadline() != time {
                        self.write_timer.as_mut().reset(time);
                    }
                    state.is_write_delayed = self.write_timer.as_mut().poll(context).is_pending();
                    if state.is_write_delayed {
                        return Ok(());
                    }
                }
                None if has_yielded => {}
                None => {
                    // The tasks that are ready now run first, and their requests share the write.
                    context.waker().wake_by_ref();
                    return Ok(());
                }
            }
            self.has_yielded = false;
            self.socket.set_output(state.take_output(now));
        }
    }
}

impl Drop for Driver {
    /// This also runs if the driver's runtime shuts down while callers on another one wait.
    fn drop(&mut self) {
        self.state.lock().fail_streams(0, "the connection was closed".to_owned(), false);
    }
}
