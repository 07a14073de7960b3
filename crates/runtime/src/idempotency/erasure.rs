//! Erases the stored results and error messages, which can quote deleted rows, after `deleteAll()`.
//!
//! The keys stay, so that no retry is applied twice. The result `null` holds no data, and stays too. A busy entity has
//! more results than one commit can rewrite, so the older ones get commits of their own.

use pindb_storage::Session;
use rusqlite::OptionalExtension;

use super::ERASED;
use crate::CallError;
use crate::store::Store;

/// A rewritten row takes about 75 bytes of page deltas.
const MAX_ROWS_PER_COMMIT: i64 = if cfg!(test) { 10 } else { 200_000 };

/// Erases the newest results before `end_id`. Returns the lowest erased id if older results may remain.
pub(crate) fn erase_results(session: &Session, end_id: i64) -> rusqlite::Result<Option<i64>> {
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

/// Continues after the transaction in which `erase_results` returned `erased_id`, unless that was rolled back.
pub(crate) fn erase_older_results(store: &mut Store<'_>, erased_id: i64) -> Result<(), CallError> {
    const IS_ERASED: &str = "SELECT 1 FROM _pindb_results WHERE id = ? AND status = ?";
    let is_erased = store.begin()?.prepare_internal(IS_ERASED)?.exists((erased_id, ERASED))?;
    let mut next_end_id = is_erased.then_some(erased_id);
    while let Some(end_id) = next_end_id {
        next_end_id = erase_results(store.begin()?, end_id)?;
        store.commit(|| Ok(()))?;
    }
    store.roll_back();
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use serde_json::json;

    use crate::testing::{TestHost, create_call_request};
    use crate::{EntityError, ErrorCode, NativeApplication, NativeClass};

    #[tokio::test]
    async fn many_results_are_erased_in_several_commits_unless_the_call_fails() {
        let class = NativeClass::<()>::new("Test")
            .with_method("get", |_, _, (value,): (i64,)| Ok(value))
            .with_method("deleteAll", |_, turn, (should_fail,): (bool,)| {
                turn.delete_all()?;
                if should_fail { Err(EntityError::new("failure")) } else { Ok(()) }
            });
        let mut host = TestHost::start(Arc::new(NativeApplication::default().with_class(class)));
        host.run_sql("Test", "a", "CREATE TABLE log (value)").await.unwrap();
        let count_erased_results = async |host: &TestHost| {
            let mut erased_count = 0;
            for index in 0..35 {
                let mut request = create_call_request("Test", "a", "get", &json!([index]));
                request.idempotency_key = Some(index.to_string());
                let result = host.execute_json(request).await.map_err(|error| error.code);
                assert!(result == Ok(json!(index)) || result == Err(ErrorCode::CallInterrupted));
                erased_count += usize::from(result.is_err());
            }
            erased_count
        };
        assert_eq!(count_erased_results(&host).await, 0);
        host.call_method("Test", "a", "deleteAll", json!([true])).await.unwrap_err();
        assert_eq!(count_erased_results(&host).await, 0);
        host.call_method("Test", "a", "deleteAll", json!([false])).await.unwrap();
        let response = host.runtime.execute(create_call_request("Test", "a", "get", &json!([0]))).await;
        assert_eq!(response.unwrap().sequence.0, 1 + 35 + 4);
        host.fail_over();
        assert_eq!(count_erased_results(&host).await, 35);
    }
}
