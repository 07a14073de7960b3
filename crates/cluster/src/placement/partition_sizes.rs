//! Tells a host's relays how much work each of its partitions is, so that they can plan its failover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{LogId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::messages::{ReportSizes, send_message};
use crate::ownership::owned_log::OwnedLog;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An unchanged report is repeated this often, in case it was lost.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);
const REPORT_LIFETIME: Duration = Duration::from_secs(100);
/// A smaller change of an entity count or of a rate does not cause a report.
const MIN_REPORTED_CHANGE: u32 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartitionSize {
    pub entity_count: u32,
    pub calls_per_second: u32,
}

pub(crate) type PartitionSizes = BTreeMap<PartitionId, PartitionSize>;

impl PartitionSize {
    fn is_similar(self, other: Self) -> bool {
        let is_near = |left: u32, right: u32| left.abs_diff(right) < MIN_REPORTED_CHANGE.max(left / 4);
        is_near(self.entity_count, other.entity_count)
            && is_near(self.calls_per_second, other.calls_per_second)
    }
}

/// The latest report about each log that this node relays, with the time of its arrival.
#[derive(Default)]
pub(crate) struct ReportedSizes(Mutex<BTreeMap<LogId, (Duration, PartitionSizes)>>);

impl ReportedSizes {
    pub fn insert_report(&self, ReportSizes { log_id, sizes }: ReportSizes, now: Duration) {
        let mut reports = self.0.lock();
        reports.retain(|_, (time, _)| now < *time + REPORT_LIFETIME);
        reports.insert(log_id, (now, sizes));
    }

    pub fn get_sizes(&self, log_id: LogId) -> PartitionSizes {
        self.0.lock().get(&log_id).map(|(_, sizes)| sizes.clone()).unwrap_or_default()
    }
}

pub(crate) fn measure_partitions(owned: &OwnedLog) -> PartitionSizes {
    let loads = owned.host.get_partition_loads().into_iter();
    loads
        .map(|load| {
            let entity_count = owned.count_entities(load.partition) as u32;
            (load.partition, PartitionSize { entity_count, calls_per_second: load.calls_per_second as u32 })
        })
        .collect()
}

pub(crate) async fn report_partition_sizes(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let (mut reported_sizes, mut informed_relays) = (PartitionSizes::new(), Vec::new());
    let mut report_time = membership.get_time();
    loop {
        membership.sleep_with_jitter(CHECK_INTERVAL).await;
        let (sizes, relays) = (measure_partitions(&owned), cluster.get_relays());
        let is_similar = sizes.keys().eq(reported_sizes.keys())
            && std::iter::zip(reported_sizes.values(), sizes.values()).all(|(old, new)| old.is_similar(*new));
        if is_similar && relays == informed_relays && membership.get_time() < report_time + REPEAT_INTERVAL {
            continue;
        }
        for relay in &relays {
            send_message(
                &membership.context,
                relay,
                ReportSizes { log_id: owned.log_id(), sizes: sizes.clone() },
            );
        }
        (reported_sizes, informed_relays, report_time) = (sizes, relays, membership.get_time());
    }
}
