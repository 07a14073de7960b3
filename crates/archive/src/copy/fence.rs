//! Stops a backup or a fork that a later run has superseded.
//!
//! Each change reads its object, checks the fence and then puts conditionally. A process that stalls at any point
//! therefore cannot replace what a later run, or a cluster on the copy, has written.

use serde::Serialize;
use serde_json::Value;

use crate::Archive;
use crate::error::{ArchiveError, Result};

#[derive(Clone)]
pub(crate) struct WriteFence {
    path: String,
    body: Option<Value>,
}

impl Archive {
    /// Makes each later deletion or change of a manifest fail unless the manifest at `path` has `body`, or is absent
    /// if `body` is `None`. A put that keeps failing is then abandoned too.
    pub fn set_write_fence(&self, path: &str, body: Option<&impl Serialize>) {
        let body = body.map(|body| serde_json::to_value(body).expect("a manifest is valid JSON"));
        *self.shared.write_fence.lock() = Some(WriteFence { path: path.into(), body });
    }

    pub async fn check_write_fence(&self) -> Result<()> {
        let Some(WriteFence { path, body }) = self.shared.write_fence.lock().clone() else { return Ok(()) };
        if Box::pin(self.read_manifest::<Value>(&path)).await? == body {
            return Ok(());
        }
        Err(ArchiveError::Invalid(format!(
            "another process has changed the copy's {path} since this command began"
        )))
    }
}
