//! Divides the CPU time of a checkpoint or a compaction into short bursts.
//!
//! A low thread priority is not enough. A job that runs on an idle core still slows the calls on the core's other
//! hardware thread, and over tens of milliseconds they form a queue (journal/archive-interference.md).

use std::time::Duration;

use crate::Archive;
use crate::format::block::Piece;
use crate::format::run::RunWriter;

const BURST_DURATION: Duration = Duration::from_millis(2);
/// A pause lasts this multiple of the burst before it, which limits a job to a third of one core.
const PAUSE_FACTOR: u32 = 2;
/// A burst also lasts long if its thread was preempted, and has then paused already.
const MAX_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct PacedWriter {
    pub run: RunWriter,
    archive: Archive,
    burst_start_time: Duration,
}

impl PacedWriter {
    pub fn new(archive: &Archive) -> Self {
        let run = RunWriter::new(archive.get_wall_time_ms());
        Self { run, archive: archive.clone(), burst_start_time: Duration::ZERO }
    }

    pub fn start_burst(&mut self) {
        self.burst_start_time = self.archive.get_monotonic_time();
    }

    /// Blocks the thread at the end of a burst, unless checkpoints are behind. Virtual time stands still during a
    /// burst, so a simulation never blocks.
    pub fn pause_if_due(&mut self) {
        let duration = self.archive.get_monotonic_time().saturating_sub(self.burst_start_time);
        if duration >= BURST_DURATION && !self.archive.are_checkpoints_behind() {
            std::thread::sleep(MAX_PAUSE.min(PAUSE_FACTOR * duration));
            self.start_burst();
        }
    }

    pub fn add_piece(&mut self, piece: &Piece) {
        self.run.add_piece(piece);
        self.pause_if_due();
    }
}
