//! Generated idempotency keys. Each carries its time, so that the cluster can refuse one that it may have forgotten.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

/// This machine's clock, corrected by the latest refusal of a key's time.
#[derive(Default)]
pub(crate) struct KeyClock {
    offset_ms: AtomicI64,
}

fn get_local_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

impl KeyClock {
    pub fn generate_key(&self) -> String {
        let time_ms = get_local_time_ms().saturating_add(self.offset_ms.load(Relaxed));
        format!("pindb:{time_ms:013}:{:032x}", rand::random::<u128>())
    }

    pub fn set_cluster_time(&self, time_ms: u64) {
        self.offset_ms.store((time_ms as i64).saturating_sub(get_local_time_ms()), Relaxed);
    }
}
