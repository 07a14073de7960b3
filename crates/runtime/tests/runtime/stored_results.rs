//! Rows of `_pindb_results` that a released version wrote, which every later version must read.

use pindb_protocol::page_delta::compute_image_checksum;
use pindb_protocol::{EntityMetadata, PAGE_BYTES, RestoredEntity, RestoredPages};

use crate::fixtures::*;

/// A database with the statuses 1, 4 and 5. Each call had its method's name as its key, and the arguments
/// `[{"count":1,"seat":"1A"}]`. A fixture is never changed.
const DATABASE: &[u8] = include_bytes!("../fixtures/results-0.4.0");

#[tokio::test]
async fn retries_get_the_results_that_version_0_4_0_stored() {
    let class = NativeClass::new("Counter")
        .with_migration("CREATE TABLE log (value)")
        .with_method("add", |_, _, ()| Ok(0));
    let host = TestHost::start(create_application(class));
    let metadata = EntityMetadata {
        page_count: (DATABASE.len() / PAGE_BYTES) as u32,
        checksum: compute_image_checksum(DATABASE),
        ..Default::default()
    };
    let key = create_key("a");
    let restored =
        RestoredEntity { key: key.clone(), metadata, pages: RestoredPages::Complete(DATABASE.into()) };
    let options = ImportOptions { keeps_idempotency_keys: true, ..Default::default() };
    host.runtime.restore_database(&key, restored, options).await.unwrap();
    let retry_call = async |method: &str, arguments: &'static str| {
        let operation = Operation::Call { method: method.into(), arguments: arguments.into() };
        host.execute_json(with_key(Request::new(key.clone(), operation), method)).await
    };
    let arguments = r#"[ {"seat": "\u0031A", "count": 1.0} ]"#;
    assert_eq!(retry_call("add", arguments).await.unwrap(), 7);
    assert_eq!(retry_call("add", "[]").await.unwrap_err().code, ErrorCode::IdempotencyKeyReused);
    for (method, code) in
        [("violateConstraint", ErrorCode::SqlError), ("returnLargeResult", ErrorCode::TooLarge)]
    {
        let error = retry_call(method, arguments).await.unwrap_err();
        assert_eq!((error.code, error.outcome), (code, Outcome::Unknown), "{error}");
    }
}
