//! The intervals between a client's writes to one node. The clock advances only when a test advances it.

use std::sync::mpsc;
use std::time::Duration;

use futures::future::join_all;
use pindb_client::Entity;
use tokio::time::Instant;

use crate::scripted_node::{Reply, ScriptedNode, connect, start_node};

/// Opens the connection, lets the client learn that the node takes no batches, and pauses the clock. A blocking task
/// keeps tokio from advancing it, until the result is dropped or 60 s have passed.
async fn connect_and_pause_clock(node: &ScriptedNode) -> (Entity, mpsc::Sender<()>) {
    let entity = connect(&node.url);
    tokio::try_join!(entity.call::<u32>("connect", ()), entity.call::<u32>("connect", ())).unwrap();
    tokio::time::pause();
    let (sender, receiver) = mpsc::channel();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    (entity, sender)
}

/// Starts `call_count` calls that the node never answers, and returns once it has received them.
async fn start_unanswered_calls(node: &ScriptedNode, entity: &Entity, call_count: usize) {
    let (entity, expected_count) = (entity.clone(), node.count_requests() + call_count);
    tokio::spawn(tokio::task::unconstrained(async move {
        join_all((0..call_count).map(|_| entity.call::<u32>("wait", ()))).await
    }));
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while node.count_requests() < expected_count {
        assert!(std::time::Instant::now() < deadline, "{} of {expected_count} calls", node.count_requests());
        tokio::task::yield_now().await;
    }
}

fn create_replies(unanswered_count: usize) -> Vec<Reply> {
    [vec![Reply::Success; 2], vec![Reply::None; unanswered_count], vec![Reply::Success]].concat()
}

#[tokio::test]
async fn calls_are_sent_at_once_while_fewer_than_64_are_in_flight() {
    let node = start_node(&create_replies(32)).await;
    let (entity, _clock_guard) = connect_and_pause_clock(&node).await;
    let start_time = Instant::now();
    start_unanswered_calls(&node, &entity, 32).await;
    for index in 0..200 {
        entity.call::<u32>("hold", ()).await.unwrap();
        assert_eq!(start_time.elapsed(), Duration::ZERO, "call {index} has waited for a timer");
    }
}

#[tokio::test]
async fn a_call_waits_for_2_ms_while_128_are_in_flight() {
    let node = start_node(&create_replies(128)).await;
    let (entity, _clock_guard) = connect_and_pause_clock(&node).await;
    let start_time = Instant::now();
    start_unanswered_calls(&node, &entity, 128).await;
    let mut call = std::pin::pin!(entity.call::<u32>("hold", ()));
    // tokio rounds a timer up to the next millisecond, so 3 ms must pass in all.
    for step_us in [1900, 1100] {
        let real_delay = tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(200)));
        tokio::select! {
            _ = &mut call => panic!("the call was sent {:?} after the previous write", start_time.elapsed()),
            _ = real_delay => tokio::time::advance(Duration::from_micros(step_us)).await,
        }
    }
    call.await.unwrap();
    assert_eq!(start_time.elapsed(), Duration::from_millis(3));
}
