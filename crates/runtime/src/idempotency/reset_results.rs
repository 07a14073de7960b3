//! The results of the keyed calls that a reset has failed, and whose retries must not run.
//!
//! An open SQL transaction or a refusal of the log can prevent their commit. They answer retries from memory until then.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::{Fingerprint, Progress, ResultRow, UnstoredResults};
use crate::job::Job;
use crate::responder::CallResult;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::Store;
use crate::{CallError, ErrorCode};

const COMMIT_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ResetResults {
    rows: UnstoredResults,
    /// The earliest time of the next commit attempt.
    retry_time: Option<Instant>,
}

impl EntityState {
    /// Makes `progress` the result for the retries of a call whose instance has ended, and commits it if possible.
    /// Returns false if the commit is postponed.
    pub fn record_reset_result(
        &mut self,
        slot: &Arc<Slot>,
        fingerprint: Fingerprint,
        progress: Progress,
    ) -> bool {
        let now_ms = slot.get_host().environment.get_wall_time_ms();
        let row = ResultRow::new(fingerprint, progress, self.get_stored().metadata.sequence.next(), now_ms);
        self.reset_results.get_or_insert_default().rows.insert_row(row);
        self.store_reset_results(slot);
        self.reset_results.is_none()
    }

    /// Like [`Fingerprint::find_result`], for a result that is not committed yet.
    pub fn find_reset_result(
        &self,
        slot: &Slot,
        fingerprint: &Fingerprint,
    ) -> Option<Result<CallResult, CallError>> {
        let row = self.reset_results.as_ref()?.rows.find_row(fingerprint.key_hash)?;
        Some(fingerprint.answer_retry(slot.get_host(), row.clone()))
    }

    /// Follows each job.
    pub fn store_reset_results(&mut self, slot: &Arc<Slot>) {
        use ErrorCode::{ArchiveBacklog, NoQuorum, Overloaded, Unavailable};
        let Some(mut results) = self.reset_results.take_if(|results| {
            self.exclusive_work.is_none()
                && self.stored.is_some()
                && results.retry_time.is_none_or(|time| time <= Instant::now())
        }) else {
            return;
        };
        match self.commit_reset_results(slot, &results.rows) {
            Ok(()) => {}
            Err(CallError { code: ArchiveBacklog | NoQuorum | Overloaded | Unavailable, .. }) => {
                slot.enqueue_at(
                    *results.retry_time.insert(Instant::now() + COMMIT_RETRY_DELAY),
                    Job::CheckTimeouts,
                );
                self.reset_results = Some(results);
            }
            Err(error) => {
                tracing::warn!(entity = %slot.key, %error, "cannot store idempotency keys after a reset")
            }
        }
    }

    fn commit_reset_results(&mut self, slot: &Arc<Slot>, rows: &UnstoredResults) -> Result<(), CallError> {
        let class = self.select_class(slot)?;
        let mut store = Store::open(slot, self.get_stored(), &class, Duration::MAX, None)?;
        let result = rows.list_rows().try_for_each(|row| {
            row.fingerprint.delete_row(&mut store)?;
            Ok(row.insert_into(&store.session, store.transaction.key_bucket.take())?)
        });
        result.map_err(|error| store.abort(error))?;
        store.commit(|| Ok(()))
    }
}
