//! Calls from one entity to another arrive in order.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{CallError, ErrorCode, Operation, Request, Response, Router, Runtime};
use serde_json::json;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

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

type HeldCall = (Request, oneshot::Sender<Result<Response, CallError>>);

/// Passes each call between entities to the test, which decides when it arrives.
struct HoldingRouter(mpsc::UnboundedSender<HeldCall>);

impl Router for HoldingRouter {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>> {
        let (sender, receiver) = oneshot::channel();
        self.0.send((request, sender)).unwrap();
        Box::pin(async move { receiver.await.unwrap() })
    }
}

fn hold_calls(host: &TestHost) -> mpsc::UnboundedReceiver<HeldCall> {
    let (sender, receiver) = mpsc::unbounded_channel();
    host.runtime.set_router(Arc::new(HoldingRouter(sender)));
    receiver
}

/// Returns once the call is in its entity's queue, or waits for its predecessor.
async fn deliver_call(host: &TestHost, (request, sender): HeldCall) {
    let runtime = host.runtime.clone();
    let mut delivery = Box::pin(async move { _ = sender.send(runtime.execute(request).await) });
    if futures::poll!(&mut delivery).is_pending() {
        tokio::spawn(delivery);
    }
}

fn spawn_call(host: &TestHost, name: &str, method: &str) -> JoinHandle<Result<Response, CallError>> {
    let (runtime, request) = (host.runtime.clone(), create_call_request("Test", name, method, &json!([])));
    tokio::spawn(async move { runtime.execute(request).await })
}

/// Delivers held calls until `call` has succeeded.
async fn finish_call(
    host: &TestHost,
    held_calls: &mut mpsc::UnboundedReceiver<HeldCall>,
    mut call: JoinHandle<Result<Response, CallError>>,
) {
    loop {
        tokio::select! {
            result = &mut call => return drop(result.unwrap().unwrap()),
            Some(held_call) = held_calls.recv() => deliver_call(host, held_call).await,
        }
    }
}

#[tokio::test]
async fn callback_to_old_code_follows_the_calls_that_the_deploy_deferred() {
    let members = "callReceiver() { return this.env.Test.getByName('receiver').startCallback(); }
         startCallback() { return this.env.Test.getByName('sender').callBack(); }
         callBack() { return this.env.Test.getByName('receiver').append(3); }
         async sendCalls() {
           await Promise.all([1, 2].map((value) => this.env.Test.getByName('receiver').append(value)));
         }";
    let host = start_class(members);
    let mut held_calls = hold_calls(&host);
    // At call depth 1, the old code cannot have caused the calls of `sendCalls`, which are therefore deferred.
    let old_call = spawn_call(&host, "origin", "callReceiver");
    deliver_call(&host, held_calls.recv().await.unwrap()).await;
    let callback = held_calls.recv().await.unwrap();
    host.runtime.set_application(load_class(members, &Default::default()));
    let sender_call = spawn_call(&host, "sender", "sendCalls");
    for _ in 0..2 {
        deliver_call(&host, held_calls.recv().await.unwrap()).await;
    }
    deliver_call(&host, callback).await;
    for call in [old_call, sender_call] {
        finish_call(&host, &mut held_calls, call).await;
    }
    assert_eq!(call_method(&host, "receiver", "readLog").await.unwrap(), json!([1, 2, 3]));
}

#[tokio::test]
async fn calls_of_new_code_follow_those_of_the_replaced_instance() {
    let members = "sendFirst() { this.env.Test.getByName('receiver').append(1); }
         sendSecond() { return this.env.Test.getByName('receiver').append(2); }";
    let host = start_class(members);
    let mut held_calls = hold_calls(&host);
    call_method(&host, "sender", "sendFirst").await.unwrap();
    let first_call = held_calls.recv().await.unwrap();
    host.runtime.set_application(load_class(members, &Default::default()));
    let sender_call = spawn_call(&host, "sender", "sendSecond");
    deliver_call(&host, held_calls.recv().await.unwrap()).await;
    deliver_call(&host, first_call).await;
    finish_call(&host, &mut held_calls, sender_call).await;
    assert_eq!(call_method(&host, "receiver", "readLog").await.unwrap(), json!([1, 2]));
}

#[tokio::test]
async fn callback_to_a_draining_partition_follows_the_call_that_the_drain_refused() {
    use pindb_protocol::PartitionHost;
    let host =
        start_class("startCallback() { return this.env.Test.getByName('sender').callBack(); } callBack() {}");
    // The sender is on another host, whose calls the test passes to `host`.
    let sender_host = start_class(
        "sendCall() { this.env.Test.getByName('receiver').append(1); }
         callBack() { return this.env.Test.getByName('receiver').append(2); }",
    );
    let (mut outgoing_calls, mut incoming_calls) = (hold_calls(&host), hold_calls(&sender_host));
    let mut request = create_call_request("Test", "receiver", "startCallback", &json!([]));
    request.call_depth = 1;
    let runtime = host.runtime.clone();
    let call = tokio::spawn(async move { runtime.execute(request).await });
    let awaited_call = outgoing_calls.recv().await.unwrap();
    let closing = host.runtime.close_partition(pindb_runtime::testing::TEST_PARTITION);

    call_method(&sender_host, "sender", "sendCall").await.unwrap();
    let first_call = incoming_calls.recv().await.unwrap();
    assert_eq!(host.runtime.execute(first_call.0.clone()).await.unwrap_err().code, ErrorCode::NotOwner);
    deliver_call(&sender_host, awaited_call).await;
    deliver_call(&host, incoming_calls.recv().await.unwrap()).await;
    // The router repeats a call after `NotOwner`. Both calls are writes, so their sequences show their order.
    let first_response = host.runtime.execute(first_call.0).await.unwrap();
    assert_eq!(first_response.sequence.0, 1);
    finish_call(&host, &mut incoming_calls, call).await;
    closing.await.unwrap();
}

#[tokio::test]
async fn a_withdrawn_inspection_lets_no_call_overtake_deferred_ones() {
    let host = start_shared_class(
        "async blockEvents() { await this.ctx.blockConcurrencyWhile(() => scheduler.wait(20)); }
         runLongTurn() { for (const endTime = Date.now() + 400; Date.now() < endTime; ); }",
    );
    for name in ["a", "b", "c"] {
        let call = async |method, arguments| host.call_method("Test", name, method, arguments).await.unwrap();
        call("append", json!([0])).await;
        let inspect_and_append = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let mut request =
                Request::new(pindb_protocol::EntityKey::new("Test", name).unwrap(), Operation::Inspect);
            // It moves to the front of the queue, and is withdrawn while the long turn still runs.
            request.timeout_ms = Some(100);
            _ = host.execute_json(request).await;
            call("append", json!([2])).await;
        };
        tokio::join!(
            biased;
            call("blockEvents", json!([])),
            call("runLongTurn", json!([])),
            call("append", json!([1])),
            inspect_and_append
        );
        assert_eq!(call("readLog", json!([])).await, json!([0, 1, 2]));
    }
}
