//! Reads one range of a scan, through whichever hosts own it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pindb_protocol::{EntityKey, PartitionId, PlacementGroup};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cursor::ScanRange;
use super::messages::ScanStep;
use super::{ScanReply, ScanRequest, ScanTask};
use crate::host::Host;
use crate::{CallError, ErrorCode};

const MAX_NAMES_PER_READ: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanPlan {
    pub class: String,
    pub name_prefix: String,
    pub task: ScanTask,
    /// The limit on one entity's task, and on the time for which one request is repeated.
    pub timeout: Duration,
}

impl ScanPlan {
    /// Returns a key of the class. Fails if the task needs the class to be deployed, and it is not.
    pub(super) fn find_example_key(&self, host: &Host) -> Result<EntityKey, CallError> {
        let key =
            EntityKey::new(&self.class, "example").map_err(|_| CallError::unknown_class(&self.class))?;
        if matches!(self.task, ScanTask::Statement(_)) {
            host.find_class(&key)?;
        }
        Ok(key)
    }
}

/// Delivers a scan's requests to owners. Its routes can be stale.
pub trait ScanRouter: Send + Sync + 'static {
    fn find_partition(&self, group: PlacementGroup, hash: u64) -> Option<PartitionId>;

    /// Makes one attempt, which lasts for as long as the owner is working on the request or has it queued.
    fn send_request(&self, request: ScanRequest) -> BoxFuture<'static, Result<ScanReply, CallError>>;
}

pub(super) fn is_transient(error: &CallError) -> bool {
    matches!(error.code.get_http_status(), 421 | 429 | 503)
}

pub(super) fn name_entity(class: &str, name: &str, error: CallError) -> CallError {
    CallError::not_applied(error.code, format!("cannot read the entity {class}/{name}: {}", error.message))
}

pub(super) struct RangeReader {
    router: Arc<dyn ScanRouter>,
    plan: Arc<ScanPlan>,
    /// What has not been read. `None` at the end.
    pub range: Option<ScanRange>,
    /// The first names of `range`.
    names: VecDeque<String>,
    /// See `ScanReply::listed_hash`.
    listed_hash: Option<u64>,
    /// The number of names in the next request. An owner wastes its work on those that do not fit the reply.
    read_size: usize,
}

impl RangeReader {
    pub fn new(router: Arc<dyn ScanRouter>, plan: Arc<ScanPlan>, range: ScanRange) -> Self {
        let (names, range) = (VecDeque::new(), Some(range));
        Self { router, plan, range, names, listed_hash: None, read_size: MAX_NAMES_PER_READ }
    }

    fn create_key(&self, name: &str) -> EntityKey {
        EntityKey::new(&self.plan.class, name).expect("an owner lists only valid names")
    }

    /// Repeats a request until it succeeds or has failed for its timeout. A read that fails is repeated for its first name
    /// alone, so that the error is that entity's.
    async fn send_with_retries(&self, range: ScanRange, mut step: ScanStep) -> Result<ScanReply, CallError> {
        let mut deadline = None;
        loop {
            let request = ScanRequest { plan: self.plan.clone(), range: range.clone(), step: step.clone() };
            let error = match self.router.send_request(request).await {
                Ok(ScanReply { error: Some(error), name_count: 0, .. }) => error,
                Ok(reply) => return Ok(reply),
                Err(_)
                    if let ScanStep::ReadEntities(names) = &mut step
                        && names.len() > 1 =>
                {
                    names.truncate(1);
                    continue;
                }
                Err(error) => error,
            };
            let now = Instant::now();
            if !is_transient(&error) || now >= *deadline.get_or_insert(now + self.plan.timeout) {
                let code = if error.code == ErrorCode::NotOwner { ErrorCode::NoOwner } else { error.code };
                return Err(CallError::not_applied(code, error.message));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    pub async fn describe_columns(&self, range: ScanRange) -> Result<ScanReply, CallError> {
        self.send_with_retries(range, ScanStep::DescribeColumns).await
    }

    async fn list_names(&mut self, range: &ScanRange) -> Result<(), CallError> {
        let reply = self.send_with_retries(range.clone(), ScanStep::ListNames).await.map_err(|error| {
            let ScanRange { group, first_hash, last_hash, .. } = *range;
            let partition = PartitionId { group, first_hash, last_hash };
            let message = format!("cannot list the entities of partition {partition}: {}", error.message);
            if error.code == ErrorCode::UnknownClass { error } else { CallError { message, ..error } }
        })?;
        (self.names, self.listed_hash) = (reply.names.into(), reply.listed_hash);
        Ok(())
    }

    /// Reads the next entities, and removes them from `range`.
    pub async fn read_entities(&mut self) -> Result<ScanReply, CallError> {
        let mut range = self.range.clone().expect("a finished range is not read");
        if self.names.is_empty() {
            self.list_names(&range).await?;
        }
        let mut reply = ScanReply::default();
        if let Some(first_name) = self.names.front() {
            // After a split, the range's start can be in another partition than its first name.
            let start =
                ScanRange { first_hash: self.create_key(first_name).partition_hash(), ..range.clone() };
            let step = ScanStep::ReadEntities(self.names.iter().take(self.read_size).cloned().collect());
            let result = self.send_with_retries(start, step).await;
            reply = result.map_err(|error| name_entity(&self.plan.class, first_name, error))?;
            if let Some(last_name) = self.names.drain(..reply.name_count).next_back() {
                range = range
                    .start_after_key(&EntityKey::new(&self.plan.class, &last_name).expect("it was read"));
            }
            if let Some(error) = reply.error.take().filter(|error| !is_transient(error)) {
                return Err(name_entity(&self.plan.class, &self.names[0], error));
            }
            self.read_size = (2 * reply.name_count).clamp(1, MAX_NAMES_PER_READ);
        }
        self.range = match self.listed_hash.filter(|_| self.names.is_empty()) {
            Some(hash) => range.start_after_hash(hash),
            None => Some(range),
        };
        Ok(reply)
    }
}
