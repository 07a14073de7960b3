//! The outcomes of the kinds of request that only this client has, and its checks of names and values.

use std::time::Duration;

use pindb_client::{Client, ClientConfig, ErrorKind, Idempotency, Method, Outcome, SqlValue, Statement};

use crate::scripted_node::{Reply, connect, reserve_closed_port, start_node};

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
