//! Derives the limits of the spill files and of the disk cache from the disk space of the data directory.

use crate::NodeConfig;

/// The size that is assumed for a file system that reports none.
const ASSUMED_DISK_MIB: u64 = 64 << 10;
/// Each spilled page of 4 KiB takes 24 bytes of memory, so this ratio spends up to a tenth of the memory budget.
const MAX_SPILL_TO_MEMORY_RATIO: u64 = 16;
/// `MAX_SPILL_TO_MEMORY_RATIO` never limits the spill files to less than this.
const MIN_SPILL_LIMIT_MIB: u64 = 32 << 10;

/// Replaces the limits that are 0. `node.memory_mib` must have its final value.
pub(crate) fn apply_disk_budget(config: &mut NodeConfig) {
    if config.node.disk_mib > 0 {
        return divide_quota(config);
    }
    let usage = rustix::fs::statvfs(&config.node.data_directory).ok();
    let disk_mib =
        usage.map(|usage| (usage.f_blocks * usage.f_frsize) >> 20).filter(|&size_mib| size_mib > 0);
    divide_disk(config, disk_mib.unwrap_or(ASSUMED_DISK_MIB));
}

/// The free space does not show a quota, so the limits cannot overlap. An eighth remains for imports and exports.
fn divide_quota(config: &mut NodeConfig) {
    let quota_mib = config.node.disk_mib;
    config.relay.max_disk_mib = config.relay.max_disk_mib.min(quota_mib / 4);
    let share_mib = (quota_mib - quota_mib / 8 - config.relay.max_disk_mib) / 2;
    divide_disk(config, quota_mib);
    for limit_mib in [&mut config.archive.disk_cache_mib, &mut config.host.spill_mib] {
        *limit_mib = share_mib.min(*limit_mib);
    }
}

fn divide_disk(config: &mut NodeConfig, disk_mib: u64) {
    if config.archive.disk_cache_mib == 0 {
        config.archive.disk_cache_mib = disk_mib.div_ceil(2);
    }
    if config.host.spill_mib == 0 {
        let max_mib =
            config.node.memory_mib.saturating_mul(MAX_SPILL_TO_MEMORY_RATIO).max(MIN_SPILL_LIMIT_MIB);
        config.host.spill_mib = (disk_mib * 3).div_ceil(4).min(max_mib);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_fit_a_quota_together() {
        for (quota_gib, expected_gib) in [(16, [4, 5, 5]), (64, [8, 24, 24])] {
            let mut config = NodeConfig::default();
            config.node.disk_mib = quota_gib << 10;
            apply_disk_budget(&mut config);
            let limits = [config.relay.max_disk_mib, config.archive.disk_cache_mib, config.host.spill_mib];
            assert_eq!(limits.map(|limit_mib| limit_mib >> 10), expected_gib);
        }
    }

    #[test]
    fn the_limits_follow_the_disk_and_the_memory() {
        for (disk_gib, memory_gib, expected_gib) in
            [(32, 12, [16, 24]), (2000, 12, [1000, 192]), (100, 1, [50, 32])]
        {
            let mut config = NodeConfig::default();
            config.node.memory_mib = memory_gib << 10;
            divide_disk(&mut config, disk_gib << 10);
            assert_eq!([config.archive.disk_cache_mib >> 10, config.host.spill_mib >> 10], expected_gib);
        }
    }
}
