//! Retries, their budget, and outcomes.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use pindb_client::{
    ChangeQuery, Client, ClientConfig, ErrorKind, Idempotency, Method, Outcome, SqlValue, Statement,
};

use crate::scripted_node::{
    Reply, connect, create_client, reserve_closed_port, start_http1_node, start_node, wait_until,
};

#[tokio::test]
async fn every_attempt_of_a_call_has_the_same_key() {
    let replies =
        [Reply::Error(503, "unknown"), Reply::None, Reply::Error(429, "not_applied"), Reply::Success];
    let node = start_node(&replies).await;
    let client = Client::new(ClientConfig::new([&node.url], "token")).unwrap();
    let entity = client.get_entity("Flight", "a/b ü?").unwrap();
    assert_eq!(entity.call::<u32>("hold", ()).await.unwrap(), 7);
    entity.call::<u32>("hold", ()).await.unwrap();
    entity.read::<u32>("get", ()).await.unwrap();
    let requests = node.requests.lock();
    let keys: Vec<_> = requests.iter().map(|request| request.headers.get("idempotency-key")).collect();
    assert!(keys[0].is_some() && keys[..4].iter().all(|key| *key == keys[0]));
    assert_ne!(keys[4], keys[0]);
    assert_eq!(keys[5], None);
    assert_eq!(requests[0].uri.path(), "/v1/entities/Flight~base64url/YS9iIMO8Pw/call/hold");
}

#[tokio::test]
async fn a_refused_time_corrects_later_keys_and_replaces_a_key_that_has_not_run() {
    for (first_outcome, is_replaced) in [("not_applied", true), ("unknown", false)] {
        let node = start_node(&[
            Reply::Error(503, first_outcome),
            Reply::ClockSkew(1_000_000_000_000),
            Reply::Success,
        ])
        .await;
        let entity = connect(&node.url);
        assert_eq!(entity.call::<u32>("hold", ()).await.is_ok(), is_replaced);
        entity.call::<u32>("hold", ()).await.unwrap();
        let requests = node.requests.lock();
        assert_eq!(requests.len(), 3 + usize::from(is_replaced));
        for (index, request) in requests.iter().enumerate() {
            let key = request.headers["idempotency-key"].to_str().unwrap();
            assert_eq!((key.len(), key.starts_with("pindb:10000000")), (52, index >= 2), "{key}");
        }
    }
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
        assert_eq!(error.exception.unwrap()["name"], "SoldOutError");
        assert_eq!(node.requests.lock().len(), 2);
        assert_eq!(node.requests.lock()[0].headers["idempotency-key"], error.idempotency_key.unwrap());
    }
}

#[tokio::test]
async fn a_refusal_does_not_resolve_an_earlier_request_with_the_same_key() {
    let node = start_node(&[Reply::Error(401, "not_applied")]).await;
    for (idempotency, expected) in [
        (Idempotency::Key("a".into()), Outcome::Unknown),
        (Idempotency::NewKey("b".into()), Outcome::NotApplied),
    ] {
        let result = connect(&node.url).call_with_options::<u32>("hold", (), &idempotency.into()).await;
        assert_eq!(result.unwrap_err().outcome, expected);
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
async fn an_outage_causes_few_retries_and_fails_no_call() {
    const CALL_COUNT: usize = 3000;
    let (node, start_time) = (start_node(&[Reply::Error(503, "not_applied")]).await, Instant::now());
    let entity = connect(&node.url);
    let end_outage = async {
        wait_until(|| node.count_requests() >= CALL_COUNT).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        *node.replies.lock() = vec![Reply::Success];
        let budget = 100 + CALL_COUNT / 10 + (10.0 * start_time.elapsed().as_secs_f64()) as usize;
        assert!(node.count_requests() <= CALL_COUNT + budget + 1, "{}", node.count_requests());
    };
    tokio::join!(try_join_all((0..CALL_COUNT).map(|_| entity.call::<u32>("hold", ()))), end_outage)
        .0
        .unwrap();
}

#[tokio::test]
async fn a_client_that_does_not_wait_gives_up_on_an_unreachable_cluster() {
    let (url, _socket) = reserve_closed_port();
    let config = ClientConfig::new([url], "token");
    let client =
        Client::new(ClientConfig { waits_for_connection: false, timeout: Duration::MAX, ..config }).unwrap();
    let error = client.get_entity("Flight", "a").unwrap().call::<u32>("hold", ()).await.unwrap_err();
    assert_eq!((error.kind, error.outcome), (ErrorKind::Connection, Outcome::NotApplied));
}

#[test]
fn names_that_a_url_would_change_are_encoded_or_refused() {
    let client = Client::new(ClientConfig::new(["http://127.0.0.1:1"], "token")).unwrap();
    for (class, name) in [("Flight", ""), (".", "a"), ("..", "a")] {
        assert_eq!(client.get_entity(class, name).err().unwrap().kind, ErrorKind::InvalidRequest);
    }
    for (name, encoded_name) in [
        (".", "Lg"),
        ("..", "Li4"),
        ("x/../y", "eC8uLi95"),
        ("\\", "XA"),
        ("%2F", "JTJG"),
        ("/??>", "Lz8_Pg"),
    ] {
        let path = pindb_client::format_entity_path("Flight", name).unwrap();
        assert_eq!(path, format!("/v1/entities/Flight~base64url/{encoded_name}"));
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

#[tokio::test]
async fn no_copy_is_sent_while_a_response_arrives() {
    for node in [start_node(&[Reply::SlowBody]).await, start_http1_node(&[Reply::SlowBody]).await] {
        let config = ClientConfig {
            attempt_timeout: Duration::from_secs(1),
            ..ClientConfig::new([&node.url], "token")
        };
        let entity = Client::new(config).unwrap().get_entity("Flight", "a").unwrap();
        assert_eq!(entity.read::<u32>("get", ()).await.unwrap(), 7);
        assert_eq!(node.count_requests(), 1);
    }
}

#[tokio::test]
async fn a_refusal_is_not_applied_only_if_no_proxy_can_have_repeated_the_request() {
    for (is_advertised, urls_never_repeat, expected) in [
        (false, false, Outcome::Unknown),
        (true, false, Outcome::NotApplied),
        (false, true, Outcome::NotApplied),
    ] {
        let node = start_node(&[Reply::Error(401, "not_applied")]).await;
        if is_advertised {
            node.set_route(&node.url, &node.url);
        }
        let config = ClientConfig { urls_never_repeat, ..ClientConfig::new([&node.url], "token") };
        let client = Client::new(config).unwrap();
        let entity = client.get_entity("Flight", "a").unwrap();
        for idempotency in [Idempotency::GeneratedKey, Idempotency::NewKey("a".into()), Idempotency::None] {
            let result = entity.call_with_options::<u32>("hold", (), &idempotency.into()).await;
            assert_eq!(result.unwrap_err().outcome, expected);
        }
        assert_eq!(node.requests.lock()[0].headers["pindb-outcome"], "request");
        assert_eq!(entity.read::<u32>("get", ()).await.unwrap_err().outcome, Outcome::NotApplied);

        let build_request = || client.build_request(Method::POST, "/v1/entities/Flight/a/sql");
        let expected = if urls_never_repeat { Outcome::NotApplied } else { Outcome::Unknown };
        assert_eq!(client.send_request(build_request()).await.unwrap_err().outcome, expected);
        let result = client.send_until_accepted(|| Ok::<_, pindb_client::Error>(build_request())).await;
        assert_eq!(result.unwrap_err().outcome, expected);
    }
}

#[tokio::test]
async fn a_refusal_through_a_proxy_is_retried_but_stays_unknown() {
    let node = start_node(&[Reply::Error(429, "not_applied"), Reply::Error(422, "not_applied")]).await;
    let entity =
        Client::new(ClientConfig::new([&node.url], "token")).unwrap().get_entity("Flight", "a").unwrap();
    let error = entity.call_with_options::<u32>("hold", (), &Idempotency::None.into()).await.unwrap_err();
    assert_eq!((error.kind, error.outcome), (ErrorKind::Application, Outcome::Unknown));
}

#[tokio::test]
async fn a_follower_requests_small_pages_after_a_timeout() {
    let node = start_node(&[Reply::FinalTimeout, Reply::Page]).await;
    let query = ChangeQuery { limit: Some(3), ..ChangeQuery::default() };
    let mut follower = create_client(&node.url).follow_changes(query);
    for expected_limit in ["1", "2", "3"] {
        assert_eq!(follower.read_page().await.unwrap().cursor, expected_limit);
    }
}
