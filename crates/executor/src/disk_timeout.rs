//! Bounds the wait for system calls on a disk, which cannot be cancelled. See journal/stalled-disks.md.
//!
//! Each calling thread has an I/O thread, which inherits its priority. Operations therefore never queue, and the timeout
//! measures only the disk.

use std::cell::Cell;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// A timeout consists of this many waits, so that a pause of the process takes only one of them.
const WAIT_COUNT: u32 = 10;

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The I/O thread ends when this is dropped.
    static IO_THREAD: Cell<Option<Sender<Job>>> = const { Cell::new(None) };
}

/// One kind of operations on one disk. They are *stalled* from the timeout of one of them until that one returns.
#[derive(Clone, Debug)]
pub struct DiskTimeout {
    duration: Duration,
    stall_token: Arc<StallToken>,
}

/// Each running operation that has timed out holds a clone.
#[derive(Clone, Debug, Default)]
struct StallToken(Arc<()>);

fn start_io_thread() -> io::Result<Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    std::thread::Builder::new()
        .name("disk-io".into())
        .spawn(move || jobs.into_iter().for_each(|job| job()))?;
    Ok(sender)
}

impl DiskTimeout {
    pub fn new(duration: Duration) -> Self {
        Self { duration, stall_token: Arc::default() }
    }

    pub fn is_stalled(&self) -> bool {
        Arc::strong_count(&self.stall_token.0) > 1
    }

    /// Fails with `TimedOut` during a stall.
    pub fn check_stall(&self) -> io::Result<()> {
        if self.is_stalled() { Err(self.create_error()) } else { Ok(()) }
    }

    fn create_error(&self) -> io::Error {
        io::Error::new(io::ErrorKind::TimedOut, format!("the disk has not responded for {:?}", self.duration))
    }

    /// Blocks until `operation` returns, or fails with `TimedOut`. No operation starts during a stall, so one that has
    /// timed out cannot overwrite the result of a later call.
    pub fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.check_stall()?;
        let io_thread = IO_THREAD.take().map_or_else(start_io_thread, Ok)?;
        let (sender, receiver) = mpsc::sync_channel(1);
        let token_slot = Arc::new(OnceLock::new());
        let job_token_slot = token_slot.clone();
        _ = io_thread.send(Box::new(move || {
            let result = operation();
            drop(job_token_slot);
            _ = sender.send(result);
        }));
        for _ in 0..WAIT_COUNT {
            match receiver.recv_timeout(self.duration / WAIT_COUNT) {
                Ok(result) => {
                    IO_THREAD.set(Some(io_thread));
                    return result;
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => panic!("a disk operation has panicked"),
            }
        }
        _ = token_slot.set(StallToken::clone(&self.stall_token));
        Err(self.create_error())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_operation_starts_until_the_one_that_timed_out_has_returned() {
        let timeout = DiskTimeout::new(Duration::from_millis(20));
        let (sender, receiver) = mpsc::channel::<()>();
        let error = timeout.run_operation(move || Ok(receiver.recv())).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert!(timeout.clone().is_stalled());
        assert!(timeout.run_operation::<()>(|| panic!("the operation has started")).is_err());
        // The calling thread has a new I/O thread.
        assert_eq!(DiskTimeout::new(Duration::from_secs(600)).run_operation(|| Ok(7)).unwrap(), 7);

        drop(sender);
        while timeout.is_stalled() {
            std::thread::yield_now();
        }
    }

    #[test]
    fn concurrent_slow_operations_do_not_wait_for_each_other() {
        let timeout = DiskTimeout::new(Duration::from_secs(60));
        let barrier = Arc::new(std::sync::Barrier::new(32));
        std::thread::scope(|scope| {
            for barrier in std::iter::repeat_n(barrier, 32) {
                scope.spawn(|| timeout.run_operation(move || Ok(barrier.wait())).unwrap());
            }
        });
    }
}
