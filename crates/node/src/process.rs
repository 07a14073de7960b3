//! A node as an operating system process: its threads, signals and exit.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::bail;
use pindb_runtime::Application;
use tokio::signal::unix::{SignalKind, signal};

use crate::NodeConfig;
use crate::data_directory::lock_data_directory;
use crate::startup::start_node;

const MAX_DEFAULT_IO_THREADS: usize = 4;
/// Blocking threads run a deployment's migrations, and SQLite can recurse past the default of 2 MiB.
const THREAD_STACK_BYTES: usize = 8 << 20;
const CONNECTION_DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The runtime catches the panics of entity code, which runs on threads with this name prefix.
const ENTITY_THREAD_PREFIX: &str = "entity";

/// Runs a node until SIGTERM or SIGINT, then hands its partitions off. Call it once per process, outside of
/// an async runtime.
///
/// With a `native_application` the node serves those classes instead of the deployed JavaScript.
pub fn run_node(config: NodeConfig, native_application: Option<Arc<dyn Application>>) -> anyhow::Result<()> {
    crate::predecessor::wait_for_predecessor(&config);
    let _lock = lock_data_directory(&config.node.data_directory)?;
    abort_on_panic();
    crate::allocator::start_purge_thread(&config)?;
    crate::disable_huge_pages();
    let thread_count = match config.node.io_threads {
        0 => std::thread::available_parallelism()?.get().min(MAX_DEFAULT_IO_THREADS),
        thread_count => thread_count,
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("io")
        .thread_stack_size(THREAD_STACK_BYTES)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_until_signal(config, native_application));
    runtime.shutdown_background();
    result
}

async fn serve_until_signal(
    config: NodeConfig,
    native_application: Option<Arc<dyn Application>>,
) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut wait_for_signal = async || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let (node, server) = tokio::select! {
        started = start_node(config, native_application) => started?,
        () = wait_for_signal() => return Ok(()),
    };
    tokio::select! {
        () = wait_for_signal() => {}
        () = node.cluster.wait_until_superseded() => bail!("another process has started as node {}", node.context.instance.node_id),
    }
    tracing::info!("handing off partitions; a second signal stops the node at once");
    node.is_shutting_down.store(true, Ordering::Relaxed);
    let shut_down = async {
        node.cluster.shut_down().await;
        let _ = tokio::time::timeout(CONNECTION_DRAIN_TIMEOUT, server.shut_down()).await;
    };
    tokio::select! {
        () = shut_down => {}
        () = wait_for_signal() => {}
    }
    Ok(())
}

/// A crash is a fault that the protocol tolerates. A node that runs on with a broken invariant is not.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !std::thread::current().name().is_some_and(|name| name.starts_with(ENTITY_THREAD_PREFIX)) {
            std::process::abort();
        }
    }));
}
