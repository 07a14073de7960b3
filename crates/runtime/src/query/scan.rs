//! Reads several ranges at a time, and merges their rows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pindb_executor::TaskScope;
use pindb_protocol::PlacementGroup;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use super::cursor::ScanRange;
use super::range_reader::{RangeReader, name_entity};
use super::{ScanCursor, ScanPlan, ScanReply, ScanRouter};
use crate::{CallError, ErrorCode};

/// Each has one request, or one reply that waits for the scan's consumer.
const MAX_RUNNING_RANGES: usize = 32;
pub(super) const NAME_COLUMN: &str = "entity_name";

#[derive(Debug, Default)]
pub struct ScanPage {
    /// Present in one page of a scan, which no rows precede.
    pub columns: Option<Vec<String>>,
    /// JSON arrays, each followed by a comma.
    pub rows: Bytes,
}

/// A range's id, and its reader with the reply that it has accepted.
type RangeResult = (u64, RangeReader, Result<ScanReply, CallError>);

/// Dropping it cancels its requests.
pub struct Scan {
    router: Arc<dyn ScanRouter>,
    plan: Arc<ScanPlan>,
    tasks: TaskScope,
    /// Its ranges have not been started.
    cursor: ScanCursor,
    /// What the returned pages have left of each running range, by id.
    running_ranges: BTreeMap<u64, ScanRange>,
    last_range_id: u64,
    /// Requests run in tasks, so that their timeouts do not pass while the consumer is slow.
    requests: FuturesUnordered<AbortOnDropHandle<Option<RangeResult>>>,
}

impl Scan {
    pub fn new(router: Arc<dyn ScanRouter>, plan: ScanPlan, cursor: ScanCursor, tasks: TaskScope) -> Self {
        let (running_ranges, requests) = Default::default();
        Self { router, plan: Arc::new(plan), tasks, cursor, running_ranges, last_range_id: 0, requests }
    }

    /// The position after the pages that were returned.
    pub fn get_cursor(&self) -> ScanCursor {
        let ranges = self.running_ranges.values().chain(&self.cursor.ranges).cloned().collect();
        ScanCursor { ranges, ..self.cursor }
    }

    fn start_request(&mut self, id: u64, mut reader: RangeReader) {
        let Some(range) = &reader.range else { return drop(self.running_ranges.remove(&id)) };
        self.running_ranges.insert(id, range.clone());
        self.requests.push(AbortOnDropHandle::new(self.tasks.spawn(async move {
            let result = reader.read_entities().await;
            (id, reader, result)
        })));
    }

    /// Divides the unstarted ranges where partitions end, as far as they are known. Any other division would be correct too.
    fn start_ranges(&mut self) {
        let mut ranges = VecDeque::from(std::mem::take(&mut self.cursor.ranges));
        while self.requests.len() < MAX_RUNNING_RANGES
            && let Some(mut range) = ranges.pop_front()
        {
            if let Some(partition) = self.router.find_partition(range.group, range.first_hash)
                && let Some(remainder) = range.start_after_hash(partition.last_hash)
            {
                // Groups take turns, since each is on other hosts.
                ranges.push_back(remainder);
                range.last_hash = partition.last_hash;
            }
            self.last_range_id += 1;
            self.start_request(
                self.last_range_id,
                RangeReader::new(self.router.clone(), self.plan.clone(), range),
            );
        }
        self.cursor.ranges = ranges.into();
    }

    fn accept_reply(&mut self, reply: ScanReply) -> Result<ScanPage, CallError> {
        // A client can forge the cursor's count.
        self.cursor.entity_count = self.cursor.entity_count.saturating_add(reply.entity_count);
        let Some((mut columns, name)) = reply.columns else { return Ok(ScanPage::default()) };
        let column_hash = xxh3_64(columns.join("\0").as_bytes());
        match self.cursor.column_hash.replace(column_hash) {
            None => {
                columns.insert(0, NAME_COLUMN.into());
                Ok(ScanPage { columns: Some(columns), rows: reply.rows })
            }
            Some(expected) if expected == column_hash => Ok(ScanPage { columns: None, rows: reply.rows }),
            Some(_) => {
                let message =
                    format!("the statement has other columns than on earlier entities: {columns:?}");
                Err(name_entity(
                    &self.plan.class,
                    &name,
                    CallError::not_applied(ErrorCode::SqlError, message),
                ))
            }
        }
    }

    /// Returns the next page, which may be empty, or `None` at the end. Dropping the future loses no page.
    /// An error ends the scan.
    pub async fn read_page(&mut self) -> Result<Option<ScanPage>, CallError> {
        self.start_ranges();
        if self.requests.is_empty() && self.cursor.column_hash.is_none() {
            // No entity exists, and any owner can tell the columns.
            let range = ScanCursor::new(&[PlacementGroup::DEFAULT]).ranges.remove(0);
            let mut reader = RangeReader::new(self.router.clone(), self.plan.clone(), range.clone());
            self.requests.push(AbortOnDropHandle::new(self.tasks.spawn(async move {
                let result = reader.describe_columns(range).await;
                reader.range = None;
                (0, reader, result)
            })));
        }
        let Some(result) = self.requests.next().await else { return Ok(None) };
        let create_error = || CallError::not_applied(ErrorCode::Unavailable, "the node is stopping");
        let (id, reader, result) = result.ok().flatten().ok_or_else(create_error)?;
        let page = self.accept_reply(result?)?;
        self.start_request(id, reader);
        Ok(Some(page))
    }
}
