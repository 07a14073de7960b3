//! Erases the stored results and error messages, which can quote deleted rows, in the transaction of `deleteAll()` or
//! `eraseResults()`.
//!
//! The keys stay, so that no retry is applied twice. The result `null` holds no data, and stays too. A busy entity has
//! more results than one commit can rewrite, so the older ones get commits of their own. Until the last of those, a
//! row with the key `PENDING_ERASURE` marks all rows before it as erased.

use pindb_storage::Session;
use rusqlite::OptionalExtension;

use super::row::ERASED;
use super::table::{self, Cursor};
use super::{Fingerprint, Progress};
use crate::CallError;
use crate::error::SqlResult;
use crate::store::Store;

/// A rewritten row takes about 75 bytes of page deltas.
const MAX_ROWS_PER_COMMIT: i64 = if cfg!(test) { 10 } else { 200_000 };

const PENDING_ERASURE: Fingerprint = Fingerprint::PENDING_ERASURE;

/// Erases the newest results before `end_id`. Returns the lowest erased id if older results may remain.
fn erase_results(session: &Session, end_id: i64) -> rusqlite::Result<Option<i64>> {
    const FIND_FIRST_ID: &str = "SELECT id FROM _pindb_results \
        WHERE id < ? AND body NOT IN (x'', CAST('null' AS BLOB)) ORDER BY id DESC LIMIT 1 OFFSET ?";
    const ERASE: &str = "UPDATE _pindb_results SET status = ?, body = x'' \
        WHERE id >= ? AND id < ? AND body NOT IN (x'', CAST('null' AS BLOB))";
    let first_id: Option<i64> = (session.prepare_internal(FIND_FIRST_ID)?)
        .query_row([end_id, MAX_ROWS_PER_COMMIT - 1], |row| row.get(0))
        .optional()?;
    session.prepare_internal(ERASE)?.execute((ERASED, first_id.unwrap_or(0), end_id))?;
    Ok(first_id)
}

/// Erases the newest results in the open transaction, and leaves any others to [`finish_erasure`].
pub(crate) fn begin_erasure(store: &mut Store<'_>) -> Result<(), CallError> {
    if erase_results(store.begin()?, i64::MAX).map_sql_error(&store.session)?.is_some() {
        store.slot.keys.lock().is_erasure_finished = false;
        PENDING_ERASURE.delete_row(store)?;
        PENDING_ERASURE.insert_row(store, Progress::Started)?;
    }
    store.transaction.has_erased_results = true;
    Ok(())
}

pub(super) fn is_erasure_pending(store: &mut Store<'_>, row_id: i64) -> Result<bool, CallError> {
    let may_be_pending = store.slot.keys.lock().may_have_pending_erasure();
    Ok(may_be_pending && PENDING_ERASURE.find_row_id(store)?.is_some_and(|end_id| row_id < end_id))
}

/// Commits the rest of an erasure that this or an earlier owner has begun. No transaction may be open.
pub(crate) fn finish_erasure(store: &mut Store<'_>) -> Result<(), CallError> {
    let mut next_end_id = PENDING_ERASURE.find_row_id(store)?;
    while let Some(end_id) = next_end_id {
        next_end_id = erase_results(store.begin()?, end_id).map_sql_error(&store.session)?;
        if next_end_id.is_none() {
            PENDING_ERASURE.delete_row(store)?;
        }
        store.commit(|| Ok(()))?;
    }
    store.roll_back();
    store.slot.keys.lock().is_erasure_finished = true;
    Ok(())
}

/// Commits one step of an operator's erasure, and returns a cursor if more results remain. No transaction may be open.
pub(crate) fn erase_database_results(
    store: &mut Store<'_>,
    cursor: Cursor,
) -> Result<Option<Cursor>, CallError> {
    let next_cursor = table::erase_results(store.begin()?, cursor)
        .map_sql_error(&store.session)
        .map_err(|error| store.abort(error))?;
    store.commit(|| Ok(())).map(|()| next_cursor)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use serde_json::json;

    use crate::testing::{TestHost, create_call_request};
    use crate::{EntityError, ErrorCode, NativeApplication, NativeClass};

    const RESULT_COUNT: usize = 35;

    async fn count_erased_results(host: &TestHost) -> usize {
        let mut erased_count = 0;
        for index in 0..RESULT_COUNT {
            let mut request = create_call_request("Test", "a", "get", &json!([index]));
            request.idempotency_key = Some(index.to_string());
            let result = host.execute_json(request).await.map_err(|error| error.code);
            assert!(result == Ok(json!(index)) || result == Err(ErrorCode::ResultErased));
            erased_count += usize::from(result.is_err());
        }
        erased_count
    }

    async fn start_host_with_results() -> TestHost {
        let class = NativeClass::<()>::new("Test")
            .with_method("get", |_, _, (value,): (i64,)| Ok(value))
            .with_method("deleteAll", |_, turn, (should_fail,): (bool,)| {
                turn.delete_all()?;
                if should_fail { Err(EntityError::new("failure")) } else { Ok(()) }
            });
        let application = Arc::new(NativeApplication::default().with_class(class));
        let host = TestHost::start_simulated(application, Default::default());
        host.run_sql("Test", "a", "CREATE TABLE log (value)").await.unwrap();
        assert_eq!(count_erased_results(&host).await, 0);
        host
    }

    async fn read_sequence(host: &TestHost, idempotency_key: Option<&str>) -> u64 {
        let mut request = create_call_request("Test", "a", "get", &json!([0]));
        request.idempotency_key = idempotency_key.map(String::from);
        host.runtime.execute(request).await.unwrap().sequence.0
    }

    #[tokio::test(start_paused = true)]
    async fn many_results_are_erased_in_several_commits_unless_the_call_fails() {
        let mut host = start_host_with_results().await;
        host.call_method("Test", "a", "deleteAll", json!([true])).await.unwrap_err();
        assert_eq!(count_erased_results(&host).await, 0);
        host.call_method("Test", "a", "deleteAll", json!([false])).await.unwrap();
        assert_eq!(read_sequence(&host, None).await, 1 + 35 + 4);
        host.fail_over();
        assert_eq!(count_erased_results(&host).await, 35);
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_erasure_is_not_acknowledged_and_the_next_owner_finishes_it() {
        let mut host = start_host_with_results().await;
        host.log.set_paused(true);
        let (runtime, request) =
            (host.runtime.clone(), create_call_request("Test", "a", "deleteAll", &json!([false])));
        let erasure = tokio::spawn(async move { runtime.execute(request).await });
        tokio::time::sleep(Duration::from_millis(10)).await;
        host.log.confirm_next();
        tokio::time::sleep(Duration::from_millis(10)).await;
        host.fail_over();
        assert!(erasure.await.unwrap().is_err());
        assert_eq!(count_erased_results(&host).await, 35);
        assert_eq!(read_sequence(&host, Some("new")).await, 1 + 35 + 1 + 1);
        assert_eq!(read_sequence(&host, None).await, 1 + 35 + 1 + 1 + 3);
        assert_eq!(read_sequence(&host, Some("new")).await, 1 + 35 + 1 + 1);
        assert_eq!(count_erased_results(&host).await, 35);
    }
}
