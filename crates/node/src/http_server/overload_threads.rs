//! Moves connections that keep calling an overloaded entity to threads of their own.
//!
//! A refused request still has to be read and parsed. On the usual threads, a storm of them would delay every other
//! client. Here it delays only itself, and TCP pushes back on it.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_transport::{TaskScope, start_runtime_thread_with};
use tokio::runtime::Handle;

use super::refusals::RefusalObserver;
use crate::http_threads::HttpThreads;

/// A connection returns to its usual thread after this long without a sign of overload.
const RETURN_DELAY: Duration = Duration::from_secs(1);
/// An idle overload thread looks for work only this often, so that requests share wake-ups and system calls.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

type Connection = BoxFuture<'static, ()>;

pub(super) struct OverloadThreads(Mutex<HttpThreads>);

impl OverloadThreads {
    pub fn new() -> Self {
        Self(Mutex::new(HttpThreads::new(start_overload_thread)))
    }

    /// Runs `connection` to its end, and sets `has_moved` whenever it changes threads.
    pub async fn run_connection(
        &self,
        mut connection: Connection,
        observer: Arc<RefusalObserver>,
        has_moved: &AtomicBool,
    ) {
        loop {
            tokio::select! {
                biased;
                () = observer.wait_for_overload() => {}
                () = &mut connection => return,
            }
            let runtime: io::Result<Arc<Handle>> = self.0.lock().select_runtime();
            let Ok(runtime) = runtime else { return connection.await };
            has_moved.store(true, Ordering::Relaxed);
            match runtime.spawn(run_while_refused(connection, observer.clone())).await {
                Ok(Some(unfinished)) => connection = unfinished,
                _ => return,
            }
            has_moved.store(true, Ordering::Relaxed);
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

/// Returns `connection` if it outlasts its refusals.
async fn run_while_refused(mut connection: Connection, observer: Arc<RefusalObserver>) -> Option<Connection> {
    let refusals_end =
        async { while tokio::time::timeout(RETURN_DELAY, observer.wait_for_overload()).await.is_ok() {} };
    tokio::select! {
        biased;
        () = refusals_end => Some(connection),
        () = &mut connection => None,
    }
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
        let threads = OverloadThreads::new();
        tokio::time::timeout(
            Duration::from_secs(60),
            threads.run_connection(connection.boxed(), observer, &false.into()),
        )
        .await
        .unwrap();
        receiver.await.expect("the connection was dropped");
    }
}
