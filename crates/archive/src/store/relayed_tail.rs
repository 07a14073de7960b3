//! An experiment: the recovering relay closes a log before its tail is uploaded, and serves the tail from memory.
//!
//! `PINDB_RECOVERED_TAIL=serve` turns it on, and `upload-after-seal` only turns the upload during the lease off.
//! Serving takes the upload off a failover's path. It is off because it breaks R8: if that relay fails before the
//! upload ends, acknowledged writes are lost. Turn it on only to repeat journal/recovered-tail.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::LogId;

use crate::Archive;
use crate::format::paths::SEGMENT_DIRECTORY;

const SEGMENT_LIFETIME: Duration = Duration::from_secs(5);

/// Reads a range of an object from the relay. `None` means that the object store has the object.
type TailReader = Arc<dyn Fn(String, Range<u64>) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

#[derive(Default)]
pub(crate) struct RelayedTails {
    segments: Mutex<BTreeMap<String, Bytes>>,
    /// The directory of the last recovered log, with its reader.
    source: Mutex<Option<(String, TailReader)>>,
}

impl Archive {
    pub fn is_tail_served(&self) -> bool {
        std::env::var("PINDB_RECOVERED_TAIL").is_ok_and(|mode| mode == "serve")
    }

    pub(crate) fn serve_until_uploaded(&self, path: String, content: Bytes) {
        self.shared.relayed_tails.segments.lock().insert(path.clone(), content.clone());
        let archive = self.to_background();
        self.shared.tasks.spawn(async move {
            while archive.put_object(&path, content.clone()).await.is_err() {}
            tokio::time::sleep(SEGMENT_LIFETIME).await;
            archive.shared.relayed_tails.segments.lock().remove(&path);
        });
    }

    pub fn get_served_range(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        Some(
            self.shared
                .relayed_tails
                .segments
                .lock()
                .get(path)?
                .slice(range.start as usize..range.end as usize),
        )
    }

    pub fn set_tail_reader(&self, log_id: LogId, reader: TailReader) {
        *self.shared.relayed_tails.source.lock() = Some((format!("{SEGMENT_DIRECTORY}/{log_id}/"), reader));
    }

    pub(crate) async fn read_relayed_range(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        let (_, reader) = self
            .shared
            .relayed_tails
            .source
            .lock()
            .clone()
            .filter(|(directory, _)| path.starts_with(directory))?;
        reader(path.into(), range).await
    }
}
