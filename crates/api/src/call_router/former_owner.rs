//! Reads from the former owner of an entity whose move waits for the object store.

use std::ops::Range;

use pindb_cluster::Route;
use pindb_runtime::{ErrorCode, Operation, Request};
use tokio::time::Instant;

use super::{CallResult, CallRouter};

/// A larger SQL batch is probably a write, and is not worth sending again for each attempt.
const MAX_UNDECLARED_READ_BYTES: usize = 16 << 10;

/// An SQL batch without an idempotency key has the same result as a read-only one, if that succeeds.
fn convert_to_read(request: &Request) -> Option<Request> {
    let mut read = request.clone();
    if let Operation::Sql { body, read_only } = &mut read.operation {
        *read_only |= read.idempotency_key.is_none() && body.len() <= MAX_UNDECLARED_READ_BYTES;
    }
    read.operation.is_read_only().then_some(read)
}

impl CallRouter {
    /// Returns `None` if `request` must wait for the next owner.
    pub(super) async fn read_from_former_owner(
        &self,
        request: &Request,
        lifetime: Range<Instant>,
    ) -> Option<CallResult> {
        let result = match self.cluster.get_former_route(&request.key) {
            Route::Local { .. } => {
                let read = convert_to_read(request)?;
                // This keeps the position of `request` among the waiting calls. An entity's call has a `CallOrder` instead.
                let route_change =
                    self.cluster.wait_until_route_changes(&request.key, &Route::Unknown, lifetime.start);
                tokio::select! {
                    biased;
                    _ = route_change, if request.call_depth == 0 => return None,
                    result = self.execute_locally(&read) => result,
                }
            }
            Route::Remote { node_id, .. } => {
                self.forward_request(&node_id, &Route::Unknown, &mut convert_to_read(request)?, lifetime)
                    .await
            }
            Route::Unknown => return None,
        };
        result.as_ref().err().is_none_or(|error| error.code == ErrorCode::ApplicationError).then_some(result)
    }
}
