//! Calls from one instance to one entity arrive in order.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use pindb_runtime::{CallError, ErrorCode, Operation, Request, Response, Router, Runtime};
use serde_json::json;

use crate::support::*;

/// Delays each request at random, and never delivers a call of the method `lose`.
struct ReorderingRouter(Weak<Runtime>);

impl Router for ReorderingRouter {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>> {
        let runtime = self.0.upgrade().unwrap();
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..150))).await;
            if matches!(&request.operation, Operation::OrderedCall { method, .. } if method == "lose") {
                return Err(CallError::not_applied(ErrorCode::NoOwner, "the request was lost"));
            }
            runtime.execute(request).await
        })
    }
}

#[tokio::test]
async fn calls_arrive_in_order_without_waiting_for_earlier_results() {
    let host = start_class(
        "signal = Promise.withResolvers();
         wait() { return this.signal.promise; }
         notify() { this.signal.resolve(); }
         async run() {
           const stub = this.env.Test.getByName('b'), calls = [stub.wait()];
           for (let index = 0; index < 100; index++) {
             calls.push(stub.append(index));
             if (index === 30) stub.lose().catch(() => {});
             if (index === 60)
               try { this.ctx.storage.transactionSync(() => { stub.append(-1).catch(() => {}); throw 1; }); } catch {}
           }
           await Promise.all([...calls, stub.notify()]);
         }",
    );
    host.runtime.set_router(Arc::new(ReorderingRouter(Arc::downgrade(&host.runtime))));
    call_method(&host, "a", "run").await.unwrap();
    assert_eq!(call_method(&host, "b", "readLog").await.unwrap(), json!(Vec::from_iter(0..100)));
}

#[tokio::test]
async fn call_does_not_wait_for_an_earlier_result_after_many_other_callers() {
    let host = start_class(
        "signal = Promise.withResolvers();
         wait() { return this.signal.promise; }
         notify() { this.signal.resolve(); }
         async run() {
           const stub = this.env.Test.getByName('b'), result = stub.wait();
           await stub.readLog();
           for (let index = 0; index < 600; index++) await this.env.Test.getByName('c').readLog();
           await Promise.all([result, stub.notify()]);
         }",
    );
    call_method(&host, "a", "run").await.unwrap();
}
