//! Retries, routing and outcomes, against scripted nodes.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use axum::{Json, Router};
use parking_lot::Mutex;
use pindb_client::{Client, ClientConfig, Entity, ErrorKind, Idempotency, Outcome, SqlValue, Statement};
use serde_json::json;
use tokio::net::{TcpListener, TcpSocket};

#[derive(Clone)]
enum Reply {
    Success,
    Forwarded { owner_url: String },
    Error(u16, &'static str),
    ProxyError,
    None,
}

struct ScriptedNode {
    url: String,
    requests: Arc<Mutex<Vec<Parts>>>,
}

/// Starts a node that sends `replies` in order, and then repeats the last.
async fn start_node(replies: &[Reply]) -> ScriptedNode {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node =
        ScriptedNode { url: format!("http://{}", listener.local_addr().unwrap()), requests: Arc::default() };
    let (requests, replies) = (node.requests.clone(), replies.to_vec());
    let router = Router::new().fallback(async move |request: Request| {
        requests.lock().push(request.into_parts().0);
        let reply = replies[requests.lock().len().min(replies.len()) - 1].clone();
        let success = Json(json!({"result": 7, "sequence": 1}));
        match reply {
            Reply::Success => success.into_response(),
            Reply::Forwarded { owner_url } => ([("pindb-owner-url", owner_url)], success).into_response(),
            Reply::Error(status, outcome) => {
                let body = json!({"error": {"code": "scripted", "message": "scripted", "outcome": outcome}});
                (StatusCode::from_u16(status).unwrap(), Json(body)).into_response()
            }
            Reply::ProxyError => (StatusCode::BAD_GATEWAY, "<html>").into_response(),
            Reply::None => std::future::pending().await,
        }
    });
    tokio::spawn(async { axum::serve(listener, router).await });
    node
}

fn connect(url: &str) -> Entity {
    Client::new(ClientConfig::new([url], "token")).unwrap().get_entity("Flight", "a/b ü?").unwrap()
}

#[tokio::test]
async fn every_attempt_of_a_call_has_the_same_key() {
    let replies =
        [Reply::Error(503, "unknown"), Reply::None, Reply::Error(429, "not_applied"), Reply::Success];
    let node = start_node(&replies).await;
    let entity = connect(&node.url);
    assert_eq!(entity.call::<u32>("hold", ()).await.unwrap(), 7);
    entity.call::<u32>("hold", ()).await.unwrap();
    entity.read::<u32>("get", ()).await.unwrap();
    let requests = node.requests.lock();
    let keys: Vec<_> = requests.iter().map(|request| request.headers.get("idempotency-key")).collect();
    assert!(keys[0].is_some() && keys[..4].iter().all(|key| *key == keys[0]));
    assert_ne!(keys[4], keys[0]);
    assert_eq!(keys[5], None);
    assert_eq!(requests[0].uri, "/v1/entities/Flight/a%2Fb%20%C3%BC%3F/call/hold");
}

#[tokio::test]
async fn the_outcome_covers_all_attempts() {
    for (first_reply, expected) in [
        (Reply::Error(503, "not_applied"), Outcome::NotApplied),
        (Reply::Error(504, "unknown"), Outcome::Unknown),
        (Reply::ProxyError, Outcome::Unknown),
    ] {
        let node = start_node(&[first_reply, Reply::Error(422, "not_applied")]).await;
        let error = connect(&node.url).call::<u32>("hold", ()).await.unwrap_err();
        assert_eq!((error.kind, error.outcome), (ErrorKind::Application, expected));
        assert_eq!(node.requests.lock().len(), 2);
        assert_eq!(node.requests.lock()[0].headers["idempotency-key"], error.idempotency_key.unwrap());
    }
}

#[tokio::test]
async fn a_request_without_a_key_stops_at_an_unknown_outcome() {
    let node =
        start_node(&[Reply::Error(503, "not_applied"), Reply::Error(503, "unknown"), Reply::Success]).await;
    let error =
        connect(&node.url).call_with_options::<u32>("hold", (), &Idempotency::None.into()).await.unwrap_err();
    assert_eq!((error.outcome, node.requests.lock().len()), (Outcome::Unknown, 2));
}

#[tokio::test]
async fn calls_go_to_the_owner_until_it_fails() {
    let owner = start_node(&[Reply::Success, Reply::Success, Reply::Error(503, "not_applied")]).await;
    let seed = start_node(&[Reply::Forwarded { owner_url: owner.url.clone() }, Reply::Success]).await;
    let entity = connect(&seed.url);
    for _ in 0..5 {
        entity.call::<u32>("hold", ()).await.unwrap();
    }
    assert_eq!((seed.requests.lock().len(), owner.requests.lock().len()), (3, 3));
}

#[tokio::test]
async fn a_refused_connection_is_not_applied() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let seed =
        start_node(&[Reply::Forwarded { owner_url: format!("http://{}", socket.local_addr().unwrap()) }])
            .await;
    let entity = connect(&seed.url);
    for _ in 0..3 {
        entity.call_with_options::<u32>("hold", (), &Idempotency::None.into()).await.unwrap();
    }
    assert_eq!(seed.requests.lock().len(), 3);
}

#[tokio::test]
async fn a_client_that_does_not_wait_gives_up_on_an_unreachable_cluster() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let config = ClientConfig::new([format!("http://{}", socket.local_addr().unwrap())], "token");
    let client =
        Client::new(ClientConfig { waits_for_connection: false, timeout: Duration::MAX, ..config }).unwrap();
    let error = client.get_entity("Flight", "a").unwrap().call::<u32>("hold", ()).await.unwrap_err();
    assert_eq!((error.kind, error.outcome), (ErrorKind::Connection, Outcome::NotApplied));
}

#[test]
fn names_that_a_url_would_change_are_refused() {
    let client = Client::new(ClientConfig::new(["http://127.0.0.1:1"], "token")).unwrap();
    for name in ["", ".", ".."] {
        assert_eq!(client.get_entity("Flight", name).err().unwrap().kind, ErrorKind::InvalidRequest);
    }
}

#[test]
fn sql_values_are_exact_or_refused() {
    let values: Vec<SqlValue> = vec![
        i64::MIN.into(),
        1.0.into(),
        "1".into(),
        vec![0, 255].into(),
        SqlValue::Null,
        f64::NEG_INFINITY.into(),
    ];
    let text = serde_json::to_string(&values).unwrap();
    assert_eq!(text, r#"[-9223372036854775808,1.0,"1",{"$base64":"AP8="},null,{"$float":"-Infinity"}]"#);
    assert_eq!(serde_json::from_str::<Vec<SqlValue>>(&text).unwrap(), values);
    assert!(Statement::encode_request(&[Statement::new("SELECT ?").bind(f64::NAN)]).is_err());
}
