//! Progress on standard error: a bar on a terminal, and otherwise a line every ten seconds.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(10);
const SETUP_CONCURRENCY_PER_HOST: usize = 512;
const MAX_SETUP_CONCURRENCY: usize = 8192;

pub struct Progress {
    bar: ProgressBar,
    last_line_at: Cell<Instant>,
}

impl Progress {
    pub fn start(label: &'static str, length: u64) -> Self {
        let style = ProgressStyle::with_template("{prefix:10} {bar:40} {pos}/{len} {msg}")
            .expect("the template is valid");
        Self {
            bar: ProgressBar::new(length).with_style(style).with_prefix(label),
            last_line_at: Instant::now().into(),
        }
    }

    pub fn update(&self, position: u64, message: String) {
        let length = self.bar.length().unwrap_or_default();
        let position = position.min(length);
        if self.bar.is_hidden() && self.last_line_at.get().elapsed() >= LINE_INTERVAL {
            self.last_line_at.set(Instant::now());
            eprintln!("{} {position}/{length} {message}", self.bar.prefix());
        }
        self.bar.set_position(position);
        self.bar.set_message(message);
    }
}

/// Runs one task per entity with bounded concurrency. The results are in the order of completion.
pub async fn run_per_entity<T>(
    label: &'static str,
    host_count: usize,
    tasks: impl Iterator<Item = impl Future<Output = anyhow::Result<T>>>,
) -> anyhow::Result<Vec<T>> {
    let progress = Progress::start(label, tasks.size_hint().1.unwrap_or_default() as u64);
    futures::stream::iter(tasks)
        .buffer_unordered(MAX_SETUP_CONCURRENCY.min(host_count * SETUP_CONCURRENCY_PER_HOST))
        .inspect(|_| progress.update(progress.bar.position() + 1, "entities".to_owned()))
        .try_collect()
        .await
}
