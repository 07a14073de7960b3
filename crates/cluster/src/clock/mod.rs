//! Cluster time: the median of several nodes' wall clocks, carried on this node's monotonic clock.
//!
//! Every layer of a node reads the time through [`ClusterClock`], so a local wall clock that is wrong or jumps
//! changes no stored time and no decision (journal/cluster-time.md).

mod offset_bounds;
mod synchronization;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_archive::{Archive, ArchiveError};
use pindb_executor::{Environment, TestClock, Timer};
use tokio::sync::{Notify, SetOnce};

use self::offset_bounds::OffsetBounds;
pub(crate) use self::synchronization::synchronize_clock;

/// An [`Environment`] whose wall time is cluster time. Until the first synchronization, that is the local wall clock
/// as it was when the process started.
pub struct ClusterClock {
    local: Arc<dyn Environment>,
    /// Cluster time minus monotonic time.
    offset_us: AtomicI64,
    object_store_sample: Mutex<Option<OffsetBounds>>,
    /// Notified when `object_store_sample` has prevented an update of `offset_us`.
    store_contradicted: Notify,
    synchronized: SetOnce<()>,
}

/// Returns the local wall time minus the monotonic time. The thread can be preempted between the two readings, so
/// the fastest of three attempts counts.
fn measure_local_offset_us(local: &dyn Environment) -> i64 {
    let attempts = [(); 3].map(|()| {
        let start_time = local.get_monotonic_time();
        let offset_us = local.get_wall_time_us() as i64 - start_time.as_micros() as i64;
        (local.get_monotonic_time() - start_time, offset_us)
    });
    attempts.into_iter().min().expect("there are three attempts").1
}

impl ClusterClock {
    pub fn new(local: Arc<dyn Environment>) -> Arc<Self> {
        Arc::new(Self {
            offset_us: measure_local_offset_us(&*local).into(),
            local,
            object_store_sample: Mutex::default(),
            store_contradicted: Notify::new(),
            synchronized: SetOnce::new(),
        })
    }

    /// Reads the object store's clock, which stands in for a peer if fewer than two answer when the node starts.
    pub async fn sample_object_store(&self, archive: &Archive) -> Result<(), ArchiveError> {
        let start_time = self.get_monotonic_time();
        let time_us = archive.read_object_store_time().await?.as_micros() as u64;
        let exchange = start_time..self.get_monotonic_time();
        // `Last-Modified` is rounded to a second, in either direction.
        *self.object_store_sample.lock() =
            Some(OffsetBounds::from_reading(time_us, exchange).widen_by(1_000_000));
        Ok(())
    }

    /// Peers sample this, and not cluster time, so that an error of one estimate cannot spread or accumulate.
    pub(crate) fn get_local_wall_time_us(&self) -> u64 {
        self.local.get_wall_time_us()
    }

    /// Returns once another machine's clock has confirmed or corrected cluster time.
    pub async fn wait_until_synchronized(&self) {
        self.synchronized.wait().await;
    }

    /// Whether cluster time is synchronized, or agrees with the object store's clock to about a second.
    pub fn is_confirmed(&self) -> bool {
        self.synchronized.initialized()
            || self
                .object_store_sample
                .lock()
                .is_some_and(|sample| sample.contains_offset(self.get_offset_us()))
    }

    fn get_offset_us(&self) -> i64 {
        self.offset_us.load(Ordering::Relaxed)
    }
}

impl Environment for ClusterClock {
    fn get_monotonic_time(&self) -> Duration {
        self.local.get_monotonic_time()
    }

    fn get_wall_time_ms(&self) -> u64 {
        self.get_wall_time_us() / 1000
    }

    fn get_wall_time_us(&self) -> u64 {
        (self.get_monotonic_time().as_micros() as u64).saturating_add_signed(self.get_offset_us())
    }

    fn get_test_clock(&self) -> Option<&Arc<TestClock>> {
        self.local.get_test_clock()
    }

    fn generate_random(&self) -> u64 {
        self.local.generate_random()
    }

    fn create_timer(&self) -> Timer {
        self.local.create_timer()
    }

    fn get_idle_cpu_percent(&self) -> u8 {
        self.local.get_idle_cpu_percent()
    }
}
