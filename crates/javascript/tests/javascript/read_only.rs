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
    let host = start_class(
        "run() { setTimeout(() => this.append(1), 0); }
         async readLater() { await scheduler.wait(50); return this.readLog(); }",
    );
    call_read_only(&host, "a", "run").await.unwrap();
    assert_eq!(call_method(&host, "a", "readLater").await.unwrap(), json!([]));
}

#[tokio::test]
async fn a_constructor_can_write_before_a_read_only_call() {
    for set_up in [
        "this.createTable()",
        "this.ready = scheduler.wait(1).then(() => this.createTable())",
        "ctx.blockConcurrencyWhile(async () => this.createTable())",
        "ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); this.createTable(); })",
    ] {
        let host = start_class(&format!(
            "constructor(ctx, env) {{ super(ctx, env); {set_up}; }}
             createTable() {{ this.sql.exec('CREATE TABLE IF NOT EXISTS settings AS SELECT 7 AS value'); }}
             async getValue() {{ await this.ready; return this.sql.exec('SELECT value FROM settings').one().value; }}
             async write() {{ await this.ready; this.append(1); }}"
        ));
        assert_eq!(call_read_only(&host, "a", "getValue").await.expect(set_up), 7);
        assert_eq!(call_read_only(&host, "b", "write").await.expect_err(set_up).code, ErrorCode::Forbidden);
        assert_eq!(call_method(&host, "b", "readLog").await.unwrap(), json!([]));
    }
}

#[tokio::test]
async fn the_seed_rows_that_a_read_only_call_returns_are_durable() {
    for value in ["'constant'", "crypto.randomUUID()"] {
        let mut host = start_class(&format!(
            "constructor(ctx, env) {{ super(ctx, env); if (this.readLog().length === 0) this.append({value}); }}"
        ));
        let expected = call_read_only(&host, "a", "readLog").await.unwrap();
        assert_eq!(host.run_sql("Test", "a", "SELECT value FROM log").await.unwrap(), json!([expected]));
        host.fail_over();
        assert_eq!(call_read_only(&host, "a", "readLog").await.unwrap(), expected);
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
    let (read, write) =
        tokio::join!(call_read_only(&host, "a", "waitAndWrite"), call_method(&host, "a", "resume"));
    assert_eq!((read.unwrap_err().code, write), (ErrorCode::Forbidden, Ok(Value::Null)));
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
        let host = start_class(&format!(
            "alarm() {{}} caught = Promise.withResolvers();
             async run() {{
               try {{ await this.ctx.storage.{effect}; }} catch (error) {{ this.caught.resolve(error.message); }}
               this.caught.resolve('no exception');
             }}
             getMessage() {{ return this.caught.promise; }}"
        ));
        let (message, _) =
            tokio::join!(biased; call_read_only(&host, "a", "getMessage"), call_read_only(&host, "a", "run"));
        assert_contains(&message.unwrap().to_string(), "tried to change its alarm");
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
    let (read, write) =
        tokio::join!(biased; call_read_only(&host, "a", "first"), call_method(&host, "a", "second"));
    (host, read.unwrap_err().code, write)
}

#[tokio::test]
async fn a_refusal_under_a_lock_does_not_fail_the_next_holder() {
    let (host, read_code, write) = write_after_refusal_under_lock("this.append(1);").await;
    assert_eq!((read_code, write), (ErrorCode::Forbidden, Ok(Value::Null)));
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([2]));
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "resumed a writing call")]
async fn a_caught_refusal_under_a_lock_does_not_fail_the_next_holder() {
    write_after_refusal_under_lock("try { this.append(1); } catch {}").await.2.unwrap();
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the log is []")]
async fn a_job_that_its_call_does_not_await_can_write_in_the_queue_of_a_read_only_call() {
    let host = start_class(&format!(
        "{QUEUE_MEMBERS} run() {{ this.write(async () => this.append(1)).catch(() => {{}}); }}"
    ));
    let (_, result) =
        tokio::join!(biased; call_read_only(&host, "a", "wait"), call_method(&host, "a", "run"));
    result.unwrap();
    let log = call_method(&host, "a", "readLog").await.unwrap();
    assert_eq!(log, json!([1]), "the log is {log}");
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the log is [1]")]
async fn the_job_of_a_read_only_call_cannot_write_in_the_queue_of_a_writing_call() {
    let host =
        start_class(&format!("{QUEUE_MEMBERS} run() {{ return this.write(async () => this.append(1)); }}"));
    _ = tokio::join!(biased; call_method(&host, "a", "wait"), call_read_only(&host, "a", "run"));
    let log = call_method(&host, "a", "readLog").await.unwrap();
    assert_eq!(log, json!([]), "the log is {log}");
}
