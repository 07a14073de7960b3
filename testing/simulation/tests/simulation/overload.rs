//! The production entity runtime on hosts that are short of CPU time.

use pindb_simulation::{RuntimeSettings, Settings};
use tokio::task::JoinSet;

use crate::support::*;

const CALL_CPU_TIME_MS: u64 = 4;
const TICK_MS: u64 = 2;

#[test]
fn the_loss_of_a_site_at_70_percent_cpu_fails_no_call_to_the_survivors_entities() {
    let runtime =
        RuntimeSettings { host: Default::default(), request_memory_bytes: 256 << 20, read_fraction: 0.0 };
    let settings = Settings {
        node_count: 10,
        site_count: 5,
        entity_count: 600,
        cluster: Default::default(),
        runtime: Some(runtime),
        ..Settings::default()
    };
    check_scenario_once(0, settings, async |world, target| {
        *world.traffic.lock() = None;
        let (mut random, mut calls) = (world.simulator.fork_random(), JoinSet::new());
        let lost_nodes = world.settings.list_site_nodes(target.owner.node_index);
        let mut keys_by_node = vec![Vec::new(); world.settings.node_count];
        for key in &world.keys {
            keys_by_node[world.find_owner(key).expect("the entity has an owner").0].push(key);
        }
        for time_ms in (0..10_000).step_by(TICK_MS as usize) {
            if time_ms == 2000 {
                lost_nodes.iter().for_each(|node_index| world.cut_power(*node_index));
            }
            for (node_index, keys) in keys_by_node.iter().enumerate() {
                if random.f64() < 0.7 * TICK_MS as f64 / CALL_CPU_TIME_MS as f64 {
                    let key = keys[random.usize(..keys.len())].clone();
                    let call = world.send_slow_write(&mut random, key, CALL_CPU_TIME_MS, 30_000);
                    calls.spawn(async move { (node_index, time_ms, call.await) });
                }
            }
            sleep_ms(TICK_MS).await;
        }
        for (node_index, time_ms, result) in calls.join_all().await {
            assert!(
                lost_nodes.contains(&node_index) || result.is_ok(),
                "node {node_index} at {time_ms} ms: {result:?}"
            );
        }
    });
}
