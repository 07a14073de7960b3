//! Builds applications from source text.

use std::sync::Arc;

use pindb_javascript::{JavaScriptConfig, bundle_application, load_application};
use pindb_protocol::EntityKey;
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{Application, CallError, Operation, Request};
use serde_json::{Value, json};

pub const ENTITY_IMPORT: &str = r#"import { Entity } from "pindb:runtime";"#;
/// Replaces `ENTITY_IMPORT` to make the class `Test` a `DurableObject`.
pub const DURABLE_OBJECT_IMPORT: &str = r#"import { DurableObject as Entity } from "cloudflare:workers";"#;

/// Loads `files`, the first of which is the main module. The bundle passes through JSON, as in a deployment.
pub fn load_files(files: &[(&str, &str)], config: &JavaScriptConfig) -> Result<Arc<dyn Application>, String> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("pindb.toml"), format!("main = {:?}", files[0].0)).unwrap();
    for (name, contents) in files {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }
    let bundle = bundle_application(directory.path()).map_err(|error| error.to_string())?;
    let bundle = serde_json::from_value(json!(bundle)).unwrap();
    load_application(&bundle, config).map_err(|error| error.to_string())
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
    let source = format_main_module("", members).replace(ENTITY_IMPORT, DURABLE_OBJECT_IMPORT);
    TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap())
}

/// Calls `Test/<name>` without arguments.
pub async fn call_method(host: &TestHost, name: &str, method: &str) -> Result<Value, CallError> {
    host.call_method("Test", name, method, json!([])).await
}

/// Returns a call of `Test/a` with an idempotency key.
pub fn create_keyed_request(method: &str) -> Request {
    let mut request = create_call_request("Test", "a", method, &json!([]));
    request.idempotency_key = Some("key".into());
    request
}

pub async fn call_read_only(host: &TestHost, name: &str, method: &str) -> Result<Value, CallError> {
    let operation =
        Operation::ReadOnlyCall { method: method.into(), arguments: Default::default(), order: None };
    host.execute_json(Request::new(EntityKey::new("Test", name).unwrap(), operation)).await
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}
