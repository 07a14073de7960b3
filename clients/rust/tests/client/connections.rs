//! Silent nodes, stream limits and HTTP/1.1.

use std::time::Duration;

use futures::future::join_all;
use pindb_client::{ErrorKind, Idempotency, Outcome, RequestOptions};

use crate::scripted_node::{
    Reply, STREAM_LIMIT, connect, create_client, start_http1_node, start_node, wait_until,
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
async fn one_backlog_waits_in_the_client_and_delays_no_other_entity() {
    let node = start_node(&[Reply::None]).await;
    let client = create_client(&node.url);
    let [hot, cold] = ["hot", "cold"].map(|name| client.get_entity("Flight", name).unwrap());
    let check_other_calls = async {
        wait_until(|| node.count_requests() == STREAM_LIMIT as usize / 2).await;
        *node.replies.lock() = vec![Reply::Success];
        cold.call::<u32>("hold", ()).await.unwrap();
        let options =
            RequestOptions { timeout: Some(Duration::from_millis(100)), ..RequestOptions::default() };
        hot.call_with_options::<u32>("hold", (), &options).await.unwrap_err()
    };
    tokio::select! {
        _ = join_all((0..1000).map(|_| hot.call::<u32>("hold", ()))) => panic!("the backlog has ended"),
        error = check_other_calls => {
            assert_eq!((error.kind, error.outcome), (ErrorKind::Overloaded, Outcome::NotApplied));
        }
    }
}

#[tokio::test]
async fn a_proxy_may_have_a_path_prefix_and_lack_http2() {
    let proxy = start_http1_node(&[Reply::Success]).await;
    let entity = connect(&format!("{}/pindb/", proxy.url));
    entity.call_with_options::<u32>("hold", (), &Idempotency::None.into()).await.unwrap();
    assert_eq!(proxy.requests.lock()[0].uri, "/pindb/v1/entities/Flight/a%2Fb%20%C3%BC%3F/call/hold");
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
