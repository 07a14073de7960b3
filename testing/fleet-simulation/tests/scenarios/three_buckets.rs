//! Rounds on three buckets make progress when many nodes change the same manifests at once.

use pindb_fleet_simulation::{Fleet, FleetConfig, run_in_virtual_time};

use crate::support::{assert_within, build_config, is_converged};

const HOST_COUNT: usize = 24;
const SITE_COUNT: usize = 6;

#[test]
fn a_fleet_starts_and_survives_the_loss_of_a_site_with_or_without_its_first_bucket() {
    for is_hanging in [false, true] {
        run_in_virtual_time(async {
            let config = FleetConfig { has_three_buckets: true, ..build_config(HOST_COUNT, SITE_COUNT, 0) };
            let mut fleet = Fleet::start(config).await;
            if is_hanging {
                fleet.hang_bucket();
            }
            assert_within(&fleet, 20, "the cold start", is_converged).await;
            (0..HOST_COUNT).step_by(SITE_COUNT).for_each(|index| fleet.crash_node(index));
            assert_within(&fleet, 10, "the failover", is_converged).await;
        });
    }
}

#[test]
fn a_site_fails_over_during_the_replacement_of_a_bucket_and_another_one_with_the_new_bucket() {
    run_in_virtual_time(async {
        let config = FleetConfig { has_three_buckets: true, ..build_config(HOST_COUNT, SITE_COUNT, 0) };
        let mut fleet = Fleet::start(config).await;
        assert_within(&fleet, 20, "the cold start", is_converged).await;
        let replacement = tokio::spawn(fleet.replace_bucket(1));
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        assert!(!replacement.is_finished());
        (0..HOST_COUNT).step_by(SITE_COUNT).for_each(|index| fleet.crash_node(index));
        assert_within(&fleet, 10, "the failover during the replacement", is_converged).await;
        assert!(replacement.await.unwrap().manifest_count > HOST_COUNT as u64);
        fleet.hang_bucket();
        (1..HOST_COUNT).step_by(SITE_COUNT).for_each(|index| fleet.crash_node(index));
        assert_within(&fleet, 10, "the failover with the new bucket", is_converged).await;
    });
}
