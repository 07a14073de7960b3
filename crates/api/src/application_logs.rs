//! Keeps this process's recent `console` output in memory for `pindb logs`.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pindb_executor::Environment;
use serde::{Deserialize, Serialize};
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

const MAX_BUFFER_BYTES: usize = 4 << 20;
/// Keeps one large exception from displacing all other entries.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

/// Global, like the `tracing` subscriber that fills it.
static BUFFER: Mutex<LogBuffer> = Mutex::new(LogBuffer { entries: VecDeque::new(), byte_count: 0 });
static CLOCK: OnceLock<Arc<dyn Environment>> = OnceLock::new();

struct LogBuffer {
    entries: VecDeque<LogEntry>,
    byte_count: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    /// Unix time. It rises strictly within a process, so it is also a cursor.
    pub time_us: u64,
    level: String,
    pub class: Option<String>,
    pub name: Option<String>,
    message: String,
}

impl LogEntry {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.message.len()
            + [&self.class, &self.name].into_iter().flatten().map(String::len).sum::<usize>()
    }
}

impl Visit for LogEntry {
    fn record_str(&mut self, field: &Field, value: &str) {
        match field.name() {
            "class" => self.class = Some(value.into()),
            "name" => self.name = Some(value.into()),
            "message" => self.message = value[..value.floor_char_boundary(MAX_MESSAGE_BYTES)].into(),
            _ => {}
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}

struct BufferLayer;

impl<S: Subscriber> Layer<S> for BufferLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let time_us = CLOCK.get().map_or(0, |clock| clock.get_wall_time_us());
        let mut entry =
            LogEntry { level: event.metadata().level().as_str().to_lowercase(), ..LogEntry::default() };
        event.record(&mut entry);
        let mut buffer = BUFFER.lock();
        entry.time_us = buffer.entries.back().map_or(time_us, |last| time_us.max(last.time_us + 1));
        buffer.byte_count += entry.get_memory_bytes();
        buffer.entries.push_back(entry);
        while buffer.byte_count > MAX_BUFFER_BYTES
            && let Some(oldest) = buffer.entries.pop_front()
        {
            buffer.byte_count -= oldest.get_memory_bytes();
        }
    }
}

/// The `tracing` layer without which a node reports nothing to `pindb logs`.
pub fn create_application_log_layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    BufferLayer.with_filter(Targets::new().with_target("pindb::application", Level::DEBUG))
}

/// Sets the clock of later entries, by which the entries of all nodes are merged.
pub(crate) fn set_clock(environment: Arc<dyn Environment>) {
    _ = CLOCK.set(environment);
}

/// The last `limit` matching entries, newest first.
pub(crate) fn list_entries(limit: usize, matches_entry: impl Fn(&LogEntry) -> bool) -> Vec<LogEntry> {
    BUFFER.lock().entries.iter().rev().filter(|entry| matches_entry(entry)).take(limit).cloned().collect()
}
