//! The test application, and helpers for requests that stay pending.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::EntityKey;
pub use pindb_runtime::testing::*;
pub use pindb_runtime::*;
pub use serde_json::{Value, json};
use tokio::task::JoinHandle;

pub const SCHEMA: &str = "CREATE TABLE counter (value INTEGER); INSERT INTO counter VALUES (0)";
pub const ENDLESS_QUERY: &str =
    "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";

pub fn add_amount(turn: &mut dyn Turn, amount: i64) -> Result<i64, EntityError> {
    let mut update = turn.get_session()?.prepare("UPDATE counter SET value = value + ? RETURNING value")?;
    Ok(update.query_one([amount], |row| row.get(0))?)
}

fn read_value(turn: &mut dyn Turn) -> Result<i64, EntityError> {
    Ok(turn.get_session()?.prepare("SELECT value FROM counter")?.query_one([], |row| row.get(0))?)
}

pub fn create_counter_class() -> NativeClass<u32> {
    NativeClass::new("Counter")
        .with_migration(SCHEMA)
        .with_method("add", |_, turn, (amount,)| add_amount(turn, amount))
        .with_method("get", |_, turn, ()| read_value(turn))
        .with_method("countCalls", |call_count, _, ()| Ok(std::mem::replace(call_count, *call_count + 1)))
        .with_method("addAndFail", |_, turn, ()| {
            add_amount(turn, 1).and(Err::<(), _>(EntityError::new("declined")))
        })
        .with_method("addAndPanic", |_, turn, ()| add_amount(turn, 1).map(|value| assert_eq!(value, -1)))
        .with_method("deleteAll", |_, turn, ()| turn.delete_all())
        .with_method("eraseResults", |_, turn, ()| turn.erase_results())
        .with_method("undoDeleteAll", |_, turn, ()| {
            turn.begin_savepoint().and_then(|()| turn.delete_all())?;
            turn.roll_back_savepoint().and_then(|()| add_amount(turn, 1))
        })
        .with_method("ignoreError", |_, turn, (sql,): (String,)| {
            Ok(turn.get_session()?.execute_batch(&sql).is_ok())
        })
        .with_method("setAlarm", |_, turn, (delay_ms,): (Option<u64>,)| {
            turn.set_alarm_time_ms(delay_ms.map(|delay_ms| turn.get_wall_time_ms() + delay_ms));
            Ok(())
        })
        .with_method("addAndLoop", |_, turn, ()| {
            add_amount(turn, 1)?;
            while !turn.get_interrupt().should_stop() {}
            Ok(())
        })
        .with_alarm_handler(|_, turn| add_amount(turn, 100).map(drop))
}

/// Interprets a call's arguments as steps, of which some await an operation.
#[derive(Default)]
struct ScriptEntity {
    waiting_calls: HashMap<OperationId, (CallId, Vec<Value>)>,
}

impl ScriptEntity {
    fn run_steps(
        &mut self,
        call_id: CallId,
        mut steps: Vec<Value>,
        turn: &mut dyn Turn,
    ) -> Result<(), EntityError> {
        while !steps.is_empty() {
            let step = steps.remove(0);
            let mut awaited_id = None;
            match step[0].as_str().unwrap() {
                "add" => drop(add_amount(turn, step[1].as_i64().unwrap())?),
                "fail" => return Err(EntityError::new("declined")),
                "block" => turn.set_events_blocked(step[1] == true),
                "sleep" => {
                    awaited_id = Some(turn.start_timer(Duration::from_millis(step[1].as_u64().unwrap()))?)
                }
                "addTo" => {
                    let key = EntityKey::new("Counter", step[1].as_str().unwrap())?;
                    awaited_id =
                        Some(turn.call_entity(key, "add", "[1]".into())?).filter(|_| step[2] != "detached");
                }
                "callInBackground" => {
                    turn.call_entity(
                        EntityKey::new("Script", step[1].as_str().unwrap())?,
                        "run",
                        "[]".into(),
                    )?;
                    turn.set_background_work(Some(call_id));
                }
                "recurse" => {
                    awaited_id = Some(turn.call_entity(
                        turn.get_key().clone(),
                        "run",
                        r#"[["add",1],["recurse"]]"#.into(),
                    )?)
                }
                "broadcast" => turn.list_web_sockets(None).into_iter().for_each(|socket_id| {
                    turn.send_web_socket_message(
                        socket_id,
                        WebSocketMessage::Text(step[1].as_str().unwrap().into()),
                    );
                }),
                name => panic!("unknown step {name}"),
            }
            if let Some(operation_id) = awaited_id {
                self.waiting_calls.insert(operation_id, (call_id, steps));
                return Ok(());
            }
        }
        let value = read_value(turn)?;
        turn.respond(call_id, Ok(Bytes::from(value.to_string())));
        Ok(())
    }
}

impl Entity for ScriptEntity {
    fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let (call_id, steps) = match event {
            Event::Call { call_id, arguments, .. } => (call_id, Ok(serde_json::from_str(arguments)?)),
            Event::WebSocket {
                call_id,
                event: WebSocketEvent::Message(WebSocketMessage::Text(text)),
                ..
            } => (call_id, Ok(serde_json::from_str(&text)?)),
            Event::WebSocket { call_id, event: WebSocketEvent::Close { code, .. }, .. } => {
                (call_id, Ok(vec![json!(["add", code])]))
            }
            Event::WebSocket { call_id, .. } | Event::Alarm { call_id, .. } => (call_id, Ok(Vec::new())),
            Event::OperationCompleted { operation_id, output } => {
                match (self.waiting_calls.remove(&operation_id), output) {
                    (Some((call_id, _)), OperationOutput::EntityCall(Err(error))) => {
                        (call_id, Err(error.into()))
                    }
                    (Some((call_id, steps)), _) => (call_id, Ok(steps)),
                    (None, _) => return Ok(()),
                }
            }
        };
        if let Err(error) = steps.and_then(|steps| self.run_steps(call_id, steps, turn)) {
            turn.roll_back();
            turn.respond(call_id, Err(error));
        }
        Ok(())
    }
}

pub fn create_application(counter: NativeClass<u32>) -> Arc<dyn Application> {
    let script = ClassDefinition {
        name: "Script".into(),
        methods: ["run".into()].into(),
        migrations: vec![SCHEMA.into()],
        ..ClassDefinition::default()
    };
    Arc::new(
        NativeApplication::default()
            .with_class(counter)
            .with_entity_factory(script, |_| Box::<ScriptEntity>::default()),
    )
}

pub fn create_lease_config() -> HostConfig {
    HostConfig { quorum_reads: false, ..HostConfig::default() }
}

pub fn start_host() -> TestHost {
    start_host_with(HostConfig::default())
}

pub fn start_host_with(config: HostConfig) -> TestHost {
    TestHost::start_with_config(create_application(create_counter_class()), config)
}

/// For a test with a paused clock.
pub fn start_simulated_host(config: HostConfig) -> TestHost {
    TestHost::start_simulated(create_application(create_counter_class()), config)
}

pub fn create_key(name: &str) -> EntityKey {
    EntityKey::new("Counter", name).unwrap()
}

pub fn create_call(method: &str, arguments: Value) -> Request {
    create_call_request("Counter", "a", method, &arguments)
}

pub fn create_script(steps: Value) -> Request {
    create_call_request("Script", "a", "run", &steps)
}

pub fn with_key(mut request: Request, key: &str) -> Request {
    request.idempotency_key = Some(key.into());
    request
}

pub fn with_timeout(mut request: Request, timeout_ms: u64) -> Request {
    request.timeout_ms = Some(timeout_ms);
    request
}

pub fn spawn_request(host: &TestHost, request: Request) -> JoinHandle<Result<Response, CallError>> {
    let runtime = host.runtime.clone();
    tokio::spawn(async move { runtime.execute(request).await })
}

pub async fn call_counter(host: &TestHost, method: &str, arguments: Value) -> Result<Value, CallError> {
    host.execute_json(create_call(method, arguments)).await
}

pub async fn get_value(host: &TestHost, class: &str, name: &str) -> Value {
    host.run_sql(class, name, "SELECT value FROM counter").await.unwrap()[0][0].take()
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("the condition never held");
}

pub async fn wait_for_unconfirmed(host: &TestHost, count: usize) {
    wait_until(async || host.log.get_unconfirmed_count() == count).await;
}

/// Lets a simulated host do all that it can do within 50 ms. A paused clock advances only while every task waits.
pub async fn run_until_idle() {
    tokio::time::sleep(Duration::from_millis(50)).await;
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(
    result: Result<T, CallError>,
    code: ErrorCode,
    outcome: Outcome,
) -> String {
    let error = result.unwrap_err();
    assert_eq!((error.code, error.outcome), (code, outcome), "{error}");
    error.message
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T, CallError>, code: ErrorCode) -> String {
    assert_error(result, code, Outcome::NotApplied)
}
