//! Sets up and observes the standby of a scenario's target.

use std::time::Duration;

use pindb_cluster::PinTarget;
use pindb_protocol::BatchIndex;
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_simulation::checkers::Version;
use pindb_simulation::{Operation, Settings, World};

use crate::support::*;

/// Each host has one standby host, and only the target's pages are prepared.
pub fn create_standby_settings(base: Settings) -> Settings {
    let mut settings = Settings { node_count: 12, site_count: 4, busy_entity_count: 1, ..base };
    settings.cluster.standby_hosts = 1;
    settings
}

pub fn check_standby_scenario(seed_count: u64, scenario: impl AsyncFn(&World, &Target, usize)) {
    check_configured_standby_scenario(seed_count, &create_standby_settings(Settings::default()), scenario);
}

/// Runs `scenario` without background traffic, and passes it the target's standby, which has caught up. The target
/// is pinned to a host whose standby is not one of its relays, so that the faults of the two roles are separate.
pub fn check_configured_standby_scenario(
    seed_count: u64,
    settings: &Settings,
    scenario: impl AsyncFn(&World, &Target, usize),
) {
    for seed in 0..seed_count {
        check_scenario_once(seed, settings.clone(), async |world, first_target| {
            *world.traffic.lock() = None;
            sleep_ms(5000).await;
            let find_host = |key| {
                let (owner, _, relays) = world.find_owner(key)?;
                let is_suitable =
                    owner != first_target.owner.node_index && !relays.contains(&world.find_standby(key)?);
                is_suitable.then_some(owner)
            };
            let target = first_target.move_to(world.keys.iter().find_map(find_host).unwrap()).await;
            target.call_owner(Operation::Write { byte_count: 100 << 10 }).await.unwrap();
            let standby = target.wait_for_standby().await;
            assert!(!target.relays.contains(&standby));
            scenario(world, &target, standby).await;
        });
    }
}

pub async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep_ms(10).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(40), wait).await.is_ok(), "timed out: {description}");
}

/// The size of the node's open file of prepared pages, or 0.
pub fn get_prepared_bytes(world: &World, node_index: usize) -> usize {
    world.get_cache_disk(node_index).list_page_file_sizes().last().copied().flatten().unwrap_or(0)
}

/// This rises when the node drops its prepared pages and starts again, which would hide a wrong page.
pub fn count_page_files(world: &World, node_index: usize) -> usize {
    world.get_cache_disk(node_index).list_page_file_sizes().len()
}

pub fn restart_with_empty_cache(world: &World, node_index: usize) {
    world.cut_power(node_index);
    world.cache_disks.lock()[node_index] = Default::default();
    world.start_process(node_index);
}

#[derive(Debug, PartialEq, Eq)]
pub struct Takeover {
    pub successor: usize,
    pub version: Version,
    pub has_used_prepared_pages: bool,
}

impl Takeover {
    pub fn from_prepared_pages(successor: usize, version: Version) -> Self {
        Self { successor, version, has_used_prepared_pages: true }
    }

    pub fn from_archive(successor: usize, version: Version) -> Self {
        Self { successor, version, has_used_prepared_pages: false }
    }
}

impl Target {
    /// Pins the entity to a node, and returns once that node serves it.
    pub async fn move_to(&self, node_index: usize) -> Self {
        let process = self.world.get_process(node_index);
        let (key, pin) = (self.key.clone(), PinTarget::Node(process.context.instance.node_id.clone()));
        let set_pin =
            process.run_on_cluster(async move |cluster| cluster.set_entity_pin(&key, Some(pin)).await);
        set_pin.await.unwrap().unwrap();
        let has_moved = || self.world.find_owner(&self.key).is_some_and(|(owner, ..)| owner == node_index);
        wait_until("the entity moves", has_moved).await;
        Self::find(&self.world)
    }

    /// Returns the version after the last write.
    pub async fn write_repeatedly(&self, write_count: usize) -> Version {
        for _ in 1..write_count {
            self.call_owner(WRITE).await.unwrap();
        }
        self.call_owner(WRITE).await.unwrap()
    }

    pub async fn archive_log(&self) {
        self.owner.run_on_cluster(async |cluster| cluster.archive_log().await).await.unwrap().unwrap();
    }

    pub fn get_archived_index(&self) -> BatchIndex {
        self.world.simulator.objects.lock().get_log(self.log_id).archived_index
    }

    pub fn get_manifest(&self) -> PartitionManifest {
        let objects = self.world.simulator.objects.lock();
        objects.get_partition(objects.find_partition(&self.key).unwrap()).clone()
    }

    /// Archives the log, and returns the standby once it has prepared the entity's pages.
    pub async fn wait_for_standby(&self) -> usize {
        self.archive_log().await;
        let find_standby = || self.world.find_standby(&self.key);
        let is_prepared =
            || find_standby().is_some_and(|standby| get_prepared_bytes(&self.world, standby) > 0);
        wait_until("a standby prepares the pages", is_prepared).await;
        sleep_ms(1000).await;
        find_standby().unwrap()
    }

    /// Destroys the owner, and reads the entity from its successor.
    pub async fn fail_over(&self) -> Takeover {
        let count_restores = || self.world.simulator.get_count("prepared_restores");
        let previous_count = count_restores();
        self.world.destroy_node(self.owner.node_index);
        wait_until("a successor serves the entity", || self.world.find_owner(&self.key).is_some()).await;
        let successor = Self::find(&self.world);
        Takeover {
            successor: successor.owner.node_index,
            version: successor.call_owner(Operation::QuorumRead).await.unwrap(),
            has_used_prepared_pages: count_restores() > previous_count,
        }
    }
}
