//! Bounds the warnings and errors that one statement logs, such as one that fails for each call during an outage.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata};
use tracing_subscriber::layer::{Context, Filter};

const MAX_LINES_PER_INTERVAL: u64 = 100;
const INTERVAL: Duration = Duration::from_secs(1);
/// Each line of the application and of the audit log is data of its own.
const UNLIMITED_TARGETS: [&str; 2] = ["pindb::application", "pindb::audit"];

/// Has the number of each statement's events in the current interval.
#[derive(Clone, Default)]
pub(super) struct RateLimit(Arc<Mutex<HashMap<Identifier, (&'static Metadata<'static>, u64)>>>);

impl RateLimit {
    /// Starts the thread that ends each interval.
    pub fn start() -> Self {
        let limit = Self::default();
        let thread_limit = limit.clone();
        let end_intervals = move || {
            loop {
                std::thread::sleep(INTERVAL);
                for (metadata, omitted_count) in thread_limit.end_interval() {
                    let (module, line) = (metadata.target(), metadata.line());
                    tracing::warn!(module, line, omitted_count, "repeated log lines were omitted");
                }
            }
        };
        std::thread::Builder::new()
            .name("log-rate-limit".into())
            .spawn(end_intervals)
            .expect("a thread can be started");
        limit
    }

    /// Returns each statement that exceeded the limit, with the number of its omitted lines.
    fn end_interval(&self) -> Vec<(&'static Metadata<'static>, u64)> {
        let counts = std::mem::take(&mut *self.0.lock().expect("no thread panics with the lock"));
        let exceeded = counts.into_values().filter(|&(_, count)| count > MAX_LINES_PER_INTERVAL);
        exceeded.map(|(metadata, count)| (metadata, count - MAX_LINES_PER_INTERVAL)).collect()
    }
}

impl<S> Filter<S> for RateLimit {
    fn enabled(&self, _: &Metadata<'_>, _: &Context<'_, S>) -> bool {
        true
    }

    fn callsite_enabled(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::always()
    }

    /// Without a hint, the combined filter would lose that of `PINDB_LOG`.
    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::TRACE)
    }

    fn event_enabled(&self, event: &Event<'_>, _: &Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if *metadata.level() > Level::WARN || UNLIMITED_TARGETS.contains(&metadata.target()) {
            return true;
        }
        let mut counts = self.0.lock().expect("no thread panics with the lock");
        let (_, count) = counts.entry(metadata.callsite()).or_insert((metadata, 0));
        *count += 1;
        *count <= MAX_LINES_PER_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use tracing_subscriber::prelude::*;

    use super::*;

    #[test]
    fn each_statement_has_its_own_limit_in_each_interval() {
        let (limit, line_count) = (RateLimit::default(), Arc::new(AtomicU64::new(0)));
        let counter = line_count.clone();
        let layer = tracing_subscriber::fmt::layer().with_writer(move || {
            counter.fetch_add(1, Ordering::Relaxed);
            std::io::sink()
        });
        let _guard = tracing_subscriber::registry().with(layer.with_filter(limit.clone())).set_default();
        let count_lines = |log_line: fn()| {
            (0..1000).for_each(|_| log_line());
            line_count.swap(0, Ordering::Relaxed)
        };
        for _ in 0..2 {
            assert_eq!(count_lines(|| tracing::warn!("a warning")), MAX_LINES_PER_INTERVAL);
            assert_eq!(count_lines(|| tracing::error!("an error")), MAX_LINES_PER_INTERVAL);
            assert_eq!(count_lines(|| tracing::info!("information")), 1000);
            assert_eq!(count_lines(|| tracing::error!(target: "pindb::application", "output")), 1000);
            let omitted_counts = Vec::from_iter(limit.end_interval().into_iter().map(|(_, count)| count));
            assert_eq!(omitted_counts, [1000 - MAX_LINES_PER_INTERVAL; 2]);
        }
    }
}
