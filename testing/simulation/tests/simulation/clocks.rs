//! Wall clocks that jump.

use pindb_simulation::{Settings, World};

use crate::support::*;

const YEAR_MS: i64 = 365 * 86_400_000;

fn assert_cluster_time(world: &World, expected_offset_ms: i64) {
    for node_index in world.list_nodes_except(&[]) {
        let time_ms = world.get_process(node_index).context.environment.get_wall_time_ms();
        let error_ms = time_ms as i64 - world.get_wall_time_ms() as i64 - expected_offset_ms;
        assert!(error_ms.abs() < 100, "the time of node {node_index} is wrong by {error_ms} ms");
    }
}

#[test]
fn cluster_time_ignores_one_clock_and_follows_a_majority() {
    check_scenario(Settings::default(), async |world, target| {
        *world.traffic.lock() = None;
        for step_ms in [2000, -4000, 3 * YEAR_MS, -6 * YEAR_MS] {
            target.owner.step_wall_clock(step_ms);
            assert_cluster_time(world, 0);
            sleep_ms(3000).await;
            assert_cluster_time(world, 0);
        }
        world.isolate_nodes(&[target.owner.node_index]);
        sleep_ms(12_000).await;
        assert_cluster_time(world, 0);
        world.clear_faults();
        for node_index in world.list_nodes_except(&[target.owner.node_index]) {
            world.get_process(node_index).step_wall_clock(60_000);
        }
        sleep_ms(20_000).await;
        assert_cluster_time(world, 60_000);
    });
}
