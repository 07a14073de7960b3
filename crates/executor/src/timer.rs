//! Sleeps of less than a millisecond.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Longer sleeps use tokio's timers, which cost no system call.
const MAX_PRECISE_DURATION: Duration = Duration::from_millis(5);

/// Tokio's timers fire up to 2 ms late. A precise timer does not, and the default one is tokio's.
#[derive(Default)]
pub struct Timer {
    descriptor: Option<AsyncFd<OwnedFd>>,
}

impl Timer {
    pub(crate) fn new_precise() -> io::Result<Self> {
        let descriptor =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open and unchanged until its owner, the `AsyncFd`, drops it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor: Some(descriptor) })
    }

    /// It can return early after a cancelled sleep, so the caller checks its clock.
    pub async fn sleep(&mut self, duration: Duration) {
        match &self.descriptor {
            Some(descriptor)
                if duration < MAX_PRECISE_DURATION && sleep_precisely(descriptor, duration).await.is_ok() => {
            }
            _ => tokio::time::sleep(duration).await,
        }
    }
}

/// This also resets the timer's count of expirations.
pub fn arm_timer(descriptor: &OwnedFd, duration: Duration) -> io::Result<()> {
    // A value of zero would disarm the timer.
    let it_value =
        Timespec { tv_sec: duration.as_secs() as i64, tv_nsec: duration.subsec_nanos().max(1).into() };
    let setting = Itimerspec { it_value, it_interval: Timespec::default() };
    timerfd_settime(descriptor, TimerfdTimerFlags::empty(), &setting)?;
    Ok(())
}

async fn sleep_precisely(descriptor: &AsyncFd<OwnedFd>, duration: Duration) -> io::Result<()> {
    arm_timer(descriptor.get_ref(), duration)?;
    descriptor.readable().await?.clear_ready();
    Ok(())
}
