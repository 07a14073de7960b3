//! The process's log on standard error.

mod line_limit;
mod rate_limit;

use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, OnceLock};

use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::FilterExt;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use self::line_limit::LineLimiter;
use self::rate_limit::RateLimit;

const MAX_QUEUED_LINES: usize = 16_384;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// With `is_queued`, no thread waits for standard error, and repeated warnings and errors are limited.
/// Dropping the guard waits about a second for queued lines.
pub fn initialize_logging(format: LogFormat, is_queued: bool) -> Option<WorkerGuard> {
    let filter = EnvFilter::try_from_env("PINDB_LOG").unwrap_or_else(|_| EnvFilter::new("warn,pindb=info"));
    let (queue, guard) = is_queued.then(|| start_queue(io::stderr())).unzip();
    let writer = match queue {
        Some(queue) => BoxMakeWriter::new(move || LineLimiter { output: queue.clone(), format }),
        None => BoxMakeWriter::new(move || LineLimiter { output: io::stderr(), format }),
    };
    let layer = tracing_subscriber::fmt::layer().with_writer(writer);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().boxed(),
    };
    tracing_subscriber::registry()
        .with(layer.with_filter(filter.and(is_queued.then(RateLimit::start))))
        .with(pindb_node::create_application_log_layer())
        .init();
    guard
}

fn start_queue(output: impl Write + Send + 'static) -> (NonBlocking, WorkerGuard) {
    let counter = Arc::new(OnceLock::new());
    let (queue, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .thread_name("log-writer")
        .finish(DropReporter { output, counter: counter.clone(), reported_count: 0 });
    counter.get_or_init(|| queue.error_counter());
    (queue, guard)
}

/// Logs the number of dropped lines at a flush, which follows whenever the queue has become empty.
struct DropReporter<W> {
    output: W,
    counter: Arc<OnceLock<ErrorCounter>>,
    reported_count: usize,
}

impl<W: Write> Write for DropReporter<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.output.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        let total_count = self.counter.get().map_or(0, ErrorCounter::dropped_lines);
        if let dropped_count @ 1.. = total_count - std::mem::replace(&mut self.reported_count, total_count) {
            tracing::warn!(dropped_count, "log lines were dropped because standard error was blocked");
        }
        self.output.flush()
    }
}
