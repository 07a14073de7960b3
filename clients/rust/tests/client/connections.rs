//! Silent nodes, stream limits and HTTP/1.1.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pindb_client::{ChangeQuery, Client, ClientConfig, Entity, Error, ErrorKind, Idempotency, Outcome};

use crate::scripted_node::{
    Reply, ScriptedNode, connect, create_client, reserve_closed_port, start_http1_node, start_node,
    start_slow_proxy, wait_until,
};

#[tokio::test]
async fn only_repeatable_calls_to_a_silent_owner_are_copied_to_the_standby() {
    let (owner, standby) = tokio::join!(start_node(&[Reply::Success]), start_node(&[Reply::Success]));
    owner.set_route(&owner.url, &standby.url);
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
async fn a_paused_owner_still_answers_a_call_that_was_copied() {
    let (owner, standby) = tokio::join!(start_node(&[Reply::Success]), start_node(&[Reply::None]));
    owner.set_route(&owner.url, &standby.url);
    let entity = connect(&owner.url);
    entity.call::<u32>("connect", ()).await.unwrap();
    for (index, reply, expected) in
        [(0, Reply::Success, Ok(7)), (1, Reply::Error(422, "not_applied"), Err(Outcome::Unknown))]
    {
        *owner.replies.lock() = vec![reply];
        owner.is_paused.send_replace(true);
        let resume_after_copy = async {
            wait_until(|| standby.count_requests() > index).await;
            owner.is_paused.send_replace(false);
        };
        let (result, ()) = tokio::join!(entity.call::<u32>("hold", ()), resume_after_copy);
        assert_eq!(result.map_err(|error| error.outcome), expected);
        let (original, copy) = (&owner.requests.lock()[index + 1], &standby.requests.lock()[index]);
        assert_eq!(original.headers["idempotency-key"], copy.headers["idempotency-key"]);
    }
}

#[tokio::test]
async fn a_proxy_may_have_a_path_prefix_and_lack_http2() {
    let proxy = start_http1_node(&[Reply::Success]).await;
    let entity = connect(&format!("{}/pindb/", proxy.url));
    entity.call_with_options::<u32>("hold", (), &Idempotency::None.into()).await.unwrap();
    assert_eq!(proxy.requests.lock()[0].uri, "/pindb/v1/entities/Flight~base64url/YS9iIMO8Pw/call/hold");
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

fn connect_with_attempt_timeout(url: &str, attempt_timeout: Duration) -> Entity {
    let client = Client::new(ClientConfig { attempt_timeout, ..ClientConfig::new([url], "token") });
    client.unwrap().get_entity("Flight", "a").unwrap()
}

#[tokio::test]
async fn a_call_leaves_the_connection_to_an_isolated_node() {
    for reply in [Reply::None, Reply::Error(503, "not_applied")] {
        let node = start_node(&[reply]).await;
        let entity = connect_with_attempt_timeout(&node.url, Duration::from_millis(500));
        let has_second_connection = || {
            let requests = node.requests.lock();
            let [first, last] = [requests.first(), requests.last()];
            first.map(|head| head.extensions.get::<SocketAddr>()) != last.map(|head| head.extensions.get())
        };
        tokio::select! {
            result = entity.call::<u32>("hold", ()) => panic!("the call ended with {result:?}"),
            () = wait_until(has_second_connection) => {}
        }
    }
}

#[tokio::test]
async fn further_copies_cancel_no_running_one_and_send_no_probe_to_the_only_url() {
    let node = start_http1_node(&[Reply::None, Reply::SuccessAtCount(3), Reply::None]).await;
    let entity = connect_with_attempt_timeout(&node.url, Duration::from_millis(500));
    assert_eq!(entity.read::<u32>("get", ()).await.unwrap(), 7);
    assert_eq!(node.probe_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn a_backlog_of_bodies_does_not_delay_another_entity() {
    let node = start_node(&[Reply::Success]).await;
    let (client, padding) = (create_client(&node.url), "x".repeat(500_000));
    let [hot, cold] = ["hot", "cold"].map(|name| client.get_entity("Flight", name).unwrap());
    hot.call::<u32>("connect", ()).await.unwrap();
    let backlog = join_all((0..80).map(|_| hot.call::<u32>("upload", [&padding])));
    let send_small_call = async {
        wait_until(|| node.count_requests() > 1).await;
        let start_count = node.count_requests();
        cold.call::<u32>("small", ()).await.unwrap();
        node.count_requests() - start_count
    };
    let (results, overtaking_count) = tokio::join!(backlog, send_small_call);
    assert!(results.iter().all(Result::is_ok) && overtaking_count < 30, "{overtaking_count}");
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
async fn no_copy_is_sent_during_the_upload_time_of_a_large_body() {
    let (owner, standby) = tokio::join!(start_node(&[Reply::Success]), start_node(&[Reply::Success]));
    owner.set_route(&owner.url, &standby.url);
    let entity = connect_with_attempt_timeout(&owner.url, Duration::from_millis(100));
    entity.call_with_options::<u32>("connect", (), &Idempotency::None.into()).await.unwrap();
    owner.is_paused.send_replace(true);
    let resume_owner = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        owner.is_paused.send_replace(false);
    };
    tokio::join!(entity.call::<u32>("upload", ["x".repeat(1_000_000)]), resume_owner).0.unwrap();
    assert_eq!((owner.count_requests(), standby.count_requests()), (2, 0));
}

#[tokio::test]
async fn a_copy_of_a_feed_request_replaces_the_previous_copy() {
    let node = start_node(&[Reply::PageAfterCancellation, Reply::None]).await;
    let config = ClientConfig::new([&node.url], "token");
    let client = Client::new(ClientConfig { attempt_timeout: Duration::from_millis(100), ..config }).unwrap();
    assert!(client.read_changes(&ChangeQuery::default()).await.unwrap().has_more);
}

#[tokio::test]
async fn a_large_body_is_copied_from_a_paused_owner() {
    let check_owner = async |owner: Arc<ScriptedNode>| {
        let standby = start_node(&[Reply::Success]).await;
        owner.set_route(&owner.url, &standby.url);
        let config =
            ClientConfig { timeout: Duration::from_hours(1), ..ClientConfig::new([&owner.url], "token") };
        let entity = Client::new(config).unwrap().get_entity("Flight", "a").unwrap();
        entity.call::<u32>("connect", ()).await.unwrap();
        owner.is_paused.send_replace(true);
        let call = entity.call::<u32>("upload", ["x".repeat(4_000_000)]);
        assert_eq!(tokio::time::timeout(Duration::from_secs(40), call).await.unwrap().unwrap(), 7);
    };
    let (node, http1_node) = tokio::join!(start_node(&[Reply::Success]), start_http1_node(&[Reply::Success]));
    tokio::join!(check_owner(node), check_owner(http1_node));
}

/// Returns an entity whose calls have a timeout of an hour, and its open connection.
async fn connect_with_long_timeout(url: &str) -> Entity {
    let config = ClientConfig { timeout: Duration::from_hours(1), ..ClientConfig::new([url], "token") };
    let client = Client::new(ClientConfig { attempt_timeout: Duration::from_secs(1), ..config }).unwrap();
    let entity = client.get_entity("Flight", "a").unwrap();
    entity.call_with_options::<u32>("connect", (), &Idempotency::None.into()).await.unwrap();
    entity
}

async fn upload_large_body(entity: &Entity, timeout: Duration) {
    let call = entity.call::<u32>("upload", ["x".repeat(4_000_000)]);
    assert_eq!(tokio::time::timeout(timeout, call).await.expect("no copy was answered").unwrap(), 7);
}

#[tokio::test]
async fn a_large_body_is_copied_from_a_paused_node_behind_a_load_balancer() {
    let node = start_node(&[Reply::Success]).await;
    node.has_load_balancer.store(true, Ordering::Relaxed);
    let entity = connect_with_long_timeout(&node.url).await;
    entity.call::<u32>("upload", ["x".repeat(100_000)]).await.unwrap();
    node.is_paused.send_replace(true);
    upload_large_body(&entity, Duration::from_secs(30)).await;
}

#[tokio::test]
async fn a_large_body_is_copied_from_a_node_that_pauses_after_the_upload() {
    let node = start_node(&[Reply::Success, Reply::None, Reply::Success]).await;
    node.has_load_balancer.store(true, Ordering::Relaxed);
    let entity = connect_with_long_timeout(&node.url).await;
    let pause_node = async {
        wait_until(|| node.count_requests() == 2).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        node.is_paused.send_replace(true);
    };
    tokio::join!(upload_large_body(&entity, Duration::from_secs(30)), pause_node);
}

#[tokio::test]
async fn a_large_body_is_copied_from_a_paused_node_behind_an_http_proxy() {
    let node = start_node(&[Reply::Success, Reply::None, Reply::Success]).await;
    upload_large_body(&connect_with_long_timeout(&node.url).await, Duration::from_secs(20)).await;
}

#[tokio::test]
async fn a_call_that_later_ones_overtake_is_copied_despite_a_backlog() {
    let node = start_node(&[Reply::None, Reply::PaddedSuccess]).await;
    let config = ClientConfig::new([start_slow_proxy(&node, 100_000).await], "token");
    let entity = Client::new(config).unwrap().get_entity("Flight", "a").unwrap();
    let download_repeatedly = async || {
        wait_until(|| node.count_requests() > 0).await;
        while entity.call::<u32>("download", ()).await.is_ok() {}
    };
    tokio::select! {
        _ = join_all((0..4).map(|_| download_repeatedly())) => panic!("the downloads have failed"),
        result = entity.call::<u32>("hold", ()) => assert_eq!(result.unwrap(), 7),
    }
}

#[tokio::test]
async fn a_call_is_copied_beside_a_backlog_without_later_calls() {
    let node = start_node(&[Reply::None, Reply::PaddedSuccess]).await;
    let config = ClientConfig::new([start_slow_proxy(&node, 100_000).await], "token");
    let entity = Client::new(config).unwrap().get_entity("Flight", "a").unwrap();
    // The responses take 16 s.
    let download_all = async {
        wait_until(|| node.count_requests() > 0).await;
        join_all((0..40).map(|_| entity.call::<u32>("download", ()))).await
    };
    tokio::select! {
        _ = download_all => {}
        _ = entity.call::<u32>("hold", ()) => {}
        () = tokio::time::sleep(Duration::from_secs(6)) => {}
    }
    assert!(node.count_requests() > 41, "no copy was sent");
}

#[tokio::test]
async fn a_call_is_copied_beside_downloads_that_are_not_queued() {
    let node = start_node(&[Reply::Success, Reply::None, Reply::PaddedSuccess]).await;
    let entity = connect_with_long_timeout(&node.url).await;
    let download_repeatedly = async {
        wait_until(|| node.count_requests() == 2).await;
        while entity.call::<u32>("download", ()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = download_repeatedly => panic!("a download has failed"),
        result = tokio::time::timeout(Duration::from_secs(30), entity.call::<u32>("hold", ())) => {
            assert_eq!(result.unwrap().unwrap(), 7);
        }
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
