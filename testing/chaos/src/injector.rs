//! The operations on a local cluster from which faults are built.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use pindb_bench::FaultEndpoint;
use pindb_client::{Client, Location, Method, NodeProcess};
use pindb_history_checker::Event;
use pindb_local_cluster::{ChildProcess, LocalCluster, OBJECT_STORE_NAMES};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::health::{check_health, confirm_restarted_disks, wait_until_ok};
use crate::ledger_client::format_ledger_path;
use crate::recorder::Recorder;
use crate::workload::Workload;

pub(crate) const OBJECT_STORE: &str = "object-store";
const PROBED_LEDGER_COUNT: usize = 32;

pub(crate) struct Injector {
    /// Retries across all hosts.
    pub client: Client,
    pub workload: Arc<Workload>,
    pub nodes: Vec<NodeProcess>,
    pub added_migration_count: Cell<usize>,
    /// Whether the current fault has damaged two disks beside a restarted relay, so that healing needs an operator.
    pub needs_confirmation: Cell<bool>,
    cluster: RefCell<LocalCluster>,
    fault_endpoint: FaultEndpoint,
    /// Any other process that exits has crashed.
    stopped_processes: RefCell<BTreeSet<String>>,
    fault_paths: RefCell<BTreeSet<String>>,
}

pub(crate) async fn sleep_for_random_time(random: &mut StdRng, milliseconds: Range<u64>) {
    tokio::time::sleep(Duration::from_millis(random.random_range(milliseconds))).await;
}

impl Injector {
    pub fn new(cluster: LocalCluster, client: Client, workload: Arc<Workload>) -> anyhow::Result<Self> {
        Ok(Self {
            client,
            workload,
            nodes: cluster.get_cluster_file().nodes.clone(),
            added_migration_count: Cell::default(),
            needs_confirmation: Cell::default(),
            fault_endpoint: FaultEndpoint::new(cluster.get_cluster_file())?,
            cluster: RefCell::new(cluster),
            stopped_processes: RefCell::default(),
            fault_paths: RefCell::default(),
        })
    }

    pub fn get_recorder(&self) -> &Recorder {
        &self.workload.client.recorder
    }

    pub fn find_node_index(&self, node_id: &str) -> usize {
        self.nodes.iter().position(|node| node.id == node_id).expect("the cluster has only local nodes")
    }

    pub fn get_node(&self, node_id: &str) -> &NodeProcess {
        &self.nodes[self.find_node_index(node_id)]
    }

    pub fn get_host(&self, node_id: &str) -> &Client {
        &self.workload.client.hosts[self.find_node_index(node_id)]
    }

    pub fn list_nodes_except(&self, excluded_ids: &[&str]) -> Vec<&str> {
        self.nodes.iter().map(|node| node.id.as_str()).filter(|id| !excluded_ids.contains(id)).collect()
    }

    pub fn list_process_names(&self) -> Vec<&str> {
        let bucket_count = 1 + self.cluster.borrow().get_cluster_file().other_object_stores.len();
        [&OBJECT_STORE_NAMES[..bucket_count], &self.list_nodes_except(&[])].concat()
    }

    pub async fn fetch_location(&self, ledger_name: &str) -> anyhow::Result<Location> {
        Ok(self.client.request_json(Method::GET, &format_ledger_path(ledger_name, "location"), None).await?)
    }

    fn get_process(&self, name: &str) -> RefMut<'_, ChildProcess> {
        RefMut::map(self.cluster.borrow_mut(), |cluster| {
            cluster.iter_processes_mut().find(|process| process.name == name).expect("the process exists")
        })
    }

    pub fn send_signal(&self, names: &[&str], signal: Signal) {
        tracing::debug!(?names, ?signal, "sending a signal");
        names.iter().for_each(|name| self.get_process(name).send_signal(signal));
    }

    pub async fn pause_processes(&self, names: &[&str], milliseconds: u64) {
        self.send_signal(names, Signal::STOP);
        tokio::time::sleep(Duration::from_millis(milliseconds)).await;
        self.send_signal(names, Signal::CONT);
    }

    pub async fn kill_processes(&self, names: &[&str]) -> anyhow::Result<()> {
        self.send_signal(names, Signal::KILL);
        self.wait_until_exited(names).await
    }

    pub async fn kill_all_processes(&self) -> anyhow::Result<()> {
        self.kill_processes(&self.list_process_names()).await
    }

    pub async fn wait_until_exited(&self, names: &[&str]) -> anyhow::Result<()> {
        for &name in names {
            self.stopped_processes.borrow_mut().insert(name.to_owned());
            wait_until_ok(async || {
                ensure!(!self.get_process(name).is_running(), "{name} did not exit");
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    pub fn spawn_process(&self, name: &str, command: Vec<String>) -> anyhow::Result<ChildProcess> {
        tracing::debug!(name, "starting a process");
        Ok(ChildProcess::spawn(name, command, &self.cluster.borrow().get_log_directory())?)
    }

    pub fn restart_process(&self, name: &str) -> anyhow::Result<()> {
        let command = self.get_process(name).command.clone();
        let process = self.spawn_process(name, command)?;
        *self.get_process(name) = process;
        self.stopped_processes.borrow_mut().remove(name);
        Ok(())
    }

    /// `name` is a node id or [`OBJECT_STORE`].
    pub async fn set_faults(&self, name: &str, faults: Value) -> anyhow::Result<()> {
        tracing::debug!(name, %faults, "setting faults");
        let path = if name == OBJECT_STORE { format!("/{name}") } else { format!("/nodes/{name}") };
        self.put_faults(path, faults).await
    }

    pub async fn set_bucket_faults(&self, bucket_index: usize, faults: Value) -> anyhow::Result<()> {
        tracing::debug!(bucket_index, %faults, "setting faults");
        self.put_faults(format!("/{OBJECT_STORE}/{bucket_index}"), faults).await
    }

    async fn put_faults(&self, path: String, faults: Value) -> anyhow::Result<()> {
        self.fault_paths.borrow_mut().insert(path.clone());
        self.fault_endpoint.set_faults(&path, &faults).await
    }

    /// Also records a failure for each process that exited without a fault.
    pub fn restart_exited_processes(&self) -> anyhow::Result<()> {
        for name in self.list_process_names().into_iter().filter(|name| !self.get_process(name).is_running())
        {
            if !self.stopped_processes.borrow().contains(name) {
                let message = format!("{name} crashed; see {}", self.get_process(name).log_path.display());
                self.get_recorder().record_event(Event::Failure(message));
            }
            self.restart_process(name)?;
        }
        Ok(())
    }

    /// Ends every fault, and waits until the cluster has its full redundancy and accepts writes.
    pub async fn heal_cluster(&self) -> anyhow::Result<()> {
        self.restart_exited_processes()?;
        for path in self.fault_paths.take() {
            wait_until_ok(async || self.fault_endpoint.set_faults(&path, &json!({})).await).await?;
        }
        let needs_confirmation = self.needs_confirmation.take();
        let health = wait_until_ok(async || {
            self.restart_exited_processes()?;
            if needs_confirmation && let Err(error) = confirm_restarted_disks(&self.client).await {
                tracing::debug!(%error, "cannot confirm the blocked recoveries yet");
            }
            check_health(&self.workload.client.hosts).await
        });
        health.await.context("the cluster did not recover")?;
        self.workload.append_to_ledgers(PROBED_LEDGER_COUNT, 0).await
    }
}
