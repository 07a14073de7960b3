//! The change feed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::{Client, Error, ErrorKind, Method, RawJson};

pub(crate) const CHANGES_PATH: &str = "/v1/changes";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LIMIT: usize = 100_000;

/// Where a query without a cursor starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeStart {
    /// At the oldest retained commits.
    #[default]
    Earliest,
    /// After the commits that are archived now.
    Latest,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ChangeQuery {
    /// The `cursor` of the last page that was processed.
    pub cursor: Option<String>,
    pub start: ChangeStart,
    /// One consumer's part of the entities, such as `0/4`.
    pub shard: Option<String>,
    pub class: Option<String>,
    /// Only the entities whose names start with this text.
    pub prefix: Option<String>,
    /// The most changes in one page.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Commit,
    /// The entity does not exist after this change.
    Deletion,
}

/// One commit of one entity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    #[serde(rename = "type")]
    pub kind: ChangeKind,
    pub class: String,
    pub name: String,
    pub sequence: u64,
    pub commit_time_ms: u64,
    /// The JSON of each value that the transaction passed to `ctx.emit()`.
    pub events: Vec<RawJson>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ChangePage {
    pub changes: Vec<Change>,
    /// The position after `changes`.
    pub cursor: String,
    /// False if the page reached the end of the archive.
    pub has_more: bool,
}

impl Client {
    /// Reads one page of the change feed.
    pub async fn read_changes(&self, query: &ChangeQuery) -> Result<ChangePage, Error> {
        self.request_json(Method::POST, CHANGES_PATH, Some(&serde_json::json!(query))).await
    }

    /// Reads consecutive pages, from `query` on.
    pub fn follow_changes(&self, query: ChangeQuery) -> ChangeFollower {
        let max_limit = query.limit.unwrap_or(MAX_LIMIT);
        ChangeFollower { client: self.clone(), query, max_limit, request: JoinSet::new() }
    }
}

/// Requests the next page while its caller processes the current one.
pub struct ChangeFollower {
    client: Client,
    /// Its limit is 1 after a timeout, and then doubles with each page up to `max_limit`.
    query: ChangeQuery,
    max_limit: usize,
    /// Holds at most one task.
    request: JoinSet<Result<ChangePage, Error>>,
}

impl ChangeFollower {
    /// At the end of the archive, this returns one page a second, which may be empty. After an error or a
    /// cancellation, the next call continues at the same position.
    pub async fn read_page(&mut self) -> Result<ChangePage, Error> {
        loop {
            let Some(result) = self.request.join_next().await else {
                self.start_request(Duration::ZERO);
                continue;
            };
            let page = match result.expect("the request's task is never aborted") {
                Err(error) if error.kind == ErrorKind::Timeout && self.query.limit != Some(1) => {
                    self.query.limit = Some(1);
                    continue;
                }
                result => result?,
            };
            self.query.limit = self.query.limit.map(|limit| limit.saturating_mul(2).min(self.max_limit));
            self.query.cursor = Some(page.cursor.clone());
            self.start_request(if page.has_more { Duration::ZERO } else { POLL_INTERVAL });
            return Ok(page);
        }
    }

    fn start_request(&mut self, delay: Duration) {
        let (client, query) = (self.client.clone(), self.query.clone());
        self.request.spawn(async move {
            tokio::time::sleep(delay).await;
            client.read_changes(&query).await
        });
    }
}
