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

fn read_parent_pid(pid: u32) -> Option<u32> {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .ok()?
        .lines()
        .find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}

impl Processes {
    /// The directory is beside those of `pindb bench --local`, on the same disk.
    pub fn new() -> io::Result<Self> {
        fs::create_dir_all(".pindb")?;
        Ok(Self { children: Vec::new(), directory: TempDir::with_prefix_in("peer-", ".pindb")? })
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

    /// Returns the CPU time of the servers and their child processes.
    pub fn read_cpu_seconds(&self) -> f64 {
        let is_server = |pid: u32| self.children.iter().any(|(child, _)| child.id() == pid);
        let pids = fs::read_dir("/proc")
            .into_iter()
            .flatten()
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        pids.filter(|&pid| is_server(pid) || read_parent_pid(pid).is_some_and(is_server))
            .filter_map(pindb_bench::read_process_cpu_seconds)
            .sum()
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
