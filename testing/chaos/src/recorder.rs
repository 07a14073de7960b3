//! Writes a history file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use parking_lot::Mutex;
use pindb_history_checker::{Event, Header, Interval};
use serde::Serialize;

pub(crate) struct Recorder {
    pub header: Header,
    start_instant: Instant,
    start_unix_time: Duration,
    /// The first write error replaces the writer, and `finish_history` reports it.
    writer: Mutex<io::Result<BufWriter<File>>>,
}

impl Recorder {
    pub fn create(path: &Path, run_id: &str, recorder_index: u16) -> anyhow::Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let recorder = Self {
            header: Header {
                format_version: Header::FORMAT_VERSION,
                run_id: run_id.to_owned(),
                recorder_index,
            },
            start_instant: Instant::now(),
            start_unix_time: SystemTime::UNIX_EPOCH.elapsed()?,
            writer: Mutex::new(Ok(BufWriter::new(file))),
        };
        recorder.write_line(&recorder.header);
        Ok(recorder)
    }

    pub fn get_time_us(&self) -> u64 {
        (self.start_unix_time + self.start_instant.elapsed()).as_micros() as u64
    }

    pub async fn measure_interval<T>(&self, future: impl Future<Output = T>) -> (T, Interval) {
        let start_us = self.get_time_us();
        let output = future.await;
        (output, Interval { start_us, end_us: self.get_time_us() })
    }

    pub fn record_event(&self, event: Event) {
        self.write_line(&event);
    }

    pub fn record_failure(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.record_event(Event::Failure(format!("{error:#}")));
        }
    }

    pub fn finish_history(&self) -> anyhow::Result<()> {
        self.record_event(Event::End);
        let writer = std::mem::replace(&mut *self.writer.lock(), Err(io::Error::other("it has ended")));
        writer.and_then(|mut writer| writer.flush()).context("cannot write the history")
    }

    fn write_line(&self, value: &impl Serialize) {
        let line = serde_json::to_string(value).expect("events have only string keys");
        let mut state = self.writer.lock();
        if let Ok(writer) = &mut *state
            && let Err(error) = writeln!(writer, "{line}")
        {
            *state = Err(error);
        }
    }
}
