//! Fills one page. Visits are planned and sections are fetched ahead, and both are applied to the cursor in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::{EntityFilter, PartitionId};

use super::cursor::Position;
use super::decode::{Capacity, DecodedChanges, assign_events, decode_changes};
use super::plan::{Planner, SectionRead, Step};
use super::{ChangeCursor, ChangeFeedError, ChangePage};
use crate::error::Result;
use crate::format::frame::take_frame;

/// The size of a page's keys and events.
const MAX_PAGE_BYTES: usize = 16 << 20;
/// The bounds on the compressed blocks that one page fetches.
const MIN_FETCHED_BYTES: u64 = 1 << 20;
const MAX_FETCHED_BYTES: u64 = 48 << 20;
const MAX_PENDING_STEPS: usize = 1024;
const MIN_CONCURRENT_VISITS: usize = 4;
const MAX_CONCURRENT_VISITS: usize = 64;
const CONCURRENT_EVENT_SEARCHES: usize = 8;
/// After this time a page starts no further visit.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(10);

type Visit = BoxFuture<'static, Result<Result<Vec<Step>, ChangeFeedError>>>;

/// The steps of one cycle through a cursor's partitions.
struct StepQueue {
    planner: Arc<Planner>,
    unvisited: VecDeque<(PartitionId, Option<Position>)>,
    visits: VecDeque<Visit>,
    /// Rises with each visit, so that a page that its first partitions fill wastes few requests.
    visit_limit: usize,
    deadline: Duration,
    steps: VecDeque<Step>,
    /// The rest of the first visit, if it resumed inside a section. It comes last, so that a partition that fills
    /// every page does not starve the others.
    deferred_steps: Option<VecDeque<Step>>,
}

impl StepQueue {
    fn new(planner: Arc<Planner>, cursor: &ChangeCursor, limit: usize) -> Self {
        let mut unvisited = VecDeque::from_iter(cursor.positions.clone());
        let is_earlier =
            |(partition, _): &(PartitionId, _)| (partition.group, partition.first_hash) < cursor.next_visit;
        unvisited.rotate_left(unvisited.partition_point(is_earlier));
        Self {
            unvisited,
            visits: VecDeque::new(),
            visit_limit: (limit / 1000).max(MIN_CONCURRENT_VISITS),
            deadline: planner.feed.archive.get_monotonic_time() + MAX_PAGE_DURATION,
            steps: VecDeque::new(),
            deferred_steps: None,
            planner,
        }
    }

    /// If `unvisited` is not empty after the last step, the cycle has reached its limit of time or memory.
    async fn pop_step(&mut self) -> Result<Option<Step>, ChangeFeedError> {
        if self.steps.is_empty() {
            self.start_visits();
            let Some(visit) = self.visits.pop_front() else {
                return Ok(self.deferred_steps.as_mut().and_then(VecDeque::pop_front));
            };
            self.steps = visit.await??.into();
            self.visit_limit += 1;
            if self.deferred_steps.is_none() {
                let is_resumed =
                    |step: &Step| matches!(step, Step::Read(read) if read.start.offset.is_some());
                let step_count =
                    self.steps.iter().position(is_resumed).map_or(self.steps.len(), |index| index + 1);
                self.deferred_steps = Some(self.steps.split_off(step_count));
            }
        }
        Ok(self.steps.pop_front())
    }

    fn start_visits(&mut self) {
        let archive = &self.planner.feed.archive;
        if self.planner.logs.is_full() || archive.get_monotonic_time() >= self.deadline {
            // The next page must continue with the unvisited partitions, not after the deferred one.
            if !self.unvisited.is_empty() {
                self.deferred_steps = Some(VecDeque::new());
            }
            return;
        }
        while self.visits.len() < self.visit_limit.min(MAX_CONCURRENT_VISITS)
            && let Some((partition, position)) = self.unvisited.pop_front()
        {
            let planner = self.planner.clone();
            let visit = async move { Ok(Box::pin(planner.plan_visit(partition, position)).await) };
            self.visits.push_back(archive.spawn_operation(visit));
        }
    }
}

/// Fetches the first `byte_count` bytes of `read`, or all of it if those hold no whole block.
async fn fetch_content(planner: Arc<Planner>, read: Arc<SectionRead>, byte_count: u64) -> Result<Bytes> {
    let range = read.get_byte_range();
    let content = planner.logs.read_range(&read.segment, range.start..range.start + byte_count).await?;
    match take_frame(&mut &content[..]) {
        Ok(_) => Ok(content),
        Err(_) => planner.logs.read_range(&read.segment, range).await,
    }
}

impl ChangePage {
    /// After an error, `changes` and `cursor` still agree with each other.
    pub(super) async fn fill(
        &mut self,
        planner: Arc<Planner>,
        limit: usize,
        filter: &EntityFilter,
    ) -> Result<(), ChangeFeedError> {
        let mut queue = StepQueue::new(planner.clone(), &self.cursor, limit);
        let mut capacity = Capacity { change_count: limit, byte_count: MAX_PAGE_BYTES };
        let mut budget_bytes = (limit as u64)
            .saturating_mul(self.cursor.bytes_per_change)
            .clamp(MIN_FETCHED_BYTES, MAX_FETCHED_BYTES);
        let (mut steps, mut contents) = (VecDeque::new(), VecDeque::new());
        let mut block_bytes = 0;
        loop {
            while budget_bytes > 0
                && steps.len() < MAX_PENDING_STEPS.min(limit.saturating_add(MAX_CONCURRENT_VISITS))
                && !matches!(steps.back(), Some(Err(_)))
                && let Some(step) = queue.pop_step().await.transpose()
            {
                if let Ok(Step::Read(read)) = &step {
                    let range = read.get_byte_range();
                    let byte_count =
                        range.end.saturating_sub(range.start).min(budget_bytes.max(MIN_FETCHED_BYTES));
                    budget_bytes = budget_bytes.saturating_sub(byte_count);
                    let content = fetch_content(planner.clone(), read.clone(), byte_count);
                    contents.push_back(planner.feed.archive.spawn_operation(content));
                }
                steps.push_back(step);
            }
            match steps.pop_front().transpose()? {
                None => {
                    self.has_more |= budget_bytes == 0 || !queue.unvisited.is_empty();
                    return Ok(());
                }
                Some(Step::Split { ancestor, descendants }) => {
                    let position = self.cursor.positions.remove(&ancestor).flatten();
                    self.cursor
                        .positions
                        .extend(descendants.into_iter().map(|partition| (partition, position)));
                }
                Some(Step::Advance { partition, end, has_more }) => {
                    self.set_position(partition, end);
                    self.has_more |= has_more;
                }
                Some(Step::Read(read)) => {
                    let content = contents.pop_front().expect("each read has started a fetch").await?;
                    let mut decoded =
                        read_changes(&planner, &read, content, filter.clone(), capacity).await?;
                    self.changes.append(&mut decoded.changes);
                    self.set_position(read.partition, decoded.end);
                    (capacity, block_bytes) = (decoded.capacity, block_bytes + decoded.block_bytes);
                    self.cursor.bytes_per_change = block_bytes.div_ceil(self.changes.len().max(1) as u64);
                    if decoded.end.offset.is_some() || capacity.is_exhausted() {
                        self.has_more = true;
                        return Ok(());
                    }
                }
            }
        }
    }

    /// The next page finishes a section in which this one ends, so that few positions of a cursor have an offset.
    fn set_position(&mut self, partition: PartitionId, position: Position) {
        self.cursor.positions.insert(partition, Some(position));
        let next_hash = partition.first_hash.saturating_add(position.offset.is_none().into());
        self.cursor.next_visit = (partition.group, next_hash);
    }
}

async fn read_changes(
    planner: &Planner,
    read: &Arc<SectionRead>,
    content: Bytes,
    filter: EntityFilter,
    capacity: Capacity,
) -> Result<DecodedChanges, ChangeFeedError> {
    let (decoded_read, shard) = (read.clone(), planner.shard);
    let decode = move || decode_changes(&decoded_read, &content, shard, &filter, capacity);
    let archive = &planner.feed.archive;
    let result = archive.get_client().tasks.run_blocking(decode).await;
    let mut decoded = result.inspect_err(|_| _ = archive.suspect_copies(&read.segment.path))?;
    let changes = &decoded.changes;
    let searches = stream::iter(decoded.without_events.clone())
        .map(|(indexes, batch)| planner.find_events(read, &changes[indexes.start], batch));
    let results: Vec<_> = searches.buffered(CONCURRENT_EVENT_SEARCHES).try_collect().await?;
    for ((indexes, _), events) in decoded.without_events.iter().zip(results).rev() {
        match events {
            Some(events) => assign_events(&mut decoded.changes[indexes.clone()], &events),
            None => drop(decoded.changes.drain(indexes.clone())),
        }
    }
    Ok(decoded)
}
