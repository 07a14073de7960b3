//! Module-level variables are outside every guarantee. A function in one runs in the turn of the call that calls it.

use std::time::{Duration, Instant};

use pindb_protocol::PartitionHost;
use pindb_runtime::Outcome::{NotApplied, Unknown};
use pindb_runtime::testing::{TEST_PARTITION, TestHost, create_call_request};
use pindb_runtime::{ErrorCode, HostConfig};
use serde_json::json;

use crate::support::*;

const NEIGHBOR_MEMBERS: &str = "static isolateId = Math.random();
    stayBusy() { setTimeout(() => {}, 1e6); return Test.isolateId; }";

/// Returns the name of a busy entity in the isolate of `Test/a`, which must be busy too.
async fn add_busy_neighbor(host: &TestHost) -> String {
    let isolate_id = call_method(host, "a", "stayBusy").await.unwrap();
    for name in (0..1000).map(|index| index.to_string()) {
        if call_method(host, &name, "stayBusy").await.unwrap() == isolate_id {
            return name;
        }
    }
    panic!("no entity has joined the isolate {isolate_id}");
}

/// A keyed call caches `function`, a neighbor runs `usage`, and `end_call` then fails the waiting call.
/// Returns the neighbor's log. The retry of the call must run.
async fn use_cached_function(
    kind: InstanceKind,
    [function, usage]: [&str; 2],
    end_call: impl AsyncFnOnce(&mut TestHost),
) -> serde_json::Value {
    let mut host = kind.start_host(&format!(
        "{NEIGHBOR_MEMBERS}
         async run() {{
           globalThis.cached ??= {function};
           if (this.readLog().length === 0) await scheduler.wait(1e6);
           this.append('retried');
         }}
         useFunction() {{ try {{ {usage}; }} catch (error) {{ this.append(error.message); }} }}"
    ));
    let (neighbor, runtime) = (add_busy_neighbor(&host).await, host.runtime.clone());
    let (result, ()) = tokio::join!(biased; runtime.execute(create_keyed_request("run")), async {
        call_method(&host, "a", "readLog").await.unwrap();
        call_method(&host, &neighbor, "useFunction").await.expect(usage);
        end_call(&mut host).await;
    });
    result.unwrap_err();
    host.run_sql("Test", "a", "INSERT INTO log VALUES ('go')").await.unwrap();
    host.execute_json(create_keyed_request("run")).await.expect(function);
    assert_eq!(read_log(&host).await, json!(["go", "retried"]), "{kind:?}: {function}");
    call_method(&host, &neighbor, "readLog").await.unwrap()
}

#[tokio::test]
async fn cached_function_that_another_entity_has_run_admits_the_retry_after_a_failover() {
    for code in [
        ["(amount) => amount + 1", "this.append(globalThis.cached(0))"],
        ["(callback) => callback()", "globalThis.cached(() => this.append(1))"],
    ] {
        for kind in InstanceKind::ALL {
            assert_eq!(use_cached_function(kind, code, async |host| host.fail_over()).await, json!([1]));
        }
    }
}

#[tokio::test]
async fn context_of_a_waiting_call_throws_in_the_turn_of_another_entity() {
    for function in [
        "() => this.append(1)",
        "() => this.ctx.storage.kv.put('key', 1)",
        "() => this.ctx.emit(1)",
        "() => this.ctx.getCall()",
    ] {
        for kind in InstanceKind::ALL {
            let code = [function, "globalThis.cached()"];
            let log = use_cached_function(kind, code, async |host| host.fail_over()).await;
            assert_contains(&log.to_string(), "belongs to another entity");
        }
    }
}

#[tokio::test]
async fn function_of_a_rolled_back_call_stays_usable_for_other_entities() {
    for kind in InstanceKind::ENTITIES {
        let host = kind.start_host(&format!(
            "{NEIGHBOR_MEMBERS} run() {{ globalThis.limit = (callback) => callback(); this.append(2); throw new Error(); }}
             write() {{ globalThis.limit(() => this.append(1)); return this.readLog(); }}"
        ));
        let neighbor = add_busy_neighbor(&host).await;
        assert_eq!(call_method(&host, "a", "run").await.unwrap_err().outcome, NotApplied);
        assert_eq!(call_method(&host, &neighbor, "write").await, Ok(json!([1])), "{kind:?}");
    }
}

/// A call waits with a job in a queue that the neighbor runs, so neither the node nor a retry may start it again.
#[tokio::test]
async fn waiting_call_that_a_rollback_ends_beside_a_busy_entity_is_not_repeated() {
    for has_key in [false, true] {
        let host = start_shared_class(&format!(
            "{NEIGHBOR_MEMBERS}
             pay() {{ (globalThis.jobs ??= []).push(() => 'charged'); return this.readLog().length || scheduler.wait(1e6); }}
             waitForever() {{ return scheduler.wait(1e6); }}
             fail() {{ this.append('lost'); throw new Error(); }}
             runJobs() {{ return globalThis.jobs.map((job) => job()); }}"
        ));
        let neighbor = add_busy_neighbor(&host).await;
        let mut request = create_keyed_request("pay");
        request.idempotency_key.take_if(|_| !has_key);
        let results = tokio::join!(
            biased;
            host.execute_json(request.clone()),
            call_read_only(&host, "a", "waitForever"),
            call_method(&host, "a", "fail"),
        );
        let expected = [
            (ErrorCode::Unavailable, Unknown),
            (ErrorCode::Unavailable, NotApplied),
            (ErrorCode::ApplicationError, NotApplied),
        ];
        assert_eq!(
            <[_; 3]>::from(results).each_ref().map(get_failure),
            expected.map(Some),
            "has_key = {has_key}"
        );
        if has_key {
            host.run_sql("Test", "a", "INSERT INTO log VALUES ('go')").await.unwrap();
            assert_eq!(host.execute_json(request).await.unwrap_err().code, ErrorCode::CallInterrupted);
        }
        assert_eq!(call_method(&host, &neighbor, "runJobs").await, Ok(json!(["charged"])));
    }
}

/// The rollback discards the job of `wait`, which rejects the promise that ends the chain.
#[tokio::test]
async fn module_level_promise_chain_goes_on_after_a_rollback() {
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS}
             enqueue(job) {{ return (globalThis.tail = (globalThis.tail ?? Promise.resolve()).then(job, job)); }}
             fail() {{ return this.enqueue(async () => {{ await this.waitForRelease(); this.append('lost'); throw new Error(); }}); }}
             wait() {{ return this.enqueue(() => scheduler.wait(1)); }}
             write() {{ return this.enqueue(() => this.append(1)); }}"
        ));
        let (_, results) =
            run_beside_transfer(&host, run_methods(&host, ["fail", "wait", "write", "release"])).await;
        let codes = results.map(|result| result.err().map(|error| error.code));
        assert_eq!(
            codes,
            [Some(ErrorCode::ApplicationError), Some(ErrorCode::Unavailable), None, None],
            "{kind:?}"
        );
        assert_eq!(read_log(&host).await, json!(["debit", 1, "credit"]), "{kind:?}");
    }
}

/// The rollback ends the waiter, which has just received the lock, before its `finally` block.
#[tokio::test]
async fn module_level_lock_is_free_for_later_calls_after_a_rollback() {
    for kind in InstanceKind::ENTITIES {
        let host = kind.start_host(
            "async runLocked(job) {
               const queue = (globalThis.queue ??= []);
               if (queue.push(Promise.withResolvers()) > 1) await queue.at(-1).promise;
               try { await job(); } finally { queue.shift(); queue[0]?.resolve(); }
             }
             async fail() {
               await this.runLocked(async () => { while (globalThis.queue.length < 2) await scheduler.wait(1); });
               this.append(1); throw new Error();
             }
             wait() { return this.runLocked(() => scheduler.wait(1e6)); }
             write() { return this.runLocked(() => this.append(2)); }",
        );
        let [result, _] = run_methods(&host, ["fail", "wait"]).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::ApplicationError);
        wait_for_success(&host, "write").await;
    }
}

#[tokio::test]
async fn module_level_promise_cache_recovers_from_the_rollback_of_its_loader() {
    for kind in InstanceKind::ENTITIES {
        let host = kind.start_host(
            "load() { return (globalThis.rate ??= scheduler.wait(1).then(() => 7).finally(() => delete globalThis.rate)); }
             fail() { this.load(); this.append(1); throw new Error(); }",
        );
        call_method(&host, "a", "fail").await.unwrap_err();
        assert_eq!(wait_for_success(&host, "load").await, 7, "{kind:?}");
    }
}

/// The timer keeps the entity in the isolate, in which `wait()` would never return.
#[tokio::test]
async fn busy_entity_leaves_an_isolate_in_which_its_calls_wait_for_discarded_code() {
    let host = InstanceKind::DeclaredPerCall.start_host(&format!(
        "{NEIGHBOR_MEMBERS}
         fail() {{ globalThis.lock = Promise.withResolvers(); setTimeout(globalThis.lock.resolve, 1e6); this.append(1); throw new Error(); }}
         async wait() {{ await globalThis.lock?.promise; }}"
    ));
    call_method(&host, "a", "stayBusy").await.unwrap();
    call_method(&host, "a", "fail").await.unwrap_err();
    wait_for_success(&host, "wait").await;
}

/// The second job starts its timer in the turn that ends the first call, and outlasts its deadline by over 10 s.
#[tokio::test]
async fn call_that_runs_after_a_lock_is_not_reset_in_an_isolate_with_discarded_code() {
    let host = start_shared_class(&format!(
        "{NEIGHBOR_MEMBERS}
         tail = Promise.resolve();
         runJob(durationMs) {{
           const job = async () => {{ this.append('started'); await scheduler.wait(durationMs); this.append('finished'); }};
           return (this.tail = this.tail.then(job));
         }}
         fail() {{ this.append(1); throw new Error(); }}"
    ));
    let neighbor = add_busy_neighbor(&host).await;
    let run_job = |duration_ms: u64, timeout_ms| {
        let mut request = create_call_request("Test", "a", "runJob", &json!([duration_ms]));
        request.timeout_ms = Some(timeout_ms);
        host.execute_json(request)
    };
    let (_, _, third, ()) = tokio::join!(biased; run_job(50, 60_000), run_job(18_000, 2000), run_job(1, 60_000), async {
        wait_for_log(&host, 3).await;
        call_method(&host, &neighbor, "fail").await.unwrap_err();
    });
    assert_eq!(third, Ok(json!(null)));
}

/// Retries a call of `Test/a`, since an isolate is retired only from a minimum age.
async fn wait_for_success(host: &TestHost, method: &str) -> serde_json::Value {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let mut request = create_call_request("Test", "a", method, &json!([]));
        request.timeout_ms = Some(500);
        match host.execute_json(request).await {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "{method}() still fails: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Ends the instance of a keyed call whose job waits in a queue that a neighbor could run. Returns the retry's error code.
async fn retry_queued_call(
    kind: InstanceKind,
    end_call: impl AsyncFnOnce(&mut TestHost),
) -> Option<ErrorCode> {
    let members = format!(
        "{NEIGHBOR_MEMBERS} abort() {{ this.ctx.abort(); }}
         pay() {{ return this.readLog().length || new Promise((resolve) => (globalThis.jobs ??= []).push(resolve)); }}"
    );
    let config = HostConfig { partition_drain_timeout_ms: 10, ..Default::default() };
    let mut host = kind.start_host_with_config(&members, config);
    add_busy_neighbor(&host).await;
    let runtime = host.runtime.clone();
    let (result, ()) = tokio::join!(biased; runtime.execute(create_keyed_request("pay")), async {
        call_method(&host, "a", "readLog").await.unwrap();
        end_call(&mut host).await;
    });
    assert_eq!(result.unwrap_err().outcome, Unknown, "{kind:?}");
    host.run_sql("Test", "a", "INSERT INTO log VALUES ('go')").await.unwrap();
    host.execute_json(create_keyed_request("pay")).await.err().map(|error| error.code)
}

#[tokio::test]
async fn call_in_a_module_level_queue_is_not_repeated_after_a_move_or_an_abort() {
    for kind in InstanceKind::ALL {
        let move_partition = async |host: &mut TestHost| {
            host.runtime.close_partition(TEST_PARTITION).await.unwrap();
            host.fail_over();
        };
        assert_eq!(
            retry_queued_call(kind, move_partition).await,
            Some(ErrorCode::CallInterrupted),
            "{kind:?}"
        );
        let abort = async |host: &mut TestHost| _ = call_method(host, "a", "abort").await;
        assert_eq!(retry_queued_call(kind, abort).await, Some(ErrorCode::ApplicationError), "{kind:?}");
    }
}

/// A neighbor runs the queued job of a keyed call, which appends to the log of `Test/bank`. `before_job` precedes that, and a
/// failover follows it. Returns the number of payments after the call's retry.
async fn count_payments(
    kind: InstanceKind,
    wait: &str,
    before_job: impl AsyncFnOnce(&mut TestHost),
) -> usize {
    let mut host = kind.start_host(&format!(
        "{NEIGHBOR_MEMBERS}
         pay() {{
           const bank = this.env.Test.getByName('bank'), job = async () => {{ await null; await bank.append('paid'); }};
           return this.readLog().length ? job() : new Promise(() => {{ globalThis.job = job; {wait} }});
         }}
         runJob() {{ return globalThis.job(); }}
         commit() {{ this.append(1); }}"
    ));
    let (neighbor, runtime) = (add_busy_neighbor(&host).await, host.runtime.clone());
    let (result, ()) = tokio::join!(biased; runtime.execute(create_keyed_request("pay")), async {
        call_read_only(&host, "a", "readLog").await.unwrap();
        before_job(&mut host).await;
        call_method(&host, &neighbor, "runJob").await.unwrap();
        host.fail_over();
    });
    result.unwrap_err();
    host.run_sql("Test", "a", "INSERT INTO log VALUES ('go')").await.unwrap();
    _ = host.execute_json(create_keyed_request("pay")).await;
    call_method(&host, "bank", "readLog").await.unwrap().as_array().unwrap().len()
}

#[tokio::test]
async fn job_that_a_neighbor_has_run_is_not_repeated_after_a_failover() {
    for kind in InstanceKind::ALL {
        assert_eq!(count_payments(kind, "", async |_| {}).await, 1, "{kind:?}");
    }
}

/// A known issue: the job executes like a function that the call has cached.
#[tokio::test]
#[should_panic(expected = "the job has run twice")]
async fn job_of_a_call_with_a_timer_is_not_repeated_after_a_failover() {
    let payment_count = count_payments(InstanceKind::Shared, "setTimeout(() => {}, 1e6)", async |_| {}).await;
    assert_eq!(payment_count, 1, "the job has run twice");
}

/// A known issue: the call ends while no key can be stored, and its job stays in the queue.
#[tokio::test]
#[should_panic(expected = "the job has run twice")]
async fn job_of_a_call_that_a_refused_commit_has_ended_is_not_repeated() {
    let refuse_commit = async |host: &mut TestHost| {
        set_backpressure(host, true);
        call_method(host, "a", "commit").await.unwrap_err();
        set_backpressure(host, false);
    };
    assert_eq!(count_payments(InstanceKind::Shared, "", refuse_commit).await, 1, "the job has run twice");
}

/// A known issue: only the holder's code can release the lock, and none of it runs after the rollback.
#[tokio::test]
#[should_panic(expected = "the waiter has not received the lock")]
async fn call_that_waits_for_a_module_level_lock_outlives_the_rollback_of_its_holder() {
    let host = start_shared_class(&format!(
        "{NEIGHBOR_MEMBERS}
         async runLocked(job) {{
           const queue = (globalThis.queue ??= []);
           if (queue.push(globalThis.last = Promise.withResolvers()) > 1) await globalThis.last.promise;
           try {{ await job(); }} finally {{ queue.shift(); queue[0]?.resolve(); }}
         }}
         hold() {{ this.runLocked(() => scheduler.wait(1e6)); }}
         wait() {{ return this.runLocked(() => {{}}); }}
         fail() {{ this.append(1); throw new Error(); }}"
    ));
    let neighbor = add_busy_neighbor(&host).await;
    call_method(&host, "a", "hold").await.unwrap();
    let mut request = create_call_request("Test", &neighbor, "wait", &json!([]));
    request.timeout_ms = Some(2000);
    let (result, ()) = tokio::join!(biased; host.execute_json(request), async {
        call_method(&host, &neighbor, "readLog").await.unwrap();
        call_method(&host, "a", "fail").await.unwrap_err();
    });
    assert!(result.is_ok(), "the waiter has not received the lock");
}

/// The entry is an effect of the neighbor's call, which writes it.
#[tokio::test]
async fn outcome_does_not_cover_data_in_a_module_level_variable() {
    let host = start_class(&format!(
        "{NEIGHBOR_MEMBERS} run() {{ globalThis.entry = 1; this.ctx.abort(); }}
         flush() {{ this.append(globalThis.entry); return this.readLog(); }}"
    ));
    let neighbor = add_busy_neighbor(&host).await;
    assert_eq!(call_method(&host, "a", "run").await.unwrap_err().outcome, NotApplied);
    assert_eq!(call_method(&host, &neighbor, "flush").await, Ok(json!([1])));
    assert_eq!(read_log(&host).await, json!([]));
}

/// The neighbor takes the isolate whenever it is free.
#[tokio::test]
async fn call_that_a_full_cache_refuses_is_not_applied_in_a_contended_isolate() {
    let members = format!(
        "{NEIGHBOR_MEMBERS}
        spin() {{ this.interval = setInterval(() => {{ for (let index = 0; index < 5e6; index++); }}); }}
        stop() {{ clearInterval(this.interval); }}
        run(rowCount) {{
            const insert = (count) => count && (this.ctx.storage.sql.exec('INSERT INTO log VALUES (randomblob(1e5))'), insert(count - 1));
            insert(rowCount);
        }}"
    );
    // The smaller transaction stays in SQLite's own cache until its commit.
    for row_count in [8, 40] {
        let config = HostConfig { cache_mib: 8, spill_mib: 8, ..Default::default() };
        let host = InstanceKind::Shared.start_host_with_config(&members, config);
        let create_request = |index: usize| {
            let mut request = create_call_request("Test", "a", "run", &json!([row_count]));
            request.idempotency_key = Some(index.to_string());
            request
        };
        call_method(&host, "other", "spin").await.unwrap();
        call_method(&host, "other", "stop").await.unwrap();
        let (mut index, mut refusal_count) = (0, 0);
        while host.execute_json(create_request(index)).await.is_ok() {
            index += 1;
        }
        while refusal_count < 3 {
            let neighbor = add_busy_neighbor(&host).await;
            call_method(&host, &neighbor, "spin").await.unwrap();
            if let Err(error) = host.execute_json(create_request(index)).await {
                assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, NotApplied));
                refusal_count += 1;
            } else {
                index += 1;
            }
            call_method(&host, &neighbor, "stop").await.unwrap();
        }
    }
}
