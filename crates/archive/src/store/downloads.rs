//! The bodies of reads.
//!
//! A connection can stall or slow down after the headers, and from that connection alone it looks like a slow link. So a
//! slow body is not cancelled. Its remainder is requested again, and the download continues with the faster response.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetResult};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::hedging::REQUEST_TIMEOUT;
use super::transfers::Transfer;
use crate::Archive;
use crate::error::Result;

/// A body is slow if a part of this size takes longer than `SLOW_PART_DURATION`.
const PART_BYTES: u64 = 64 << 10;
const SLOW_PART_DURATION: Duration = Duration::from_secs(5);

type Body = Fuse<BoxStream<'static, object_store::Result<Bytes>>>;

/// Consecutive chunks of a body.
#[derive(Default)]
struct Part {
    chunks: Vec<Bytes>,
    byte_count: u64,
}

/// Reads at least `PART_BYTES`, or up to the end of `body`.
async fn read_part(body: &mut Body, transfer: &Transfer<'_>) -> Result<Part> {
    let mut part = Part::default();
    while part.byte_count < PART_BYTES
        && let Some(chunk) = transfer.wait_for_progress(body.try_next()).await?
    {
        transfer.record_received_bytes();
        part.byte_count += chunk.len() as u64;
        part.chunks.push(chunk);
    }
    Ok(part)
}

impl Archive {
    pub(super) async fn download_body(&self, path: &Path, response: GetResult) -> Result<Bytes> {
        let (mut range, e_tag) = (response.range.clone(), response.meta.e_tag.clone());
        let transfer = Transfer::start(self, path, range.end.saturating_sub(range.start));
        let (mut body, mut chunks) = (response.into_stream().fuse(), Vec::new());
        while !body.is_done() {
            let read_duplicate = async {
                loop {
                    sleep(SLOW_PART_DURATION).await;
                    let mut next_time = self.shared.transfers.next_duplicate_time.lock().await;
                    sleep_until(next_time.unwrap_or_else(Instant::now)).await;
                    *next_time = Some(Instant::now() + REQUEST_TIMEOUT);
                    let request = self.request_remainder(path, range.clone(), e_tag.as_deref(), &transfer);
                    if let Ok(Some(duplicate)) = timeout(REQUEST_TIMEOUT, Box::pin(request)).await {
                        *next_time = None;
                        return duplicate;
                    }
                }
            };
            let part = tokio::select! {
                biased;
                part = read_part(&mut body, &transfer) => part?,
                (faster_body, part) = read_duplicate => {
                    body = faster_body;
                    part
                }
            };
            range.start += part.byte_count;
            chunks.extend(part.chunks);
        }
        Ok(if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })
    }

    /// Requests `range` of the object's version `e_tag`, and reads its first part.
    async fn request_remainder(
        &self,
        path: &Path,
        range: Range<u64>,
        e_tag: Option<&str>,
        transfer: &Transfer<'_>,
    ) -> Option<(Body, Part)> {
        if range.is_empty() || e_tag.is_none() {
            return None;
        }
        metrics::counter!("pindb_object_store_hedged_requests_total").increment(1);
        let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
        let response = self.get_client().store.get_opts(path, options).await.ok()?;
        if response.range != range || response.meta.e_tag.as_deref() != e_tag {
            return None;
        }
        let mut body = response.into_stream().fuse();
        let part = read_part(&mut body, transfer).await.ok()?;
        Some((body, part))
    }
}
