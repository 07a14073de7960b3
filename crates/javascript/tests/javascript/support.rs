//! Builds applications from source text.

use std::sync::Arc;
use std::time::Duration;

use pindb_javascript::{JavaScriptConfig, bundle_application, load_application};
use pindb_protocol::{AppendRefusal, EntityKey};
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{Application, CallError, ErrorCode, HostConfig, Operation, Outcome, Request};
use serde_json::{Value, json};

pub const ENTITY_IMPORT: &str = r#"import { Entity } from "pindb:runtime";"#;
/// Replaces `ENTITY_IMPORT` to make the class `Test` a `DurableObject`.
pub const DURABLE_OBJECT_IMPORT: &str = r#"import { DurableObject as Entity } from "cloudflare:workers";"#;

/// Loads `files`, the first of which is the main module. The bundle passes through JSON, as in a deployment.
pub fn load_files(files: &[(&str, &str)], config: &JavaScriptConfig) -> Result<Arc<dyn Application>, String> {
    load_application(&bundle_files(files)?, config).map_err(|error| error.to_string())
}

pub fn bundle_files(files: &[(&str, &str)]) -> Result<pindb_javascript::Bundle, String> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("pindb.toml"), format!("main = {:?}", files[0].0)).unwrap();
    for (name, contents) in files {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }
    let bundle = bundle_application(directory.path()).map_err(|error| error.to_string())?;
    Ok(serde_json::from_value(json!(bundle)).unwrap())
}

/// Returns a main module with `prelude` on line 1, and a class `Test` with `members` and a table `log (value)`.
pub fn format_main_module(prelude: &str, members: &str) -> String {
    format!(
        r#"{ENTITY_IMPORT} {prelude}
        export class Test extends Entity {{
          static migrations = ["CREATE TABLE log (value)"];
          sql = this.ctx.storage.sql;
          append(value) {{ this.sql.exec("INSERT INTO log VALUES (?)", value); }}
          readLog() {{ return this.sql.exec("SELECT value FROM log ORDER BY rowid").raw().toArray().flat(); }}
          {members}
        }}"#
    )
}

pub fn load_class(members: &str, config: &JavaScriptConfig) -> Arc<dyn Application> {
    load_files(&[("index.js", &format_main_module("", members))], config).unwrap()
}

pub fn start_class(members: &str) -> TestHost {
    TestHost::start(load_class(members, &JavaScriptConfig::default()))
}

pub fn start_durable_object(members: &str) -> TestHost {
    InstanceKind::DurableObject.start_host(members)
}

pub fn start_shared_class(members: &str) -> TestHost {
    InstanceKind::Shared.start_host(members)
}

/// How the calls of a class get their instances.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum InstanceKind {
    Shared,
    DeclaredPerCall,
    /// The class declares nothing, so its members must be stateless.
    InferredPerCall,
    DurableObject,
}

impl InstanceKind {
    pub const ALL: [Self; 4] =
        [Self::Shared, Self::DeclaredPerCall, Self::InferredPerCall, Self::DurableObject];
    pub const ENTITIES: [Self; 3] = [Self::Shared, Self::DeclaredPerCall, Self::InferredPerCall];
    pub const SHARED: [Self; 2] = [Self::Shared, Self::DurableObject];
    pub const PER_CALL: [Self; 2] = [Self::DeclaredPerCall, Self::InferredPerCall];

    pub fn is_shared(self) -> bool {
        Self::SHARED.contains(&self)
    }

    pub fn start_host(self, members: &str) -> TestHost {
        self.start_host_with_config(members, HostConfig::default())
    }

    /// See [`format_main_module`].
    pub fn format_module(self, prelude: &str, members: &str) -> String {
        let (import, declaration) = match self {
            Self::Shared => (ENTITY_IMPORT, "static instancePerCall = false;"),
            Self::DeclaredPerCall => (ENTITY_IMPORT, "static instancePerCall = true;"),
            Self::InferredPerCall => (ENTITY_IMPORT, ""),
            Self::DurableObject => (DURABLE_OBJECT_IMPORT, ""),
        };
        format_main_module(prelude, &format!("{declaration} {members}")).replace(ENTITY_IMPORT, import)
    }

    pub fn start_host_with_config(self, members: &str, config: HostConfig) -> TestHost {
        let source = self.format_module("", members);
        let application = load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap();
        TestHost::start_with_config(application, config)
    }
}

/// The members for [`run_beside_transfer`] and [`refuse_started_call`]. They are stateless.
pub const TRANSFER_MEMBERS: &str = "
    async transfer() { this.append('debit'); while (!globalThis.isFinished) await scheduler.wait(1); this.append('credit'); }
    finish() { globalThis.isFinished = true; }
    async waitForRelease() { while (!globalThis.isReleased) await scheduler.wait(1); }
    release() { globalThis.isReleased = true; }";

/// Runs `action` while a call of `Test/a` waits between two writes. Returns the results of that call and of `action`.
pub async fn run_beside_transfer<T>(
    host: &TestHost,
    action: impl Future<Output = T>,
) -> (Result<Value, CallError>, T) {
    tokio::join!(biased; call_method(host, "a", "transfer"), async {
        call_read_only(host, "a", "readLog").await.unwrap();
        let output = action.await;
        call_read_only(host, "a", "finish").await.unwrap();
        output
    })
}

pub fn set_backpressure(host: &TestHost, is_active: bool) {
    host.log.set_refusal(is_active.then_some(AppendRefusal::Backlog { retry_after: Duration::ZERO }));
}

/// Makes the log refuse the commit that follows the `waitForRelease()` of `request`. Backpressure from the start would
/// refuse the call before its code runs.
pub async fn refuse_started_call(host: &TestHost, request: Request) -> CallError {
    let (result, ()) = tokio::join!(biased; host.execute_json(request), async {
        call_read_only(host, "a", "readLog").await.unwrap();
        set_backpressure(host, true);
        call_read_only(host, "a", "release").await.unwrap();
    });
    set_backpressure(host, false);
    result.unwrap_err()
}

/// Returns `None` for a success.
pub fn get_failure(result: &Result<Value, CallError>) -> Option<(ErrorCode, Outcome)> {
    result.as_ref().err().map(|error| (error.code, error.outcome))
}

/// Reads the log of `Test/a` through SQL, which starts no application code. A `DurableObject` stores 1 as 1.0.
pub async fn read_log(host: &TestHost) -> Value {
    let sql = "SELECT iif(typeof(value) = 'real' AND value = round(value), CAST(value AS INTEGER), value) FROM log ORDER BY rowid";
    let rows = host.run_sql("Test", "a", sql).await.unwrap();
    rows.as_array().unwrap().iter().map(|row| row[0].clone()).collect()
}

pub async fn wait_for_log(host: &TestHost, row_count: usize) -> Vec<Value> {
    for _ in 0..6000 {
        let values: Vec<Value> = serde_json::from_value(read_log(host).await).unwrap();
        if values.len() >= row_count {
            return values;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("the log never had {row_count} rows");
}

/// Starts `methods` of `Test/a` in order, and returns their results.
pub async fn run_methods<const N: usize>(
    host: &TestHost,
    methods: [&str; N],
) -> [Result<Value, CallError>; N] {
    futures::future::join_all(methods.map(|method| call_method(host, "a", method))).await.try_into().unwrap()
}

/// Calls `Test/<name>` without arguments.
pub async fn call_method(host: &TestHost, name: &str, method: &str) -> Result<Value, CallError> {
    host.call_method("Test", name, method, json!([])).await
}

/// Returns a call of `Test/a` with an idempotency key.
/// Like p-queue, it starts each job in the async context of the previous one.
pub const CHAINED_QUEUE_MEMBERS: &str = "jobs = [];
    addJob(job) {
      return new Promise((resolve, reject) => {
        const runJob = async () => {
          try { resolve(await job()); } catch (error) { reject(error); }
          this.jobs.shift();
          this.jobs[0]?.();
        };
        if (this.jobs.push(runJob) === 1) runJob();
      });
    }";

pub fn create_keyed_request(method: &str) -> Request {
    let mut request = create_call_request("Test", "a", method, &json!([]));
    request.idempotency_key = Some("key".into());
    request
}

pub fn create_read_only_request(name: &str, method: &str) -> Request {
    let operation =
        Operation::ReadOnlyCall { method: method.into(), arguments: Default::default(), order: None };
    Request::new(EntityKey::new("Test", name).unwrap(), operation)
}

pub async fn call_read_only(host: &TestHost, name: &str, method: &str) -> Result<Value, CallError> {
    host.execute_json(create_read_only_request(name, method)).await
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}
