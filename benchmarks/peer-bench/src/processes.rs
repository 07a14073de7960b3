//! A peer's server processes and their data directory.

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

/// `pindb bench --local` keeps its data here too, so all systems use the same disk.
pub const DATA_DIRECTORY: &str = ".pindb";
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping this stops the processes and deletes the directory.
pub struct Processes {
    children: Vec<(Child, Signal)>,
    directory: TempDir,
}

pub fn find_free_address() -> io::Result<SocketAddr> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()
}

pub fn generate_secret() -> String {
    format!("{:032x}", rand::random::<u128>())
}

pub fn run_to_completion(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {:?}", command.get_program()))?;
    ensure!(
        output.status.success(),
        "{:?} failed: {}",
        command.get_program(),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

/// Returns the number after `label` in a process's status file.
fn read_status_field(pid: u32, label: &str) -> Option<u32> {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .ok()?
        .lines()
        .find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok())
}

impl Processes {
    pub fn new() -> io::Result<Self> {
        fs::create_dir_all(DATA_DIRECTORY)?;
        Ok(Self { children: Vec::new(), directory: TempDir::with_prefix_in("peer-", DATA_DIRECTORY)? })
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn spawn(&mut self, command: &mut Command, stop_signal: Signal) -> anyhow::Result<()> {
        let log = fs::File::options().create(true).append(true).open(self.get_path("log"))?;
        let child =
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0).spawn();
        self.children
            .push((child.with_context(|| format!("cannot start {:?}", command.get_program()))?, stop_signal));
        Ok(())
    }

    pub async fn wait_until(&mut self, is_ready: impl AsyncFn() -> bool) -> anyhow::Result<()> {
        let start = Instant::now();
        while !is_ready().await {
            let are_running = self.children.iter_mut().all(|(child, _)| matches!(child.try_wait(), Ok(None)));
            ensure!(
                are_running && start.elapsed() < START_TIMEOUT,
                "a server did not start:\n{}",
                fs::read_to_string(self.get_path("log"))?
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Returns the servers and their child processes.
    fn list_pids(&self) -> impl Iterator<Item = u32> {
        let is_server = |pid: u32| self.children.iter().any(|(child, _)| child.id() == pid);
        let pids = fs::read_dir("/proc")
            .into_iter()
            .flatten()
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        pids.filter(move |&pid| is_server(pid) || read_status_field(pid, "PPid:").is_some_and(is_server))
    }

    pub fn read_cpu_seconds(&self) -> f64 {
        self.list_pids().filter_map(pindb_bench::read_process_cpu_seconds).sum()
    }

    pub fn read_resident_bytes(&self) -> u64 {
        self.list_pids()
            .filter_map(|pid| read_status_field(pid, "VmRSS:"))
            .map(|kib| u64::from(kib) << 10)
            .sum()
    }

    pub fn count_file_descriptors(&self) -> usize {
        self.list_pids().filter_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok()).flatten().count()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for (child, stop_signal) in self.children.iter_mut().rev() {
            if matches!(child.try_wait(), Ok(None))
                && kill_process_group(Pid::from_child(child), *stop_signal).is_ok()
            {
                drop(child.wait());
            }
        }
    }
}
