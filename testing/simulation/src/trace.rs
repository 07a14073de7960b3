//! Prints the events of a run with their virtual time and node.

use std::cell::Cell;
use std::time::Duration;

use tracing_subscriber::fmt::format::Writer;

thread_local! {
    /// The virtual time, and the node whose task is running on this thread.
    pub(crate) static TRACE_POSITION: Cell<(Duration, Option<usize>)> = const { Cell::new((Duration::ZERO, None)) };
}

/// Prints the events that pass `filter`. Only the first call in a process has an effect.
pub fn enable_tracing(filter: &str) {
    let timer = format_position as fn(&mut Writer<'_>) -> std::fmt::Result;
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer);
    let _ = builder.with_target(false).with_ansi(false).try_init();
}

fn format_position(writer: &mut Writer<'_>) -> std::fmt::Result {
    match TRACE_POSITION.get() {
        (time, Some(node_index)) => write!(writer, "{:7.3} node-{node_index}", time.as_secs_f64()),
        (time, None) => write!(writer, "{:7.3} ------", time.as_secs_f64()),
    }
}
