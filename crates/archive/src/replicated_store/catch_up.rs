//! Gives a bucket the chosen cells that it has missed (Q8).
//!
//! Without this, a bucket that was down keeps its earlier cells until their next change. Only one of the other two would
//! then have to be restored to an earlier state for two buckets to agree on an outdated value.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::Result;
use object_store::path::Path;
use parking_lot::Mutex;

use super::bucket::{Bucket, BucketSet};
use super::cell::Cell;
use super::round::Views;

/// It also lets the slowest bucket's own request arrive, which is the usual case and needs no further request.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_CELLS: usize = 16;
/// Beyond this, a cell is caught up after its next read.
const MAX_PENDING_CELLS: usize = 16_384;

#[derive(Clone)]
struct PendingCell {
    chosen: Cell,
    views: Arc<Views>,
}

/// For each bucket, the cells that it may lack. A bucket has a map exactly while a task sends them.
#[derive(Default)]
pub(super) struct CatchUpQueue(Mutex<[Option<BTreeMap<Path, PendingCell>>; 3]>);

/// Stores `chosen`, which two buckets have accepted, unless `bucket` has it or has promised a higher ballot. This is the
/// accept of the round that chose it, so it preempts no round that can still complete.
async fn resend_cell(bucket: &Bucket, path: &Path, chosen: &Cell) -> Result<()> {
    let ballot = chosen.accepted;
    let Some(mut view) = bucket.read_undamaged_cell(path).await? else { return Ok(()) };
    while view.cell.accepted < ballot && view.cell.promised <= ballot {
        let cell = if view.cell.promised == 0 {
            // An emptied bucket must not get an accepted ballot, which would count without its marker (Q5).
            Cell { promised: ballot, ..Cell::default() }
        } else {
            bucket.confirm_cell(&view.cell).await?;
            Cell { promised: ballot, nonce: 0, ..chosen.clone() }
        };
        let previous = view.cell;
        view = bucket.write_cell(path, cell, view.precondition).await?;
        if view.cell == previous {
            return Err(bucket.report_error("a put whose precondition is current was refused", Some(path)));
        }
    }
    Ok(())
}

impl CatchUpQueue {
    /// Sends `chosen` in the background to each bucket that `views` do not show to have it.
    pub fn enqueue_cell(
        self: &Arc<Self>,
        buckets: &BucketSet,
        path: &Path,
        chosen: &Cell,
        views: &Arc<Views>,
    ) {
        for bucket in buckets.iter().filter(|bucket| views.get_accepted_ballot(bucket) < chosen.accepted) {
            let mut queues = self.0.lock();
            let pending = queues[bucket.get_index()].get_or_insert_with(|| {
                tokio::spawn(catch_up_bucket(Arc::downgrade(self), bucket.clone()));
                BTreeMap::new()
            });
            let has_space = pending.len() < MAX_PENDING_CELLS;
            if pending.get(path).map_or(has_space, |earlier| earlier.chosen.accepted < chosen.accepted) {
                pending.insert(path.clone(), PendingCell { chosen: chosen.clone(), views: views.clone() });
            }
        }
    }

    /// Returns whether `bucket` may still lack a cell. Otherwise its task must end.
    fn remove_completed_cells(&self, bucket: &Bucket) -> bool {
        let queue = &mut self.0.lock()[bucket.get_index()];
        queue.take_if(|pending| {
            pending.retain(|_, cell| cell.views.get_accepted_ballot(bucket) < cell.chosen.accepted);
            pending.is_empty()
        });
        queue.is_some()
    }

    async fn send_pending_cells(&self, bucket: &Bucket) -> Result<()> {
        // During an outage, this is the only request of an attempt.
        bucket.check_marker().await?;
        let index = bucket.get_index();
        let pending = self.0.lock()[index].clone().unwrap_or_default();
        let send_cell = move |(path, PendingCell { chosen, .. })| async move {
            resend_cell(bucket, &path, &chosen).await?;
            if let Some(pending) = &mut self.0.lock()[index]
                && pending.get(&path).is_some_and(|cell| cell.chosen.accepted == chosen.accepted)
            {
                pending.remove(&path);
            }
            Ok(())
        };
        let sends = stream::iter(pending).map(send_cell).buffer_unordered(CONCURRENT_CELLS);
        sends.boxed().try_for_each(|()| future::ok(())).await
    }
}

/// Runs until `bucket` has every cell, or the queue's generation has ended.
async fn catch_up_bucket(queue: Weak<CatchUpQueue>, bucket: Bucket) {
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let Some(queue) = queue.upgrade().filter(|queue| queue.remove_completed_cells(&bucket)) else {
            return;
        };
        if let Err(error) = queue.send_pending_cells(&bucket).await {
            tracing::debug!(%error, "cannot catch up a bucket; retrying");
        }
    }
}
