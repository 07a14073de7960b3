//! A `pindb dev` cluster in a temporary directory.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_client::{Client, ClusterFile, Entity, NodeProcess};
use reqwest::{Method, RequestBuilder};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::{AsRawFd, OwnedFd};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{CommandOutput, TEST_TIMEOUT, create_command, run_command, send_request, wait_until};

const DEV: &str = "dev";
const PRINTED_LOG_LINES: usize = 25;

/// Writes a one-file JavaScript application into a new temporary directory.
pub fn write_application(source: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("pindb.toml"), "main = \"index.js\"\n").unwrap();
    std::fs::write(directory.path().join("index.js"), source).unwrap();
    directory
}

/// Dropping it kills all its processes. After a failed test it also prints the end of their logs.
pub struct TestCluster {
    pub file: ClusterFile,
    /// Retries for up to [`TEST_TIMEOUT`].
    pub client: Client,
    pub http: reqwest::Client,
    processes: ProcessSet,
}

impl TestCluster {
    /// The process name of the object store, for the methods that also take a node id.
    pub const OBJECT_STORE: &str = "object-store";
    /// The process names of three buckets.
    pub const OBJECT_STORES: [&str; 3] = [Self::OBJECT_STORE, "object-store-1", "object-store-2"];

    /// Runs `pindb dev` with `arguments`. Without an application directory among them, it serves the example.
    pub async fn start(arguments: &[&str]) -> Self {
        let directory = TempDir::with_prefix("pindb-test-").unwrap();
        Self::start_in(ProcessSet { directory, descriptors: Mutex::default() }, arguments).await
    }

    /// Like `start`, with a one-file JavaScript application.
    pub async fn start_with_source(source: &str, arguments: &[&str]) -> Self {
        let directory = TempDir::with_prefix("pindb-test-").unwrap();
        let application_directory = directory.path().join("application");
        std::fs::rename(write_application(source).keep(), &application_directory).unwrap();
        let arguments = [&[application_directory.to_str().unwrap()], arguments].concat();
        Self::start_in(ProcessSet { directory, descriptors: Mutex::default() }, &arguments).await
    }

    /// Sends `signal` to `pindb dev`, kills what is left once it has exited, and starts it on the same data.
    pub async fn restart(self, signal: Signal, arguments: &[&str]) -> Self {
        self.stop_process(DEV, signal).await;
        self.processes.kill_all();
        let _ = std::fs::remove_file(self.processes.get_cluster_file_path());
        Self::start_in(self.processes, arguments).await
    }

    async fn start_in(processes: ProcessSet, arguments: &[&str]) -> Self {
        let mut command = create_command(&["dev", "--port", "0", "--data-directory"]);
        let mut child =
            processes.spawn_process(DEV, command.arg(processes.get_data_directory()).args(arguments));
        let file = wait_until("cluster.json exists", async || {
            assert_eq!(child.try_wait().unwrap(), None, "pindb dev has exited");
            ClusterFile::load(&processes.get_cluster_file_path()).ok()
        })
        .await;
        processes.track_process(Self::OBJECT_STORE, file.object_store.pid);
        for (name, store) in Self::OBJECT_STORES[1..].iter().zip(&file.other_object_stores) {
            processes.track_process(name, store.pid);
        }
        file.nodes.iter().for_each(|node| processes.track_process(&node.id, node.pid));
        let mut config = file.create_client_config();
        config.timeout = TEST_TIMEOUT;
        let http = reqwest::Client::builder().no_proxy().timeout(TEST_TIMEOUT).build().unwrap();
        Self { file, client: Client::new(config).unwrap(), http, processes }
    }

    /// The `--data-directory` of `pindb dev`.
    pub fn get_data_directory(&self) -> PathBuf {
        self.processes.get_data_directory()
    }

    pub fn get_node(&self, node_id: &str) -> &NodeProcess {
        self.file.nodes.iter().find(|node| node.id == node_id).unwrap_or_else(|| panic!("no node {node_id}"))
    }

    pub fn get_entity(&self, class: &str, name: &str) -> Entity {
        self.client.get_entity(class, name).unwrap()
    }

    /// One authenticated HTTP/1.1 request to one node, without retries.
    pub fn build_request(&self, node_id: &str, method: Method, path: &str) -> RequestBuilder {
        self.http
            .request(method, format!("{}{path}", self.get_node(node_id).url))
            .bearer_auth(&self.file.token)
    }

    /// A `pindb` command that is connected to this cluster.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("PINDB_CLUSTER_FILE", self.processes.get_cluster_file_path());
        command
    }

    pub async fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.create_command(arguments), "").await
    }

    /// `name` is a node id or [`Self::OBJECT_STORE`].
    pub fn send_signal(&self, name: &str, signal: Signal) {
        let descriptor = &self.processes.descriptors.lock()[name];
        pidfd_send_signal(descriptor, signal).expect("the process has exited");
        if signal == Signal::STOP {
            wait_until_stopped(descriptor);
        }
    }

    pub fn has_exited(&self, name: &str) -> bool {
        wait_for_exit(&self.processes.descriptors.lock()[name], Duration::ZERO)
    }

    /// Sends `signal` and waits until the process has exited.
    pub async fn stop_process(&self, name: &str, signal: Signal) {
        self.send_signal(name, signal);
        self.wait_until_exited(name).await;
    }

    pub async fn wait_until_exited(&self, name: &str) {
        wait_until(&format!("{name} has exited"), async || self.has_exited(name).then_some(())).await;
    }

    /// Kills the nodes at the same time and deletes their data directories.
    pub async fn destroy_nodes(&self, node_ids: &[&str]) {
        node_ids.iter().for_each(|node_id| self.send_signal(node_id, Signal::KILL));
        for node_id in node_ids {
            self.wait_until_exited(node_id).await;
            tokio::fs::remove_dir_all(&self.get_node(node_id).data_directory).await.unwrap();
        }
    }

    /// Starts a stopped process again with its command from `cluster.json`, and returns at once.
    pub fn start_process(&self, name: &str) {
        assert!(self.has_exited(name), "{name} is still running");
        let words = match Self::OBJECT_STORES.iter().position(|store_name| *store_name == name) {
            Some(0) => &self.file.object_store.command,
            Some(index) => &self.file.other_object_stores[index - 1].command,
            None => &self.get_node(name).command,
        };
        self.processes.spawn_process(name, Command::new(&words[0]).args(&words[1..]));
    }

    pub async fn wait_until_ready(&self, node_id: &str) {
        let check = async || {
            self.build_request(node_id, Method::GET, "/readyz").send().await.ok()?.error_for_status().ok()
        };
        wait_until(&format!("{node_id} is ready"), check).await;
    }

    /// Returns the entity's location once its owner has five relays.
    pub async fn wait_for_full_ensemble(&self, entity: &Entity) -> pindb_client::Location {
        let check = async || entity.get_location().await.ok().filter(|location| location.relays.len() == 5);
        wait_until("the owner has five relays", check).await
    }

    pub async fn set_node_faults(&self, node_id: &str, faults: Value) {
        self.put_faults(&format!("/nodes/{node_id}"), faults).await;
    }

    pub async fn set_object_store_faults(&self, faults: Value) {
        self.put_faults("/object-store", faults).await;
    }

    pub async fn set_bucket_faults(&self, bucket_index: usize, faults: Value) {
        self.put_faults(&format!("/object-store/{bucket_index}"), faults).await;
    }

    /// The sum of a metric over all its label values, or 0 if the node does not report it.
    pub async fn get_metric(&self, node_id: &str, name: &str) -> f64 {
        let text =
            self.build_request(node_id, Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
        let samples = text.lines().filter(|line| line.split([' ', '{']).next() == Some(name));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    async fn put_faults(&self, path: &str, faults: Value) {
        let request = self.http.put(format!("{}{path}", self.file.fault_url)).bearer_auth(&self.file.token);
        let (status, body) = send_request(request.json(&faults)).await;
        assert!(status < 300, "PUT {path}: {status} {body}");
    }
}

struct ProcessSet {
    directory: TempDir,
    /// A pidfd can never signal another process that has reused the id.
    descriptors: Mutex<HashMap<String, OwnedFd>>,
}

impl ProcessSet {
    fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("cluster")
    }

    fn get_cluster_file_path(&self) -> PathBuf {
        self.get_data_directory().join(ClusterFile::FILE_NAME)
    }

    fn spawn_process(&self, name: &str, command: &mut Command) -> Child {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.directory.path().join(format!("{name}.log")))
            .unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).kill_on_drop(false).spawn().unwrap();
        self.track_process(name, child.id().unwrap());
        child
    }

    fn track_process(&self, name: &str, pid: u32) {
        let descriptor = pidfd_open(Pid::from_raw(pid as i32).unwrap(), PidfdFlags::empty()).unwrap();
        self.descriptors.lock().insert(name.into(), descriptor);
    }

    fn kill_all(&self) {
        let descriptors = self.descriptors.lock();
        for descriptor in descriptors.values() {
            // It fails if the process has exited.
            let _ = pidfd_send_signal(descriptor, Signal::KILL);
        }
        for descriptor in descriptors.values() {
            wait_for_exit(descriptor, TEST_TIMEOUT);
        }
    }
}

/// A process's other threads go on after SIGSTOP until the thread that got the signal is scheduled.
fn wait_until_stopped(descriptor: &OwnedFd) {
    let description =
        std::fs::read_to_string(format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd())).unwrap();
    let pid = description.lines().find_map(|line| line.strip_prefix("Pid:")).unwrap().trim();
    let is_running = |task: std::fs::DirEntry| {
        let status = std::fs::read_to_string(task.path().join("status")).unwrap_or_default();
        status.contains("State:\tR") || status.contains("State:\tS")
    };
    while std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(is_running) {
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Drop for ProcessSet {
    fn drop(&mut self) {
        self.kill_all();
        if std::thread::panicking() {
            print_logs(self.directory.path());
            print_logs(&self.get_data_directory().join("logs"));
        }
    }
}

fn wait_for_exit(descriptor: &OwnedFd, timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout).unwrap();
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(descriptor, PollFlags::IN)], Some(&timeout))) == Ok(1)
}

fn print_logs(directory: &Path) {
    let paths = std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "log")) {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        eprintln!(
            "--- {}\n{}",
            path.display(),
            lines[lines.len().saturating_sub(PRINTED_LOG_LINES)..].join("\n")
        );
    }
}
