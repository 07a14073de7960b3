//! The idempotency keys of a deleted entity whose history cannot be read.

use pindb_protocol::RestoreError;

use crate::fixtures::*;

#[tokio::test]
async fn only_a_permanent_read_error_discards_the_keys_of_a_deleted_entity() {
    for create_error in [RestoreError::Unavailable, RestoreError::Corrupt, RestoreError::Invalid] {
        let (mut host, error) = (start_host(), create_error("injected".into()));
        let request = with_key(create_call("add", json!([1])), "key");
        let deletion = Request::new(create_key("a"), Operation::Delete);
        host.runtime.execute(request.clone()).await.unwrap();
        host.runtime.execute(deletion.clone()).await.unwrap();
        host.fail_over();
        host.source.set_error(Some(error.clone()));
        let (result, deletion_result) =
            tokio::join!(host.runtime.execute(request.clone()), host.runtime.execute(deletion));
        deletion_result.unwrap();
        if matches!(error, RestoreError::Unavailable(_)) {
            assert_error(result, ErrorCode::Unavailable, Outcome::NotApplied);
            host.source.set_error(None);
            assert_error(host.runtime.execute(request).await, ErrorCode::CallInterrupted, Outcome::Unknown);
        } else {
            result.unwrap();
        }
    }
}
