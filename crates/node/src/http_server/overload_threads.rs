//! Moves connections that keep calling an overloaded entity to threads of their own.
//!
//! A refused request still has to be read and parsed. On the usual threads, a storm of them would delay every other
//! client. Here it delays only itself, and TCP pushes back on it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::http_threads::HttpThreads;

/// A connection returns to its usual thread after this long without a refusal.
const RETURN_DELAY: Duration = Duration::from_secs(2);
const NICE_VALUE: i32 = 5;

type Connection = BoxFuture<'static, ()>;

pub(crate) struct OverloadThreads(Mutex<HttpThreads>);

impl OverloadThreads {
    pub fn new() -> Self {
        Self(Mutex::new(HttpThreads::new()))
    }

    /// Runs `connection` to its end. `refusals` is notified whenever one of its requests is refused for overload.
    pub async fn run_connection(&self, mut connection: Connection, refusals: Arc<Notify>) {
        loop {
            tokio::select! {
                biased;
                () = refusals.notified() => {}
                () = &mut connection => return,
            }
            let runtime: io::Result<Arc<Handle>> = self.0.lock().select_runtime();
            let Ok(runtime) = runtime else { return connection.await };
            match runtime.spawn(run_while_refused(connection, refusals.clone())).await {
                Ok(Some(unfinished)) => connection = unfinished,
                _ => return,
            }
        }
    }
}

/// Returns `connection` if it outlasts its refusals.
async fn run_while_refused(mut connection: Connection, refusals: Arc<Notify>) -> Option<Connection> {
    // On Linux this affects only the calling thread. It fails if the process has a lower priority already.
    let _ = rustix::process::setpriority_process(None, NICE_VALUE);
    let refusals_end =
        async { while tokio::time::timeout(RETURN_DELAY, refusals.notified()).await.is_ok() {} };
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

    #[tokio::test]
    async fn a_connection_leaves_its_thread_after_a_refusal_and_returns() {
        let (refusals, usual_thread) = (Arc::new(Notify::new()), std::thread::current().id());
        let (connection_refusals, (sender, receiver)) = (refusals.clone(), tokio::sync::oneshot::channel());
        let connection = async move {
            connection_refusals.notify_one();
            for is_on_usual_thread in [true, false] {
                while (std::thread::current().id() == usual_thread) == is_on_usual_thread {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            sender.send(()).unwrap();
        };
        let threads = OverloadThreads::new();
        tokio::time::timeout(Duration::from_secs(60), threads.run_connection(connection.boxed(), refusals))
            .await
            .unwrap();
        receiver.await.expect("the connection was dropped");
    }
}
