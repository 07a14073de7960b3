//! Loading and repairing routes.

use std::time::Duration;

use pindb_client::{Client, ClientConfig, Idempotency};
use serde_json::json;

use crate::scripted_node::{Reply, connect, create_client, reserve_closed_port, start_node};

#[tokio::test]
async fn the_first_call_to_each_entity_goes_to_its_owner() {
    let (seed, lower, upper) = tokio::join!(
        start_node(&[Reply::Success]),
        start_node(&[Reply::Success]),
        start_node(&[Reply::Success])
    );
    let partitions = json!([["0000000000000000", 0, null], ["8000000000000000", 1, 0]]);
    *seed.routes.lock() = Some(json!({"urls": [lower.url, upper.url], "partitions": partitions}));
    let (client, mut expected_counts) = (create_client(&seed.url), [0; 3]);
    for name in (0..50).map(|index| format!("MF{index}")) {
        client.get_entity("Flight", &name).unwrap().call::<u32>("hold", ()).await.unwrap();
        let hash = pindb_protocol::EntityKey::new("Flight", &name).unwrap().partition_hash();
        expected_counts[(hash >> 63) as usize] += 1;
    }
    assert_eq!([lower, upper, seed].map(|node| node.count_requests()), expected_counts);
}

#[tokio::test]
async fn without_a_table_a_forwarded_response_repairs_its_whole_partition() {
    let owner = start_node(&[Reply::Success]).await;
    let seed = start_node(&[Reply::Forwarded { owner_url: owner.url.clone() }]).await;
    seed.set_location(&owner.url);
    let client = create_client(&seed.url);
    for name in (0..200).map(|index| format!("MF{index}")) {
        client.get_entity("Flight", &name).unwrap().call::<u32>("hold", ()).await.unwrap();
    }
    assert!(seed.count_requests() < 10, "{}", seed.count_requests());
}

#[tokio::test]
async fn calls_go_to_the_owner_until_it_fails() {
    let owner = start_node(&[Reply::Success, Reply::Success, Reply::Error(503, "not_applied")]).await;
    let seed = start_node(&[Reply::Success]).await;
    seed.set_route(&owner.url, &seed.url);
    seed.set_location(&seed.url);
    let entity = connect(&seed.url);
    for _ in 0..200 {
        entity.call::<u32>("hold", ()).await.unwrap();
    }
    assert_eq!(seed.count_requests(), 198);
    assert!((3..10).contains(&owner.count_requests()), "{}", owner.count_requests());
}

#[tokio::test]
async fn a_call_follows_the_successor_of_an_owner_that_answers_only_pings() {
    let (owner, standby) = tokio::join!(start_node(&[Reply::None]), start_node(&[Reply::Success]));
    owner.set_route(&owner.url, &standby.url);
    standby.set_location(&standby.url);
    assert_eq!(connect(&owner.url).call::<u32>("hold", ()).await.unwrap(), 7);
    assert_eq!((owner.count_requests(), standby.count_requests()), (1, 1));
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

#[tokio::test]
async fn a_lookup_leaves_an_isolated_site_that_has_every_configured_url() {
    let (owner, standby, successor) =
        tokio::join!(start_node(&[Reply::None]), start_node(&[Reply::None]), start_node(&[Reply::Success]));
    let partitions = json!([["0", 0, 1], [format!("{:x}", u64::MAX), 2, null]]);
    for node in [&owner, &standby] {
        *node.routes.lock() =
            Some(json!({"urls": [owner.url, standby.url, successor.url], "partitions": partitions}));
    }
    successor.set_location(&successor.url);
    let (config, timeout) = (ClientConfig::new([&owner.url, &standby.url], "token"), Duration::from_mins(10));
    let client = Client::new(ClientConfig { attempt_timeout: timeout, timeout, ..config }).unwrap();
    assert_eq!(client.get_entity("Flight", "a").unwrap().call::<u32>("hold", ()).await.unwrap(), 7);
}
