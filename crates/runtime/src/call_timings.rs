//! Where a request spends its time on its entity's owner.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::interrupt::get_blocked_duration;

/// The value of a time that has not been recorded.
const UNSET: u32 = u32::MAX;

tokio::task_local! {
    static LATEST_REPORT: Cell<Option<TimingReport>>;
}

/// The phases of a request, in microseconds. An unfinished request has 0 for those that it has not reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTimings {
    pub queue_us: u32,
    /// The wait for the database, and for pages in the first turn.
    pub restore_us: u32,
    /// From the first turn to the result, with all that the code awaits.
    pub code_us: u32,
    pub gate_us: u32,
}

/// The times at which a request entered each phase, in microseconds since its arrival.
pub(crate) struct PhaseClock {
    pub arrival_time: Instant,
    restore_start_us: AtomicU32,
    restore_end_us: AtomicU32,
    code_start_us: AtomicU32,
    gate_start_us: AtomicU32,
    /// During the first turn, how long its thread had waited for pages before it.
    initial_blocked_us: AtomicU32,
    page_fault_us: AtomicU32,
}

/// A report has no end time, so that its receiver can supply one that it reads anyway.
#[derive(Clone, Copy)]
pub enum TimingReport {
    Local { arrival_time: Instant, phase_times_us: [u32; 4], page_fault_us: u32 },
    Forwarded(CallTimings),
}

fn convert_to_us(duration: Duration) -> u32 {
    duration.as_micros().min(u128::from(UNSET - 1)) as u32
}

impl PhaseClock {
    pub fn new(arrival_time: Instant) -> Self {
        Self {
            arrival_time,
            restore_start_us: UNSET.into(),
            restore_end_us: UNSET.into(),
            code_start_us: UNSET.into(),
            gate_start_us: UNSET.into(),
            initial_blocked_us: UNSET.into(),
            page_fault_us: 0.into(),
        }
    }

    fn read_age_us(&self) -> u32 {
        convert_to_us(self.arrival_time.elapsed())
    }

    pub fn begin_restore(&self) {
        self.restore_start_us.fetch_min(self.read_age_us(), Relaxed);
    }

    pub fn end_restore(&self) {
        self.restore_end_us.store(self.read_age_us(), Relaxed);
    }

    pub fn begin_first_turn(&self) {
        self.code_start_us.store(self.read_age_us(), Relaxed);
        self.initial_blocked_us.store(convert_to_us(get_blocked_duration()), Relaxed);
    }

    /// Only the first call counts, and it must be on the turn's thread.
    pub fn end_first_turn(&self) {
        let initial_blocked_us = self.initial_blocked_us.load(Relaxed);
        if initial_blocked_us != UNSET {
            self.initial_blocked_us.store(UNSET, Relaxed);
            let page_fault_us = convert_to_us(get_blocked_duration()).saturating_sub(initial_blocked_us);
            self.page_fault_us.store(page_fault_us, Relaxed);
        }
    }

    pub fn enter_gate(&self) {
        self.end_first_turn();
        self.gate_start_us.store(self.read_age_us(), Relaxed);
    }

    /// How long the request has waited for its first turn.
    pub fn get_queue_time(&self) -> Duration {
        match self.code_start_us.load(Relaxed) {
            UNSET => self.arrival_time.elapsed(),
            start_us => Duration::from_micros(start_us.into()),
        }
    }

    pub fn create_report(&self) -> TimingReport {
        let phase_times =
            [&self.restore_start_us, &self.restore_end_us, &self.code_start_us, &self.gate_start_us];
        TimingReport::Local {
            arrival_time: self.arrival_time,
            phase_times_us: phase_times.map(|time_us| time_us.load(Relaxed)),
            page_fault_us: self.page_fault_us.load(Relaxed),
        }
    }
}

impl TimingReport {
    /// Runs `future`, and also returns the last report that it has published.
    pub async fn collect_from<F: Future>(future: Pin<&mut F>) -> (F::Output, Option<Self>) {
        LATEST_REPORT.scope(Cell::new(None), async { (future.await, LATEST_REPORT.with(Cell::get)) }).await
    }

    /// Does nothing outside [`Self::collect_from`].
    pub fn publish(self) {
        _ = LATEST_REPORT.try_with(|report| report.set(Some(self)));
    }

    /// Whether the request has reached the output gate of this node.
    pub fn has_entered_gate(&self) -> bool {
        matches!(self, Self::Local { phase_times_us: [.., gate_start_us], .. } if *gate_start_us != UNSET)
    }

    pub fn compute_timings(self, end_time: Instant) -> CallTimings {
        match self {
            Self::Forwarded(timings) => timings,
            Self::Local { arrival_time, phase_times_us, page_fault_us } => {
                let end_us = convert_to_us(end_time - arrival_time);
                let [restore_start_us, restore_end_us, code_start_us, gate_start_us] =
                    phase_times_us.map(|time_us| time_us.min(end_us));
                let restore_us = restore_end_us.min(code_start_us).saturating_sub(restore_start_us);
                CallTimings {
                    queue_us: code_start_us - restore_us,
                    restore_us: restore_us.saturating_add(page_fault_us),
                    code_us: gate_start_us.saturating_sub(code_start_us).saturating_sub(page_fault_us),
                    gate_us: end_us - gate_start_us,
                }
            }
        }
    }
}
