//! Reads the object store's clock.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;

use super::hedging::apply_timeout;
use crate::Archive;
use crate::error::Result;

impl Archive {
    /// Returns the object store's Unix time at some moment of this call, as the `Last-Modified` of a new object.
    pub async fn read_object_store_time(&self) -> Result<Duration> {
        let path = Path::from(format!("checks/{:016x}", self.generate_random()));
        self.put_object(path.as_ref(), "time").await?;
        let metadata = self.retry_request(|| apply_timeout(self.shared.store.head(&path))).await;
        if let Err(error) = self.delete_object(path.as_ref()).await {
            tracing::debug!(%error, %path, "cannot delete the object of the clock check");
        }
        Ok(Duration::from_millis(metadata?.last_modified.timestamp_millis().max(0) as u64))
    }
}
