//! Moves a connection between its usual thread, the polling thread and the overload threads.
//!
//! A refused request still has to be read and parsed. On the other threads, a storm of them would delay every other
//! client. On the overload threads it delays only itself, and TCP pushes back on it.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_executor::{TaskScope, start_runtime_thread_with};
use tokio::runtime::Handle;

use super::polling_thread::{PollingEligibility, PollingThread};
use super::refusals::RefusalObserver;
use crate::http_threads::HttpThreads;

/// A connection returns to its usual thread after this long without a sign of overload.
const RETURN_DELAY: Duration = Duration::from_secs(1);
/// An idle overload thread looks for work only this often, so that requests share wake-ups and system calls.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

type Connection = BoxFuture<'static, ()>;

/// What a connection's socket and requests share with the task that moves it.
pub(super) struct ConnectionState {
    pub observer: Arc<RefusalObserver>,
    pub polling: PollingEligibility,
    /// Set whenever the connection changes threads.
    pub has_moved: Arc<AtomicBool>,
}

impl ConnectionState {
    pub fn new(observer: Arc<RefusalObserver>, polling_thread: Option<Arc<PollingThread>>) -> Arc<Self> {
        Arc::new(Self {
            observer,
            polling: PollingEligibility::new(polling_thread),
            has_moved: Arc::default(),
        })
    }
}

pub(super) struct ConnectionThreads {
    overload_threads: Mutex<HttpThreads>,
}

impl ConnectionThreads {
    pub fn new() -> Self {
        Self { overload_threads: Mutex::new(HttpThreads::new(start_overload_thread)) }
    }

    /// Runs `connection` to its end. The caller's thread is its usual one.
    pub async fn run_connection(&self, connection: Connection, state: Arc<ConnectionState>) {
        let mut unfinished = Some((connection, false));
        while let Some((connection, is_overloaded)) = unfinished {
            let runtime = match is_overloaded {
                true => self.overload_threads.lock().select_runtime().ok(),
                false => state.polling.get_thread().map(|thread| thread.runtime.clone()),
            };
            let task = run_until_move(connection, is_overloaded, state.clone());
            unfinished = match &runtime {
                Some(runtime) => runtime.spawn(task).await.ok().flatten(),
                None => task.await,
            };
        }
    }
}

fn start_overload_thread(tasks: &TaskScope) -> io::Result<Handle> {
    thread_local!(static NEXT_POLL_TIME: Cell<Instant> = Cell::new(Instant::now()));
    start_runtime_thread_with("http-overload", tasks, |builder| {
        builder
            .on_thread_park(|| std::thread::sleep(NEXT_POLL_TIME.get() - Instant::now()))
            .on_thread_unpark(|| NEXT_POLL_TIME.set(Instant::now() + POLL_INTERVAL))
    })
}

/// Returns `connection` and whether it is now overloaded, or `None` once it has ended.
async fn run_until_move(
    mut connection: Connection,
    was_overloaded: bool,
    state: Arc<ConnectionState>,
) -> Option<(Connection, bool)> {
    let observer = &state.observer;
    let refusals_end =
        async { while tokio::time::timeout(RETURN_DELAY, observer.wait_for_overload()).await.is_ok() {} };
    let is_overloaded = tokio::select! {
        biased;
        () = refusals_end, if was_overloaded => false,
        () = observer.wait_for_overload(), if !was_overloaded => true,
        () = state.polling.wait_for_change(), if !was_overloaded => false,
        () = &mut connection => return None,
    };
    state.has_moved.store(true, Ordering::Relaxed);
    Some((connection, is_overloaded))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::http_server::backpressure::Backpressure;

    #[tokio::test]
    async fn a_connection_leaves_its_thread_after_a_refusal_and_returns() {
        let (observer, usual_thread) =
            (RefusalObserver::new(Backpressure::new(4000), 0.0), std::thread::current().id());
        let (connection_observer, (sender, receiver)) = (observer.clone(), tokio::sync::oneshot::channel());
        let connection = async move {
            connection_observer.report_overload();
            for is_on_usual_thread in [true, false] {
                while (std::thread::current().id() == usual_thread) == is_on_usual_thread {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            sender.send(()).unwrap();
        };
        let threads = ConnectionThreads::new();
        tokio::time::timeout(
            Duration::from_secs(60),
            threads.run_connection(connection.boxed(), ConnectionState::new(observer, None)),
        )
        .await
        .unwrap();
        receiver.await.expect("the connection was dropped");
    }

    #[tokio::test]
    async fn a_connection_joins_the_polling_thread_and_returns_after_a_large_response() {
        let polling_thread = PollingThread::start(&TaskScope::new()).unwrap();
        let state =
            ConnectionState::new(RefusalObserver::new(Backpressure::new(4000), 0.0), Some(polling_thread));
        let (connection_state, (sender, receiver)) = (state.clone(), tokio::sync::oneshot::channel());
        let connection = async move {
            let is_on_polling_thread = || std::thread::current().name() == Some("http-polling");
            let mut interval = tokio::time::interval(Duration::from_micros(300));
            while !is_on_polling_thread() {
                connection_state.polling.record_request(Some(100));
                interval.tick().await;
            }
            connection_state.polling.record_response(Some(1 << 20));
            while is_on_polling_thread() {
                interval.tick().await;
            }
            sender.send(std::thread::current().id()).unwrap();
        };
        let threads = ConnectionThreads::new();
        tokio::time::timeout(Duration::from_secs(60), threads.run_connection(connection.boxed(), state))
            .await
            .unwrap();
        assert_eq!(receiver.await, Ok(std::thread::current().id()));
    }
}
