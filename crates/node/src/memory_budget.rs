//! Divides `node.memory_mib` among its uses, so that none of them can take another's share.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use pindb_flow_control::MemoryBudget;
use sysinfo::{CGroupLimits, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::NodeConfig;

/// The default budget, beyond its caches, of a local cluster's node, which shares its machine.
const LOCAL_NODE_MIB: u64 = 2048;
/// The buffers of an HTTP/1.1 connection with TLS take about 32 KiB.
const CONNECTIONS_PER_MIB: u64 = 32;

/// Lowers the limits in `config` to fit the node's budget, and returns the share of requests and unsent output.
pub(crate) fn apply_memory_budget(config: &mut NodeConfig) -> anyhow::Result<Arc<MemoryBudget>> {
    if config.simulation.is_some() {
        config.host.cache_mib = config.host.get_cache_mib();
    }
    if config.node.memory_mib == 0 {
        // The rest is for the kernel, whose page cache holds the spill files and the relay's log.
        config.node.memory_mib =
            read_memory_limit_mib().context("cannot read the memory limit; set node.memory_mib")? / 4 * 3;
        if config.simulation.is_some() {
            let local_mib = config.host.cache_mib + config.log.max_unarchived_mib + LOCAL_NODE_MIB;
            config.node.memory_mib = config.node.memory_mib.min(local_mib);
        }
    }
    let budget = MemoryBudget::new((divide_budget(config) as usize) << 20);
    pindb_storage::set_statement_memory_budget(budget.clone());
    pindb_javascript::set_free_memory_reader(read_free_bytes);
    Ok(budget)
}

/// Returns the machine's memory usage, and that of the process's cgroup if it has limits.
fn read_memory_usage() -> Option<(System, Option<CGroupLimits>)> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
    let limits = system.process(pid)?.cgroup_limits();
    Some((system, limits))
}

/// The memory that the process can still take from the machine and from its cgroup. File caches count as free.
fn read_free_bytes() -> Option<usize> {
    let (system, limits) = read_memory_usage().filter(|(system, _)| system.total_memory() > 0)?;
    let cgroup_bytes = limits.map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
    system.available_memory().min(cgroup_bytes).try_into().ok()
}

/// The machine's memory, or the lowest limit of the process's cgroup and its ancestors if that is lower.
fn read_memory_limit_mib() -> Option<u64> {
    let (system, limits) = read_memory_usage()?;
    let cgroup_bytes = limits.map_or(u64::MAX, |limits| limits.total_memory);
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let inherited_bytes =
        read_inherited_limit_bytes(Path::new("/sys/fs/cgroup"), &cgroups).unwrap_or(u64::MAX);
    Some(system.total_memory().min(cgroup_bytes).min(inherited_bytes) >> 20)
        .filter(|limit_mib| *limit_mib > 0)
}

/// `sysinfo` reports no limit for a cgroup (v2) without the memory controller, although those of its ancestors apply.
/// `cgroups` is the content of `/proc/self/cgroup`.
fn read_inherited_limit_bytes(mount_directory: &Path, cgroups: &str) -> Option<u64> {
    let cgroup = Path::new(cgroups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let read_limit = |path| std::fs::read_to_string(mount_directory.join(path).join("memory.max")).ok();
    cgroup.ancestors().filter_map(|path| read_limit(path)?.trim().parse().ok()).min()
}

/// Returns the MiB for requests and unsent output.
fn divide_budget(config: &mut NodeConfig) -> u64 {
    let memory_mib = config.node.memory_mib;
    if config.host.cache_mib == 0 {
        config.host.cache_mib = config.host.get_cache_mib().max(memory_mib / 4);
    }
    let (cache_mib, log_mib) = (&mut config.host.cache_mib, &mut config.log.max_unarchived_mib);
    let (requested_mib, max_mib) = (*cache_mib + *log_mib, memory_mib / 4 * 3);
    if requested_mib > max_mib {
        for limit_mib in [&mut *cache_mib, &mut *log_mib] {
            *limit_mib = (*limit_mib * max_mib).div_ceil(requested_mib);
        }
        tracing::warn!(
            memory_mib,
            cache_mib,
            log_mib,
            "lowered host.cache_mib and log.max_unarchived_mib to fit node.memory_mib"
        );
    }
    // The last quarter is half for client connections, and half for what is not counted, such as code and stacks.
    let remaining_mib = memory_mib.saturating_sub(*cache_mib + *log_mib);
    let javascript = &mut config.javascript;
    javascript.max_total_heap_mib = remaining_mib as usize / 2;
    javascript.max_heap_mib = javascript.max_heap_mib.min(javascript.max_total_heap_mib / 2);
    config.http.max_connections =
        config.http.max_connections.min((remaining_mib * CONNECTIONS_PER_MIB / 8) as usize);
    remaining_mib / 4
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cgroup_without_the_memory_controller_inherits_the_lowest_limit() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join("a/b/c/d")).unwrap();
        for (cgroup, limit) in [("a", "1000\n"), ("a/b", "2000\n"), ("a/b/c", "max\n")] {
            std::fs::write(directory.path().join(cgroup).join("memory.max"), limit).unwrap();
        }
        assert_eq!(read_inherited_limit_bytes(directory.path(), "1:cpu:/\n0::/a/b/c/d\n"), Some(1000));
        assert_eq!(read_inherited_limit_bytes(directory.path(), "0::/\n"), None);
    }

    #[test]
    fn the_shares_fit_the_budget() {
        for (memory_mib, expected) in [(2048, [512, 256, 640, 256, 320]), (512, [192, 192, 64, 32, 32])] {
            let mut config = NodeConfig::default();
            config.node.memory_mib = memory_mib;
            let message_mib = divide_budget(&mut config);
            let NodeConfig { host, log, javascript, .. } = config;
            let heap_mibs = [javascript.max_total_heap_mib, javascript.max_heap_mib].map(|mib| mib as u64);
            assert_eq!(
                [host.cache_mib, log.max_unarchived_mib, heap_mibs[0], heap_mibs[1], message_mib],
                expected
            );
        }
        assert!(read_memory_limit_mib().unwrap() > 256);
        assert!(read_free_bytes().unwrap() > 64 << 20);
    }
}
