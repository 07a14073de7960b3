//! A node as an operating system process: its threads, signals and exit.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use pindb_executor::{Scheduler, count_cores, is_in_slice};
use pindb_relay::ExitRecord;
use pindb_runtime::Application;
use tokio::signal::unix::{SignalKind, signal};

use crate::NodeConfig;
use crate::data_directory::lock_data_directory;
use crate::startup::start_node;
use crate::supersession::record_supersession;
use crate::trace_export::TraceExporter;

/// A retry storm brings ten or more requests for each call that its entity can run, and a loop must read them all.
const MAX_DEFAULT_CALL_LOOPS: usize = 16;
const EXIT_TIMEOUT_SECONDS: u32 = 5;

/// Runs a node until SIGTERM or SIGINT, then hands its partitions off. Call it once per process, outside of
/// an async runtime.
///
/// With a `native_application` the node serves those classes instead of the deployed JavaScript.
pub fn run_node(config: NodeConfig, native_application: Option<Arc<dyn Application>>) -> anyhow::Result<()> {
    crate::predecessor::wait_for_predecessor(&config);
    let _lock = lock_data_directory(&config.node.data_directory)?;
    abort_on_panic();
    crate::disable_huge_pages();
    crate::allocator::limit_system_arenas();
    let loop_count = match (config.node.io_threads, count_cores()) {
        (0, ..=2) => 1,
        // Replication has one loop, and calls have one for every two cores (journal/worker-wakeups.md).
        (0, core_count) => 1 + (core_count / 2).min(MAX_DEFAULT_CALL_LOOPS),
        (loop_count, _) => loop_count,
    };
    let scheduler = Scheduler::start(config.host.get_scheduler_config(loop_count))?;
    scheduler.list_event_loops()[0].block_on(serve_until_signal(config, scheduler, native_application))
}

async fn serve_until_signal(
    config: NodeConfig,
    scheduler: Arc<Scheduler>,
    native_application: Option<Arc<dyn Application>>,
) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut wait_for_signal = async || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let data_directory = config.node.data_directory.clone();
    let shutdown_timeout = Duration::from_millis(config.cluster.shutdown_timeout_ms);
    let trace_exporter = TraceExporter::create(&config)?;
    let (node, server, exit_record) = tokio::select! {
        started = start_node(config, scheduler, native_application) => started?,
        () = wait_for_signal() => return Ok(()),
    };
    let flush_spans = trace_exporter.map(|exporter| exporter.start(&node.context.tasks));
    let exit_record = exit_record.map(|record| &*Box::leak(Box::new(record)));
    if let Err(error) = crate::exit_process::start_exit_process(exit_record) {
        tracing::warn!(%error, "cannot start the pindb-exit process, so a crash will be detected later");
    }
    tokio::select! {
        () = wait_for_signal() => {}
        () = node.cluster.wait_until_superseded() => {
            return Err(record_supersession(&data_directory, &node.context.instance.node_id).into());
        }
    }
    tracing::info!("handing off partitions; a second signal stops the node at once");
    node.is_shutting_down.store(true, Ordering::Relaxed);
    let shut_down = async {
        node.cluster.shut_down().await;
        let finish_requests = async {
            server.shut_down().await;
            if let Some(runtime) = &node.runtime {
                runtime.wait_for_outgoing_calls().await;
            }
        };
        let _ = tokio::time::timeout(shutdown_timeout, finish_requests).await;
        OptionFuture::from(flush_spans).await;
    };
    tokio::select! {
        () = shut_down => {}
        () = wait_for_signal() => {}
    }
    // A service manager or a container runtime may kill the child together with this process.
    node.context.tasks.cancel();
    if let Some(Err(error)) = exit_record.map(ExitRecord::write) {
        tracing::warn!(%error, "cannot record the exit, so a recovery cannot rule out a rollback of the relay's files");
    }
    tracing::info!("the node has stopped");
    Ok(())
}

/// A crash is a fault that the protocol tolerates. A node that runs on with a broken invariant is not.
/// Within a slice, the runtime catches the panics of entity code, and the scheduler aborts on any other.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if is_in_slice() {
            return tracing::error!(%panic, "entity code has panicked");
        }
        limit_exit_time();
        print_panic(panic);
        std::process::abort();
    }));
}

/// Ends the process after `EXIT_TIMEOUT_SECONDS`, in case its last messages block on standard error.
pub fn limit_exit_time() {
    // Linux ignores the signal's default action in the first process of a container.
    extern "C" fn exit_process(signal: libc::c_int) {
        // SAFETY: _exit(2) is async-signal-safe.
        unsafe { libc::_exit(128 + signal) }
    }
    // SAFETY: The handler has the signature that signal(2) expects, and alarm(2) has no preconditions.
    unsafe {
        libc::signal(libc::SIGALRM, exit_process as *const () as libc::sighandler_t);
        libc::alarm(EXIT_TIMEOUT_SECONDS);
    }
}
