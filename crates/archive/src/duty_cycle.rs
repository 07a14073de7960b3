//! Divides the CPU time of background work into short bursts.
//!
//! A low thread priority is not enough. A thread that wakes often waits for the running one's time slice, so calls form a
//! queue while a job keeps a small host's last idle core busy for tens of milliseconds (journal/archive-interference.md).

use std::time::Duration;

use crate::Archive;

const BURST_DURATION: Duration = Duration::from_millis(1);
/// A pause lasts this multiple of the burst before it, which limits a job to a quarter of one core.
const PAUSE_FACTOR: u32 = 3;
/// A burst also lasts long if its thread was preempted, and has then paused already.
const MAX_PAUSE: Duration = Duration::from_millis(12);

pub(crate) struct DutyCycle {
    archive: Archive,
    burst_start_time: Duration,
}

impl Archive {
    /// The result pauses only if this is a background handle.
    pub(crate) fn start_duty_cycle(&self) -> DutyCycle {
        DutyCycle { archive: self.clone(), burst_start_time: self.get_monotonic_time() }
    }
}

impl DutyCycle {
    /// Blocks the thread at the end of a burst, unless the log's uploads wait for checkpoints. Virtual time stands
    /// still during a burst, so a simulation never blocks.
    pub fn pause_if_due(&mut self) {
        let archive = &self.archive;
        if !archive.is_background || archive.are_checkpoints_behind() {
            return;
        }
        let duration = archive.get_monotonic_time().saturating_sub(self.burst_start_time);
        if duration >= BURST_DURATION {
            std::thread::sleep(MAX_PAUSE.min(PAUSE_FACTOR * duration));
            self.burst_start_time = archive.get_monotonic_time();
        }
    }
}
