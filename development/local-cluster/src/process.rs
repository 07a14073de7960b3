//! A child process that is reaped when it exits and never outlives its parent.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::LocalClusterError;

const LOG_TAIL_BYTES: u64 = 2_000;
const MAX_PENDING_SIGNALS: usize = 64;

/// Dropping it kills the process.
pub struct ChildProcess {
    pub name: String,
    pub command: Vec<String>,
    pub pid: u32,
    pub log_path: PathBuf,
    stop_sender: oneshot::Sender<Duration>,
    signal_sender: mpsc::Sender<Signal>,
    supervisor: AbortOnDropHandle<()>,
}

impl ChildProcess {
    /// Starts `command`, with its output appended to `<name>.log` in `log_directory`. On Linux the kernel kills
    /// the child when the calling thread ends, which covers a parent that is itself killed.
    pub fn spawn(name: &str, command: Vec<String>, log_directory: &Path) -> Result<Self, LocalClusterError> {
        let log_path = log_directory.join(format!("{name}.log"));
        let open_log = || {
            File::options()
                .create(true)
                .append(true)
                .open(&log_path)
                .map_err(LocalClusterError::wrap_io("open", &log_path))
        };
        let mut builder = Command::new(&command[0]);
        builder
            .args(&command[1..])
            .stdin(Stdio::null())
            .stdout(open_log()?)
            .stderr(open_log()?)
            .kill_on_drop(true);
        // Ctrl-C must reach only the parent, which stops the nodes before the object store.
        builder.process_group(0);
        #[cfg(target_os = "linux")]
        kill_on_parent_death(&mut builder);
        let child = builder.spawn().map_err(LocalClusterError::wrap_io("start", Path::new(&command[0])))?;
        let pid = child.id().expect("the child has not been awaited");
        let (stop_sender, stop_receiver) = oneshot::channel();
        let (signal_sender, signals) = mpsc::channel(MAX_PENDING_SIGNALS);
        let supervisor =
            tokio::spawn(supervise_child(child, name.to_owned(), log_path.clone(), stop_receiver, signals));
        Ok(Self {
            name: name.to_owned(),
            command,
            pid,
            log_path,
            stop_sender,
            signal_sender,
            supervisor: AbortOnDropHandle::new(supervisor),
        })
    }

    pub fn is_running(&self) -> bool {
        !self.supervisor.is_finished()
    }

    /// Has no effect if the process has exited.
    pub fn send_signal(&self, signal: Signal) {
        if let Err(mpsc::error::TrySendError::Full(_)) = self.signal_sender.try_send(signal) {
            tracing::warn!(
                "{} has {MAX_PENDING_SIGNALS} pending signals, so {signal:?} is dropped",
                self.name
            );
        }
    }

    /// Fails with the end of the log if the process has exited.
    pub fn check_running(&self) -> Result<(), LocalClusterError> {
        if self.is_running() {
            return Ok(());
        }
        let log_tail = read_file_tail(&self.log_path).unwrap_or_else(|error| error.to_string());
        Err(LocalClusterError::ProcessExited {
            name: self.name.clone(),
            log_path: self.log_path.clone(),
            log_tail,
        })
    }

    /// Sends SIGTERM and, after `timeout`, SIGKILL. Returns when the process has exited.
    pub async fn stop(self, timeout: Duration) {
        // Both fail only if the process has already exited.
        let _ = self.stop_sender.send(timeout);
        let _ = self.supervisor.await;
    }
}

#[cfg(target_os = "linux")]
fn kill_on_parent_death(builder: &mut Command) {
    let parent_pid = rustix::process::getpid();
    let request_signal = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if rustix::process::getppid() != Some(parent_pid) {
            return Err(rustix::io::Errno::SRCH.into());
        }
        Ok(())
    };
    // SAFETY: the closure makes two async-signal-safe system calls, and neither allocates nor takes a lock.
    unsafe { builder.pre_exec(request_signal) };
}

/// Only this task reaps and signals the child, so a signal never reaches a reused pid.
async fn supervise_child(
    mut child: Child,
    name: String,
    log_path: PathBuf,
    mut stop_receiver: oneshot::Receiver<Duration>,
    mut signals: mpsc::Receiver<Signal>,
) {
    let pid = child.id().and_then(|pid| Pid::from_raw(pid as i32)).expect("the child has not been awaited");
    let mut is_exit_expected = false;
    let timeout = loop {
        tokio::select! {
            status = child.wait() => {
                if !is_exit_expected {
                    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
                    tracing::warn!("{name} exited ({status}) and is not restarted; its log is {}", log_path.display());
                }
                return;
            }
            Some(signal) = signals.recv() => {
                is_exit_expected |= kill_process(pid, signal).is_ok() && [Signal::KILL, Signal::TERM].contains(&signal);
            }
            timeout = &mut stop_receiver => break timeout.unwrap_or_default(),
        }
    };
    // A paused process handles SIGTERM only after SIGCONT. SIGKILL follows if either fails.
    let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    if tokio::time::timeout(timeout, child.wait()).await.is_err()
        && let Err(error) = child.kill().await
    {
        tracing::warn!(%error, "cannot kill {name}");
    }
}

fn read_file_tail(path: &Path) -> std::io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut tail = Vec::new();
    file.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).trim().to_owned())
}
