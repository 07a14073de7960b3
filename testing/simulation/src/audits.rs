//! Checks that read a disk or the archive as a restarted node would.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::{Archive, ArchiveError, RestoreTarget};
use pindb_executor::{SeededEnvironment, TaskScope};
use pindb_protocol::{BootId, EntityKey, Sequence};
use pindb_relay::{DiskLimits, DiskLog};
use tokio::time::{sleep, timeout};

use crate::World;
use crate::checkers::{Version, Violation};
use crate::database::{Database, is_mergeable};
use crate::process::format_node_id;
use crate::run::MAX_VIRTUAL_TIME;
use crate::world::{AVAILABILITY_TIMEOUT, DISK_CAPACITY_BYTES, POLL_INTERVAL};

const MAX_AUDIT_INTERVAL_MS: u64 = 1500;

impl World {
    pub(crate) async fn run_disk_audits(self: Arc<Self>) {
        let mut random = fastrand::Rng::with_seed(self.simulator.seed);
        loop {
            sleep(Duration::from_millis(random.u64(0..MAX_AUDIT_INTERVAL_MS))).await;
            let node_index = random.usize(..self.settings.node_count);
            if let Err(violation) = self.audit_disk(node_index, || random.u64(..)).await {
                self.simulator.report_violation(format!("{violation} on node-{node_index}"));
            }
        }
    }

    /// Cuts the power of a copy of the disk, which must then still hold what the relay has acknowledged.
    async fn audit_disk(
        &self,
        node_index: usize,
        generate_random: impl FnMut() -> u64,
    ) -> Result<(), Violation> {
        let simulator = &self.simulator;
        let required = simulator
            .replication
            .lock()
            .list_required_batches(&format_node_id(node_index), &simulator.objects.lock());
        if required.is_empty() || self.is_damaged(node_index) {
            return Ok(());
        }
        simulator.increment_counter("disk_audits");
        let disk = self.get_disk(node_index).copy_disk();
        disk.lose_power(generate_random);
        self.repair_disk(&disk);
        let limits = DiskLimits {
            max_disk_bytes: DISK_CAPACITY_BYTES,
            min_free_bytes: 0,
            erasure_tick_count: u64::MAX,
        };
        let (environment, tasks) = (Arc::new(SeededEnvironment::new(0)), TaskScope::new_single_threaded());
        let describe_error = |error| format!("R2: {error}");
        let (disk_log, contents) =
            DiskLog::open(disk, limits, BootId(0), Some(Vec::new()), environment, tasks)
                .await
                .map_err(describe_error)?;
        if contents.boot_ids.is_empty() {
            return Err("R2: a power loss would make the disk look corrupt".into());
        }
        required.iter().try_for_each(|batches| {
            let stored = disk_log
                .read_batches(batches.log_id, batches.indexes.clone(), usize::MAX)
                .map_err(describe_error)?;
            batches.check_payloads(stored.iter().map(|batch| &batch.payload[..]))
        })
    }

    /// Checks that every write that is confirmed by now gets archived (P5).
    async fn wait_until_archived(&self) {
        let confirmed_indexes = self.simulator.replication.lock().list_confirmed_indexes();
        for (log_id, confirmed_index) in confirmed_indexes {
            let wait = async {
                while self.simulator.objects.lock().get_log(log_id).archived_index < confirmed_index {
                    sleep(POLL_INTERVAL).await;
                }
            };
            if timeout(AVAILABILITY_TIMEOUT, wait).await.is_err() {
                self.simulator.report_violation(format!("liveness: log {log_id} is not archived"));
            }
        }
    }

    /// One committed version of each page array, unless the retention window may have passed it.
    fn choose_retained_versions(&self) -> Vec<(EntityKey, Version)> {
        let max_age_ms =
            MAX_VIRTUAL_TIME.as_millis() as u64 + 2 * self.settings.max_wall_clock_offset_ms.unsigned_abs();
        if self.settings.archive.retention_seconds * 1000 < max_age_ms || self.settings.runtime.is_some() {
            return Vec::new();
        }
        let (histories, mut random) = (self.simulator.histories.lock(), self.simulator.fork_random());
        histories
            .iter()
            .filter_map(|(key, history)| Some((key.clone(), *random.choice(history.get_chain())?)))
            .collect()
    }

    /// Stops the cluster once its confirmed writes are archived. Then checks that every object that the manifests need
    /// is intact, and that point-in-time restores yield the versions that clients saw.
    pub(crate) async fn verify_archive(&self) {
        let versions = self.choose_retained_versions();
        self.heal_until(self.wait_until_archived()).await;
        self.simulator.counters.lock().insert("virtual_seconds", self.simulator.get_time().as_secs());
        self.simulator.list_processes().iter().for_each(|process| process.kill());
        *self.traffic.lock() = None;
        // Requests that are still in flight take effect first.
        sleep(Duration::from_secs(15)).await;
        let (environment, tasks) = (Arc::new(SeededEnvironment::new(0)), TaskScope::new_single_threaded());
        let store = self.connect_object_store(self.settings.node_count);
        let archive = Archive::new(store, self.settings.archive.clone(), environment, tasks);
        for (key, version) in versions {
            let partition =
                self.simulator.objects.lock().find_partition(&key).expect("the entity was written");
            let restored = archive
                .restore_entity_at(partition, &key, RestoreTarget::Sequence(Sequence(version.sequence)))
                .await;
            if let Err(ArchiveError::Invalid(message)) = &restored
                && message.contains("the nearest sequences are")
            {
                assert!(is_mergeable(version.sequence) && is_mergeable(version.sequence + 1), "{message}");
                self.simulator.increment_counter("restores_inside_ranges");
                continue;
            }
            let database = Database::load(restored.expect("a retained version can be restored")).await;
            assert_eq!(
                database.map(|database| database.version),
                Ok(version),
                "point-in-time restore of {key}"
            );
            self.simulator.increment_counter("point_in_time_restores");
        }
        match archive.verify_contents(|_, _| {}).await {
            Ok(report) if report.problems.is_empty() => {}
            result => self.simulator.report_violation(format!("the archive does not verify: {result:?}")),
        }
    }
}
