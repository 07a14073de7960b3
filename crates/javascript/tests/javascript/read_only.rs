//! Read-only calls.

use pindb_runtime::testing::TestHost;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use crate::support::*;

#[tokio::test]
async fn every_effect_fails_the_call_and_commits_nothing() {
    for body in [
        "this.append(1)",
        "try { this.append(1) } catch {}",
        "this.ctx.storage.transactionSync(() => this.append(1))",
        "await null; this.append(1)",
        "await this.ctx.blockConcurrencyWhile(() => this.append(1))",
        "try { this.append(1) } catch { this.ctx.abort() }",
        "await scheduler.wait(1); await scheduler.wait(1); this.append(1)",
        "this.sql.exec('SELECT 1; PRAGMA user_version = 1')",
        "await this.ctx.storage.put('key', 1)",
        "await this.ctx.storage.deleteAll()",
        "this.ctx.storage.setAlarm(Date.now())",
        "await other.append(1)",
        "await other.append(1).catch(() => {})",
        "await other.readLog(); this.append(1)",
        "await other.appendToThird()",
    ] {
        let host = start_class(&format!(
            "alarm() {{}}
             getCount() {{ return this.count ?? 0; }}
             appendToThird() {{ return this.env.Test.getByName('c').append(1); }}
             async run() {{ const other = this.env.Test.getByName('b'); this.count = 1; {body}; }}"
        ));
        let error = call_read_only(&host, "a", "run").await.expect_err(body);
        assert_eq!(error.code, ErrorCode::Forbidden, "{body}: {error}");
        assert_contains(&error.message, "the call is read-only");
        assert_eq!(call_read_only(&host, "a", "getCount").await.unwrap(), 0, "{body}");
        assert_eq!(host.log.take_confirmed_records(), [], "{body}");
    }
}

#[tokio::test]
async fn code_that_outlives_the_call_cannot_write() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS} run() {{ setTimeout(() => this.append(1)); }} wait() {{ return scheduler.wait(50); }}"
        ));
        let (transfer, _) = run_beside_transfer(&host, async {
            call_read_only(&host, "a", "run").await.unwrap();
            call_method(&host, "a", "wait").await
        })
        .await;
        let expected = if kind.is_shared() { json!(["debit"]) } else { json!(["debit", "credit"]) };
        assert_eq!((transfer.is_err(), read_log(&host).await), (kind.is_shared(), expected), "{kind:?}");
    }
}

#[tokio::test]
async fn a_read_only_call_reads_the_writes_of_the_constructor_and_commits_none() {
    for set_up in [
        "this.createTable()",
        "this.ready = scheduler.wait(1).then(() => this.createTable())",
        "ctx.blockConcurrencyWhile(async () => this.createTable())",
        "ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); this.createTable(); })",
    ] {
        for kind in InstanceKind::SHARED {
            let host = kind.start_host(&format!(
                "constructor(ctx, env) {{ super(ctx, env); {set_up}; }}
                 createTable() {{ this.sql.exec('CREATE TABLE IF NOT EXISTS settings AS SELECT 7 AS value'); }}
                 async getValue() {{ await this.ready; return this.sql.exec('SELECT value FROM settings').one().value; }}
                 async write() {{ await this.ready; this.append(await this.getValue()); }}"
            ));
            for _ in 0..2 {
                assert_eq!(call_read_only(&host, "a", "getValue").await.expect(set_up), 7);
            }
            assert_eq!(
                call_read_only(&host, "b", "write").await.expect_err(set_up).code,
                ErrorCode::Forbidden
            );
            assert_eq!(host.log.take_confirmed_records(), [], "{kind:?}: {set_up}");
            call_method(&host, "a", "write").await.expect(set_up);
            assert_eq!(read_log(&host).await, json!([7]), "{kind:?}: {set_up}");
        }
    }
}

#[tokio::test]
async fn only_the_seed_rows_that_a_writing_call_has_caused_are_durable() {
    for kind in InstanceKind::SHARED {
        let mut host = kind.start_host(
            "constructor(ctx, env) {
               super(ctx, env);
               if (this.readLog().length === 0) this.append(crypto.randomUUID());
               this.seeds = this.readLog();
             }
             getSeeds() { return this.seeds; }",
        );
        assert_eq!(call_read_only(&host, "a", "getSeeds").await.unwrap().as_array().unwrap().len(), 1);
        assert_eq!(read_log(&host).await, json!([]), "{kind:?}");
        call_read_only(&host, "a", "getSeeds").await.unwrap();
        let expected = call_method(&host, "a", "getSeeds").await.unwrap();
        assert_eq!(read_log(&host).await, expected, "{kind:?}");
        host.fail_over();
        assert_eq!(call_read_only(&host, "a", "getSeeds").await.unwrap(), expected, "{kind:?}");
    }
}

#[tokio::test]
async fn other_calls_write_while_a_read_only_call_waits() {
    let host = start_class(
        "async readAfterWrite() { while (this.readLog().length === 0) await scheduler.wait(1); return this.readLog(); }
         async write() { await scheduler.wait(5); this.append(1); }",
    );
    let (read, write) =
        tokio::join!(call_read_only(&host, "a", "readAfterWrite"), call_method(&host, "a", "write"));
    write.unwrap();
    assert_eq!(read.unwrap(), json!([1]));
}

#[tokio::test]
async fn a_call_keeps_its_own_permission_when_another_call_resumes_it() {
    let host = start_class(
        "signal = Promise.withResolvers();
         async waitAndWrite() { this.isWaiting = true; await this.signal.promise; this.append(1); }
         async resume() { while (!this.isWaiting) await scheduler.wait(1); this.signal.resolve(); }",
    );
    call_method(&host, "a", "readLog").await.unwrap();
    let (read, write) =
        tokio::join!(call_read_only(&host, "a", "waitAndWrite"), call_method(&host, "a", "resume"));
    assert_eq!(
        [read, write].map(|result| result.unwrap_err().code),
        [ErrorCode::Forbidden, ErrorCode::Unavailable]
    );
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));

    tokio::try_join!(call_method(&host, "b", "waitAndWrite"), call_read_only(&host, "b", "resume")).unwrap();
    assert_eq!(call_method(&host, "b", "readLog").await.unwrap(), json!([1]));
}

#[tokio::test]
async fn a_read_only_call_can_fetch_only_with_a_safe_method() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let host = start_class(&format!(
        "url = 'http://{}';
         async post() {{ await fetch(this.url, {{ method: 'POST' }}); }}
         get() {{ fetch(this.url).catch(() => {{}}); }}",
        listener.local_addr().unwrap()
    ));
    assert_eq!(call_read_only(&host, "a", "post").await.unwrap_err().code, ErrorCode::Forbidden);
    call_read_only(&host, "a", "get").await.unwrap();
    let mut method = [0; 3];
    listener.accept().await.unwrap().0.read_exact(&mut method).await.unwrap();
    assert_eq!(&method, b"GET");
}

/// The loop of `enqueue` is the code of the call that has found the queue idle.
const QUEUE_MEMBERS: &str = "jobs = []; queued = Promise.withResolvers();
    alarm() {}
    enqueue(job) {
      return new Promise((resolve, reject) => { if (this.jobs.push({ job, resolve, reject }) === 1) this.runJobs(); });
    }
    async runJobs() {
      for (let entry; (entry = this.jobs[0]); this.jobs.shift()) await entry.job().then(entry.resolve, entry.reject);
    }
    wait() { return this.enqueue(async () => { await this.queued.promise; }); }
    write(job) { this.queued.resolve(); return this.enqueue(job); }";

#[tokio::test]
async fn a_call_whose_job_is_refused_in_the_queue_of_a_read_only_call_can_be_retried() {
    for effect in [
        "this.append(1)",
        "await this.ctx.storage.setAlarm(Date.now() + 1e6)",
        "await this.ctx.storage.deleteAll()",
        "await this.env.Test.getByName('b').append(1)",
    ] {
        for wait in ["", "await scheduler.wait(1);"] {
            let members = format!(
                "{QUEUE_MEMBERS} run() {{
                   return this.write(async () => {{
                     {wait} try {{ {effect}; }} catch {{ {wait} return 'refused'; }}
                     return 'applied';
                   }});
                 }}"
            );
            for host in [start_class(&members), start_durable_object(&members)] {
                let run = || host.execute_json(create_keyed_request("run"));
                let (_, result) = tokio::join!(biased; call_read_only(&host, "a", "wait"), run());
                let error = result.expect_err(&members);
                assert_eq!(
                    (error.code, error.outcome),
                    (ErrorCode::Unavailable, Outcome::NotApplied),
                    "{members}"
                );
                assert_eq!(run().await.expect(&members), "applied");
            }
        }
    }
}

#[tokio::test]
async fn a_refused_change_of_the_alarm_throws() {
    for effect in ["setAlarm(Date.now())", "deleteAlarm()"] {
        let host = InstanceKind::DeclaredPerCall.start_host(&format!(
            "{TRANSFER_MEMBERS} alarm() {{}} getMessage() {{ return globalThis.message; }}
             async run() {{ try {{ await this.ctx.storage.{effect}; }} catch (error) {{ globalThis.message = error.message; }} }}"
        ));
        let (_, message) = run_beside_transfer(&host, async {
            assert_eq!(call_read_only(&host, "a", "run").await.unwrap_err().code, ErrorCode::Forbidden);
            call_read_only(&host, "a", "getMessage").await.unwrap()
        })
        .await;
        assert_contains(&message.to_string(), "tried to change its alarm");
    }
}

#[tokio::test]
async fn a_refusal_in_the_first_turn_ends_the_waiting_calls_of_a_shared_entity_only() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!("{TRANSFER_MEMBERS} run() {{ this.append(1); }}"));
        let (transfer, result) = run_beside_transfer(&host, call_read_only(&host, "a", "run")).await;
        assert_eq!(get_failure(&result), Some((ErrorCode::Forbidden, Outcome::NotApplied)), "{kind:?}");
        assert_eq!(transfer.is_err(), kind == InstanceKind::Shared, "{kind:?}");
    }
}

/// A read-only call runs `statement` under a lock for which a writing call waits. Returns the read's error code and the write's result.
async fn write_after_refusal_under_lock(statement: &str) -> (TestHost, ErrorCode, Result<Value, CallError>) {
    let host = start_class(&format!(
        "queued = Promise.withResolvers();
         async runLocked(callback) {{
           const previous = this.lock, {{ promise, resolve }} = Promise.withResolvers();
           this.lock = promise;
           await previous;
           try {{ await callback(); }} finally {{ resolve(); }}
         }}
         first() {{ return this.runLocked(async () => {{ await this.queued.promise; {statement} }}); }}
         second() {{ this.queued.resolve(); return this.runLocked(() => this.append(2)); }}"
    ));
    let (read, write) = tokio::join!(biased; call_read_only(&host, "a", "first"), host.execute_json(create_keyed_request("second")));
    (host, read.unwrap_err().code, write)
}

#[tokio::test]
async fn a_refusal_under_a_lock_ends_the_instance_and_admits_the_retry_of_the_next_holder() {
    for statement in ["this.append(1);", "try { this.append(1); } catch {}"] {
        let (host, read_code, write) = write_after_refusal_under_lock(statement).await;
        let expected = (ErrorCode::Forbidden, Some((ErrorCode::Unavailable, Outcome::NotApplied)));
        assert_eq!((read_code, get_failure(&write)), expected, "{statement}");
        host.execute_json(create_keyed_request("second")).await.expect(statement);
        assert_eq!(read_log(&host).await, json!([2]), "{statement}");
    }
}

/// Queues a write behind another call's job. Returns the failure of the call that has queued it, and the log.
async fn queue_write(kind: InstanceKind, is_read_only: bool, wait: &str) -> (Option<ErrorCode>, Value) {
    let host = kind.start_host(&format!(
        "{QUEUE_MEMBERS} {TRANSFER_MEMBERS} startLoop() {{ return this.enqueue(() => this.waitForRelease()); }}
         async run() {{ {wait} this.enqueue(async () => this.append(1)); }}"
    ));
    let call = async |method, is_read_only| match is_read_only {
        true => call_read_only(&host, "a", method).await,
        false => call_method(&host, "a", method).await,
    };
    let (_, result, _) = tokio::join!(biased; call("startLoop", !is_read_only), call("run", is_read_only), call("release", true));
    (result.err().map(|error| error.code), read_log(&host).await)
}

#[tokio::test]
async fn a_queued_job_has_the_permission_of_its_call_with_an_instance_per_call() {
    for wait in ["", "await"] {
        assert_eq!(queue_write(InstanceKind::DeclaredPerCall, false, wait).await, (None, json!([1])));
        let expected = (Some(ErrorCode::Forbidden), json!([]));
        assert_eq!(queue_write(InstanceKind::DeclaredPerCall, true, wait).await, expected);
    }
}

/// A known issue: the job executes like the helper of `a_helper_that_a_read_only_call_has_created_writes_for_other_calls`.
#[tokio::test]
#[should_panic(expected = "the job has written")]
async fn a_queued_job_of_a_waiting_read_only_call_cannot_write() {
    assert_eq!(queue_write(InstanceKind::Shared, true, "await").await.1, json!([]), "the job has written");
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the job has written")]
async fn a_queued_job_of_an_answered_read_only_call_cannot_write() {
    assert_eq!(queue_write(InstanceKind::Shared, true, "").await.1, json!([]), "the job has written");
}

#[tokio::test]
async fn a_queued_job_cannot_write_in_the_loop_of_a_read_only_call() {
    for kind in InstanceKind::SHARED {
        assert_eq!(
            queue_write(kind, false, "await").await,
            (Some(ErrorCode::Unavailable), json!([])),
            "{kind:?}"
        );
        assert_eq!(queue_write(kind, false, "").await, (None, json!([])), "{kind:?}");
    }
}

#[tokio::test]
async fn a_helper_that_a_read_only_call_has_created_writes_for_other_calls() {
    for (read, wait) in [
        ("", "await scheduler.wait(1)"),
        ("await this.waitForRelease()", "await scheduler.wait(1)"),
        ("await new Promise((resolve) => (this.wake = resolve))", ""),
        ("await new Promise((resolve) => (this.wake = resolve))", "await scheduler.wait(1)"),
    ] {
        let host = start_shared_class(&format!(
            "{TRANSFER_MEMBERS} get save() {{ return this.helper ??= (value) => this.append(value); }}
             async read() {{ this.save; {read}; }}
             async write() {{ {wait}; this.save(1); this.release(); this.wake?.(); }}"
        ));
        let results =
            tokio::join!(biased; call_read_only(&host, "a", "read"), call_method(&host, "a", "write"));
        assert_eq!((results.0.err(), results.1.err(), read_log(&host).await), (None, None, json!([1])));
    }
}

#[tokio::test]
async fn the_exception_of_a_queued_job_rolls_back_only_its_own_writes() {
    for (job, expected) in [
        ("async () => { this.append('debit'); throw new Error(); }", json!([])),
        ("() => this.debit()", json!([])),
        ("() => scheduler.wait(1).then(() => { this.append('debit'); throw new Error(); })", json!([])),
        ("async () => { throw new Error(); }", json!(["next"])),
    ] {
        let host = start_shared_class(&format!(
            "{QUEUE_MEMBERS} {TRANSFER_MEMBERS} startLoop() {{ return this.enqueue(() => this.waitForRelease()); }}
             async debit() {{ await scheduler.wait(1); this.append('debit'); throw new Error(); }}
             fail() {{ return this.enqueue({job}); }}
             next() {{ return this.enqueue(async () => this.append('next')); }}"
        ));
        let [_, failure, next, _] = run_methods(&host, ["startLoop", "fail", "next", "release"]).await;
        assert_eq!(failure.unwrap_err().code, ErrorCode::ApplicationError, "{job}");
        // The next job may have been rolled back with the failed one, and its call may have started again.
        let log = read_log(&host).await;
        assert_eq!(log, if next.is_ok() { json!(["next"]) } else { expected }, "{job}");
    }
}

/// Returns the log after `job` has run behind another call's, and has then thrown.
async fn fail_in_queue(job: &str) -> Value {
    let members = format!(
        "{CHAINED_QUEUE_MEMBERS} {TRANSFER_MEMBERS} startLoop() {{ return this.addJob(() => this.waitForRelease()); }}
         async prepare() {{ await import('./helper.js'); this.helper = () => this.append('debit'); }}
         fail() {{ return this.addJob(async () => {{ {job}; throw new Error(); }}); }}"
    );
    let helper = "export function debit(entity) { entity.append('debit'); } export const charge = (entity) => debit(entity);";
    let main = InstanceKind::Shared.format_module("", &members);
    let host = TestHost::start(
        load_files(&[("index.js", &main), ("helper.js", helper)], &Default::default()).unwrap(),
    );
    call_method(&host, "a", "prepare").await.unwrap();
    let [_, failure, _] = run_methods(&host, ["startLoop", "fail", "release"]).await;
    assert_eq!(failure.unwrap_err().code, ErrorCode::ApplicationError, "{job}");
    read_log(&host).await
}

#[tokio::test]
async fn the_exception_of_a_queued_job_rolls_back_its_write_through_an_imported_module() {
    assert_eq!(fail_in_queue("(await import('./helper.js')).charge(this)").await, json!([]));
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the write has committed")]
async fn the_exception_of_a_queued_job_rolls_back_its_write_through_a_function_of_an_earlier_call() {
    assert_eq!(fail_in_queue("this.helper()").await, json!([]), "the write has committed");
}
