//! Runs the operations of the conformance suite. `clients/conformance/driver.ts` describes its input and output.

use std::time::Duration;

use futures::TryStreamExt;
use pindb_client::{
    ChangeQuery, Client, ClientConfig, EntityQuery, Error, Idempotency, ListQuery, RequestOptions, Statement,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

#[derive(Deserialize)]
struct Config {
    urls: Vec<String>,
    token: String,
    timeout_ms: u64,
    attempt_timeout_ms: u64,
    urls_never_repeat: bool,
    use_direct_routing: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Operation {
    id: u64,
    name: String,
    method: String,
    arguments: Vec<Value>,
    sql: Option<String>,
    page_limits: Option<(usize, usize)>,
    idempotency_key: Option<String>,
    read_only: bool,
    quorum_read: bool,
    traceparent: String,
    timeout_ms: Option<u64>,
    max_staleness_ms: u64,
    min_sequence: u64,
    list_prefix: Option<String>,
    query: Option<Query>,
}

#[derive(Deserialize)]
struct Query {
    sql: String,
    prefix: Option<String>,
    reduce: Option<String>,
    max_page_count: Option<usize>,
}

async fn run_query(
    client: Client,
    Query { sql, prefix, reduce, max_page_count }: Query,
) -> Result<Value, Error> {
    let mut reader = client.query_entities(EntityQuery {
        prefix,
        reduce,
        ..EntityQuery::new("Flight", Statement::new(sql))
    });
    let (mut columns, mut rows, mut entity_count) = (Vec::new(), Vec::new(), 0);
    for _ in 0..max_page_count.unwrap_or(usize::MAX) {
        let Some(page) = reader.read_page().await? else { break };
        rows.extend(page.rows);
        (columns, entity_count) = (page.columns, page.entity_count);
    }
    Ok(json!({ "columns": columns, "rows": rows, "entity_count": entity_count }))
}

async fn run_operation(client: Client, operation: Operation) -> Result<Value, Error> {
    if let Some((limit, page_count)) = operation.page_limits {
        let mut follower =
            client.follow_changes(ChangeQuery { limit: Some(limit), ..ChangeQuery::default() });
        let mut cursors = Vec::new();
        for _ in 0..page_count {
            cursors.push(follower.read_page().await?.cursor);
        }
        return Ok(cursors.into());
    }
    if let Some(query) = operation.query {
        return run_query(client, query).await;
    }
    if let prefix @ Some(_) = operation.list_prefix {
        let entities = client.list_entities(ListQuery { class: Some("Flight".into()), prefix });
        return Ok(Value::Array(
            entities.map_ok(|entity| json!([entity.name, entity.sequence])).try_collect().await?,
        ));
    }
    let default_idempotency =
        if operation.read_only { Idempotency::ReadOnly } else { Idempotency::GeneratedKey };
    let options = RequestOptions {
        idempotency: operation.idempotency_key.map_or(default_idempotency, Idempotency::Key),
        timeout: operation.timeout_ms.map(Duration::from_millis),
        is_quorum_read: operation.quorum_read,
    };
    let entity = client
        .get_entity("Flight", &operation.name)?
        .with_max_staleness(Duration::from_millis(operation.max_staleness_ms))
        .with_min_sequence(operation.min_sequence)
        .with_traceparent(operation.traceparent);
    Ok(match operation.sql {
        Some(sql) => {
            json!(entity.execute_sql_with_options(&[Statement::new(sql)], &options).await?.results[0].rows)
        }
        None => entity.call_with_options(&operation.method, operation.arguments, &options).await?.result,
    })
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config: Config =
        serde_json::from_str(&std::env::args().nth(1).ok_or("the configuration is missing")?)?;
    let client = Client::new(ClientConfig {
        timeout: Duration::from_millis(config.timeout_ms),
        attempt_timeout: Duration::from_millis(config.attempt_timeout_ms),
        urls_never_repeat: config.urls_never_repeat,
        use_direct_routing: config.use_direct_routing,
        ..ClientConfig::new(config.urls, config.token)
    })?;
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        for operation in serde_json::from_str::<Vec<Operation>>(&line)? {
            let (id, result) = (operation.id, run_operation(client.clone(), operation));
            tokio::spawn(async move {
                let output = match result.await {
                    Ok(result) => json!({ "id": id, "result": result }),
                    Err(Error { kind, code, outcome, idempotency_key, exception, .. }) => {
                        // The suite's kinds are single words.
                        let kind = format!("{kind:?}").to_lowercase();
                        let error = json!({
                            "kind": kind, "code": code, "outcome": outcome, "key": idempotency_key, "exception": exception,
                        });
                        json!({ "id": id, "error": error })
                    }
                };
                println!("{output}");
            });
        }
    }
    Ok(())
}
