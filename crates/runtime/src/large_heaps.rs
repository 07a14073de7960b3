//! Lets the node decide whether the running entity's heap may become large. `pindb-api` has the rule.

use std::sync::OnceLock;

use futures::FutureExt;
use futures::future::BoxFuture;
use pindb_protocol::EntityKey;
use pindb_storage::BlockingObserver;

use crate::RunningJob;
use crate::interrupt::PageFaultObserver;

type LargeHeapFilter = Box<dyn Fn(&EntityKey) -> BoxFuture<'static, bool> + Send + Sync>;

static FILTER: OnceLock<LargeHeapFilter> = OnceLock::new();

/// The future of `filter` is polled outside any runtime. Only the first call has an effect.
pub fn set_large_heap_filter(filter: LargeHeapFilter) {
    _ = FILTER.set(filter);
}

/// Returns whether the large heap of this thread's job may grow. It can block, as a page fault does.
pub fn admit_large_heap() -> bool {
    // SAFETY: the job of this thread does not end during this call.
    let (Some(filter), Some(job)) = (FILTER.get(), unsafe { RunningJob::get_current().as_ref() }) else {
        return true;
    };
    let mut decision = filter(job.key);
    (&mut decision).now_or_never().unwrap_or_else(|| {
        PageFaultObserver.begin_blocking();
        let is_admitted = futures::executor::block_on(decision);
        PageFaultObserver.end_blocking();
        is_admitted
    })
}
