//! Requests without a key and streamed ones, which only this client has, beside silent and dead nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pindb_client::{Client, ClientConfig, Error, ErrorKind, Idempotency, Outcome};

use crate::scripted_node::{Reply, connect, create_client, reserve_closed_port, start_node};

#[tokio::test]
async fn only_repeatable_calls_to_a_silent_owner_are_copied_to_the_standby() {
    let (owner, standby) = tokio::join!(start_node(&[Reply::Success]), start_node(&[Reply::Success]));
    owner.set_route(&owner.url, &standby.url);
    standby.set_route(&owner.url, &standby.url);
    let (entity, options) = (connect(&owner.url), Idempotency::None.into());
    entity.call::<u32>("connect", ()).await.unwrap();
    owner.is_paused.send_replace(true);
    let send_repeatable_calls = async {
        tokio::try_join!(entity.call::<u32>("hold", ()), entity.read::<u32>("get", ())).unwrap();
        owner.is_paused.send_replace(false);
    };
    tokio::join!(entity.call_with_options::<u32>("unkeyed", (), &options), send_repeatable_calls).0.unwrap();
    assert_eq!(standby.count_requests(), 2);
    entity.call::<u32>("resumed", ()).await.unwrap();
    assert_eq!(standby.count_requests(), 2);
}

#[tokio::test]
async fn a_refused_stream_counts_as_sent() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
        while let Some(Ok((_, mut response))) = connection.accept().await {
            response.send_reset(h2::Reason::REFUSED_STREAM);
        }
    });
    let result = create_client(&url).request_json::<()>(http::Method::POST, "/v1/tokens", None).await;
    assert_eq!(result.unwrap_err().outcome, Outcome::Unknown);
}

#[tokio::test]
async fn a_streamed_request_avoids_dead_and_paused_hosts() {
    let (closed_url, _socket) = reserve_closed_port();
    let (node, paused_node) = tokio::join!(start_node(&[Reply::Success]), start_node(&[Reply::Success]));
    paused_node.is_paused.send_replace(true);
    let client = Client::new(ClientConfig::new([&closed_url, &paused_node.url, &node.url], "token")).unwrap();
    let build_request =
        || Ok::<_, Error>(client.build_request(http::Method::POST, "/").timeout(Duration::from_secs(10)));
    for _ in 0..10 {
        client.send_until_accepted(build_request).await.unwrap();
    }
}

#[tokio::test]
async fn a_streamed_request_fails_when_its_host_stays_silent() {
    let node = start_node(&[Reply::None]).await;
    let config =
        ClientConfig { timeout: Duration::from_secs(2), ..create_client(&node.url).get_config().clone() };
    let client = Client::new(config).unwrap();
    node.is_paused.send_replace(true);
    let response =
        client.send_until_accepted(|| Ok::<_, Error>(client.build_request(http::Method::POST, "/")));
    let error = tokio::time::timeout(Duration::from_secs(30), response).await.unwrap().unwrap_err();
    assert_eq!((error.kind, error.outcome), (ErrorKind::Timeout, Outcome::Unknown));
}

#[tokio::test]
async fn a_streamed_read_is_repeated_after_an_unknown_outcome() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = create_client(&format!("http://{}", listener.local_addr().unwrap()));
    let is_repeated = Arc::new(AtomicBool::new(false));
    let respond = async move || match is_repeated.swap(true, Ordering::Relaxed) {
        true => http::StatusCode::OK,
        false => http::StatusCode::BAD_GATEWAY,
    };
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/", axum::routing::get(respond))).into_future(),
    );
    client
        .send_until_accepted(|| Ok::<_, Error>(client.build_request(http::Method::GET, "/")))
        .await
        .unwrap();
}

#[tokio::test]
async fn calls_without_a_key_use_the_load_balancer_if_the_nodes_refuse_or_ignore_connections() {
    let (closed_url, _socket) = reserve_closed_port();
    let (proxy, silent_node) = tokio::join!(start_node(&[Reply::Success]), start_node(&[Reply::Success]));
    silent_node.is_paused.send_replace(true);
    for (owner_url, standby_url) in [(&closed_url, &silent_node.url), (&silent_node.url, &closed_url)] {
        proxy.set_route(owner_url, standby_url);
        let entity = connect(&proxy.url);
        for _ in 0..3 {
            entity.call_with_options::<u32>("hold", (), &Idempotency::None.into()).await.unwrap();
        }
    }
    silent_node.is_paused.send_replace(false);
    connect(&silent_node.url).call::<u32>("hold", ()).await.unwrap();
    assert_eq!((proxy.count_requests(), silent_node.count_requests()), (6, 1));
}
