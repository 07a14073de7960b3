//! Orders an upload against a replacement without a further round trip (Q6).
//!
//! An upload may count the old bucket, and reach a survivor after the replacement has listed it. Only a manifest makes an
//! upload matter. A round of the upload's own generation precedes that listing, which follows all of the replacement's
//! rounds. A round of a later generation waits here, until the upload is confirmed or has been repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use object_store::PutPayload;
use object_store::path::Path;
use parking_lot::Mutex;
use pindb_protocol::Mutation;
use tokio_util::task::TaskTracker;

use super::ReplicatedStore;
use super::bucket::{Bucket, BucketSet};
use super::immutable_objects::put_object;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The uploads that no read of their buckets' markers has followed yet, by generation.
#[derive(Default)]
pub(super) struct UnconfirmedUploads(Mutex<BTreeMap<u64, TaskTracker>>);

impl UnconfirmedUploads {
    /// Must precede a put of a manifest to `buckets`.
    pub async fn wait_for_earlier_generations(&self, buckets: &BucketSet) {
        if Mutation::Q6IgnoreUnconfirmedUploads.is_active() {
            return;
        }
        let generation = buckets.get_membership().generation;
        let trackers = Vec::from_iter(self.0.lock().range(..generation).map(|(_, tracker)| tracker.clone()));
        for tracker in trackers {
            tracker.wait().await;
        }
    }
}

/// Succeeds if no bucket of `copies` has a later generation, so that any later replacement lists the upload.
async fn confirm_copies(copies: &[Bucket]) -> object_store::Result<()> {
    try_join_all(copies.iter().map(Bucket::check_marker)).await.map(drop)
}

impl ReplicatedStore {
    /// Confirms in the background that `copies`, which are of `buckets`, have stored `path` in time.
    pub(super) fn start_confirmation(
        &self,
        buckets: &BucketSet,
        copies: Vec<Bucket>,
        path: Path,
        payload: PutPayload,
    ) {
        let mut trackers = self.unconfirmed_uploads.0.lock();
        let (tracker, store) =
            (trackers.entry(buckets.get_membership().generation).or_default(), self.clone());
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        tracker.close();
        tracker.spawn(async move {
            let (path, payload) = (&path, &payload);
            let repeat_upload = |buckets: BucketSet, _| async move {
                confirm_copies(&put_object(&buckets, path, payload.clone()).await?.1).await
            };
            if confirm_copies(&copies).await.is_err() {
                // The repetition of an object that was deleted meanwhile is like a late put (R11).
                while store.run_operation(repeat_upload).await.is_err() {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        });
    }
}
