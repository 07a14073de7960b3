//! Start-up, deployment and shutdown of a local cluster.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use pindb_client::{ClusterFile, NodeProcess, ObjectStoreProcess};
use pindb_protocol::ProtocolVersion;
use pindb_transport::ClusterAuthority;
use reqwest::{Certificate, Method};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::configuration::{OBJECT_STORE_NAMES, format_node_id, initialize_buckets, write_config_files};
use crate::directory::{
    ClusterDirectory, ClusterState, Credentials, remove_file_if_present, write_private_json,
};
use crate::fault_endpoint::{FaultTargets, NodeTarget, build_fault_router};
use crate::ports::PortRange;
use crate::process::ChildProcess;
use crate::{LocalApplication, LocalClusterError, Topology};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
const START_TIMEOUT: Duration = Duration::from_secs(300);
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(60);
const UPGRADE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DEPLOY_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// The absolute path of a program with the subcommands `node` and `object-store`.
    pub executable: PathBuf,
    pub data_directory: PathBuf,
    /// `None` selects the topology of the directory's previous run, or else the default one.
    pub topology: Option<Topology>,
    /// The first node's port. `None` and 0 select the previous run's ports if they are free, or else free ones.
    pub first_port: Option<u16>,
    /// `KEY=VALUE` settings for every node.
    pub overrides: Vec<String>,
}

#[derive(Default, Deserialize)]
struct ChangeResponse {
    /// The nodes that have not confirmed the change, each with the reason.
    pending_nodes: BTreeMap<String, String>,
    /// After a deploy, the reason for each class whose calls share an instance.
    #[serde(default)]
    shared_classes: BTreeMap<String, String>,
}

/// Running processes. Dropping the cluster kills them.
pub struct LocalCluster {
    cluster_file: ClusterFile,
    nodes: Vec<ChildProcess>,
    object_stores: Vec<ChildProcess>,
    http_client: reqwest::Client,
    directory: ClusterDirectory,
    _fault_server: AbortOnDropHandle<std::io::Result<()>>,
    _ports: PortRange,
}

impl LocalCluster {
    /// Starts the processes, deploys `application`, waits until every partition is served and writes `cluster.json`.
    /// An executable with native entities needs no `application`.
    ///
    /// The processes are killed when the thread that started them ends.
    pub async fn start(
        options: LocalClusterOptions,
        application: Option<&LocalApplication>,
    ) -> Result<Self, LocalClusterError> {
        Self::start_with_buckets(options, application, None).await
    }

    /// Like [`Self::start`], with a `bucket_count` of 1 or 3. `None` selects that of the directory's previous run, or 1.
    pub async fn start_with_buckets(
        options: LocalClusterOptions,
        application: Option<&LocalApplication>,
        bucket_count: Option<usize>,
    ) -> Result<Self, LocalClusterError> {
        let directory = ClusterDirectory::open(&options.data_directory)?;
        let (state, ports) = resolve_state(&directory, &options, bucket_count)?;
        let uses_tls = write_config_files(&directory, &state, &ports, &options.overrides)?;
        directory.save_state(&state)?;
        let authority = ClusterAuthority::from_secret(&state.credentials.cluster_secret)
            .map_err(|error| LocalClusterError::Configuration(error.to_string()))?;
        let ca_certificate_pem = authority.get_certificate_pem();
        // Without a pool, a request never fails on a connection to a node's previous process.
        let http_client = create_http_client(&ca_certificate_pem, 0)?;
        let pooled_http_client = create_http_client(&ca_certificate_pem, 1)?;
        let scheme = if uses_tls { "https" } else { "http" };

        let (mut object_stores, mut store_processes) = (Vec::new(), Vec::new());
        for (bucket_index, name) in OBJECT_STORE_NAMES.iter().enumerate().take(state.count_buckets()) {
            let process = spawn_process(&options.executable, "object-store", name, &directory, &[])?;
            let url = format!("http://{}", ports.get_object_store_address(bucket_index));
            wait_until_ok(&http_client, &format!("{url}/_healthz"), &process, &[]).await?;
            store_processes.push(ObjectStoreProcess {
                url,
                pid: process.pid,
                command: process.command.clone(),
            });
            object_stores.push(process);
        }
        initialize_buckets(&directory, &state, &options.overrides).await?;

        let mut cluster_file = ClusterFile {
            format_version: ClusterFile::FORMAT_VERSION,
            token: state.credentials.token,
            fault_url: format!("http://{}", ports.get_fault_address()),
            ca_certificate_pem: uses_tls.then_some(ca_certificate_pem),
            object_store: store_processes.remove(0),
            other_object_stores: store_processes,
            nodes: Vec::new(),
        };
        let mut nodes = Vec::new();
        for (node_index, node) in state.topology.nodes.into_iter().enumerate() {
            let id = format_node_id(node_index);
            remove_file_if_present(&directory.get_fault_path(&id))?;
            let process = spawn_process(&options.executable, "node", &id, &directory, &options.overrides)?;
            cluster_file.nodes.push(NodeProcess {
                public_url: (node.roles.iter().any(|role| role == "host"))
                    .then(|| format!("{scheme}://{}", ports.get_public_address(node_index))),
                site: node.site,
                roles: node.roles,
                url: format!("{scheme}://{}", ports.get_client_address(node_index)),
                pid: process.pid,
                data_directory: directory.get_data_directory(&id),
                command: process.command.clone(),
                id,
            });
            nodes.push(process);
        }
        let fault_server =
            start_fault_server(&cluster_file, &directory, &ports, &http_client, pooled_http_client).await?;

        let cluster = Self {
            cluster_file,
            nodes,
            object_stores,
            http_client,
            directory,
            _fault_server: fault_server,
            _ports: ports,
        };
        cluster.wait_for_nodes("healthz", |_| true).await?;
        if let Some(application) = application
            && cluster.deploy(application).await.is_err()
        {
            // On an earlier release's data, new features are refused until the nodes have found each other upgraded.
            _ = tokio::time::timeout(UPGRADE_TIMEOUT, cluster.wait_for_current_version()).await;
            cluster.deploy(application).await?;
        }
        cluster.wait_for_nodes("readyz", |node| node.has_role("host")).await?;
        write_private_json(&cluster.get_cluster_file_path(), &cluster.cluster_file)?;
        Ok(cluster)
    }

    pub fn get_cluster_file(&self) -> &ClusterFile {
        &self.cluster_file
    }

    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.directory.get_cluster_file_path()
    }

    pub fn get_log_directory(&self) -> PathBuf {
        self.directory.get_log_directory()
    }

    /// The nodes and the object store. A caller that replaces one of them has restarted it.
    pub fn iter_processes_mut(&mut self) -> impl Iterator<Item = &mut ChildProcess> {
        self.nodes.iter_mut().chain(&mut self.object_stores)
    }

    /// Sets the secrets, which top-level code may read, and then deploys the bundle. It deletes the secrets that only
    /// earlier deploys of this directory have set.
    pub async fn deploy(&self, application: &LocalApplication) -> Result<(), LocalClusterError> {
        let set_secret = async |name: &String, force: bool| {
            let path = format!("secrets/{}?force={force}", utf8_percent_encode(name, NON_ALPHANUMERIC));
            match application.secrets.get(name) {
                Some(value) => {
                    self.send_to_host(Method::PUT, &path, &serde_json::json!({ "value": value })).await
                }
                None => self.send_to_host(Method::DELETE, &path, &()).await,
            }
        };
        let mut secret_names = self.directory.load_secret_names()?;
        secret_names.extend(application.secrets.keys().cloned());
        self.directory.save_secret_names(&secret_names)?;
        let mut refused_secrets = Vec::new();
        for secret in &secret_names {
            refused_secrets.extend(set_secret(secret, false).await.err().map(|_| secret));
        }
        let deploy_bundle = || self.send_to_host(Method::POST, "deployments", &application.bundle);
        let response = match deploy_bundle().await {
            // Each version of the code may load only with its own values.
            Err(LocalClusterError::Deployment(_)) if !refused_secrets.is_empty() => {
                for secret in refused_secrets.drain(..) {
                    set_secret(secret, true).await?;
                }
                deploy_bundle().await?
            }
            result => result?,
        };
        // Only the new code may load with these values.
        for secret in refused_secrets {
            set_secret(secret, false).await?;
        }
        self.directory.save_secret_names(&application.secrets.keys().cloned().collect())?;
        for (class, reason) in response.shared_classes {
            tracing::info!("the calls of {class} share an instance, because {reason}");
        }
        for (node_id, reason) in response.pending_nodes {
            tracing::warn!(
                "node {node_id} has not loaded the new version yet, and will keep trying: {reason}"
            );
        }
        Ok(())
    }

    /// Sends `body` to the first host that accepts a connection.
    async fn send_to_host(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<ChangeResponse, LocalClusterError> {
        for url in self.cluster_file.list_host_urls() {
            let request =
                self.http_client.request(method.clone(), format!("{url}/v1/{path}")).timeout(DEPLOY_TIMEOUT);
            let reason = match request.bearer_auth(&self.cluster_file.token).json(body).send().await {
                Ok(response) if response.status().is_success() => match response.json().await {
                    Ok(body) => return Ok(body),
                    Err(error) => error.to_string(),
                },
                Ok(response) => match read_error(response).await {
                    (code, reason) if code == "incompatible_deployment" => {
                        let data_directory = self.get_cluster_file_path().with_file_name("");
                        return Err(LocalClusterError::IncompatibleDeployment { reason, data_directory });
                    }
                    (code, _) if code == "not_found" && method == Method::DELETE => {
                        return Ok(Default::default());
                    }
                    (_, reason) => reason,
                },
                Err(error) if error.is_connect() => continue,
                Err(error) => error.to_string(),
            };
            return Err(LocalClusterError::Deployment(reason));
        }
        Err(LocalClusterError::Deployment("no host is running".to_owned()))
    }

    /// Stops the nodes, and then the object store, to which they archive their logs.
    pub async fn stop(self) {
        if let Err(error) = remove_file_if_present(&self.get_cluster_file_path()) {
            tracing::warn!("{error}");
        }
        futures::future::join_all(self.nodes.into_iter().map(|node| node.stop(STOP_TIMEOUT))).await;
        futures::future::join_all(self.object_stores.into_iter().map(|store| store.stop(STOP_TIMEOUT))).await;
    }

    async fn wait_for_current_version(&self) {
        let expected_line = format!("pindb_cluster_protocol_version {}", ProtocolVersion::CURRENT.0);
        for url in self.cluster_file.list_host_urls() {
            let read_metrics =
                async || self.http_client.get(format!("{url}/metrics")).send().await?.text().await;
            while read_metrics().await.is_ok_and(|text| !text.lines().any(|line| line == expected_line)) {
                tokio::time::sleep(UPGRADE_POLL_INTERVAL).await;
            }
        }
    }

    async fn wait_for_nodes(
        &self,
        path: &str,
        is_selected: impl Fn(&NodeProcess) -> bool,
    ) -> Result<(), LocalClusterError> {
        for (node, process) in self.cluster_file.nodes.iter().zip(&self.nodes) {
            if is_selected(node) {
                wait_until_ok(&self.http_client, &format!("{}/{path}", node.url), process, &self.nodes)
                    .await?;
            }
        }
        Ok(())
    }
}

fn create_http_client(
    ca_certificate_pem: &str,
    pool_size: usize,
) -> Result<reqwest::Client, LocalClusterError> {
    let builder = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(pool_size);
    let certificate = Certificate::from_pem(ca_certificate_pem.as_bytes());
    certificate
        .and_then(|certificate| builder.tls_certs_only([certificate]).build())
        .map_err(LocalClusterError::HttpClient)
}

/// Combines `options` with the state of the directory's previous run.
fn resolve_state(
    directory: &ClusterDirectory,
    options: &LocalClusterOptions,
    bucket_count: Option<usize>,
) -> Result<(ClusterState, PortRange), LocalClusterError> {
    let previous_state = directory.load_state()?;
    let previous_topology = previous_state.as_ref().map(|state| &state.topology);
    let topology = match options.topology.as_ref().or(previous_topology) {
        Some(topology) => topology.clone(),
        None => Topology::new_uniform(Topology::DEFAULT_NODE_COUNT, Topology::DEFAULT_SITE_COUNT, 0.0)?,
    };
    topology.validate().map_err(LocalClusterError::Topology)?;
    let previous_node_count = previous_topology.map_or(0, |topology| topology.nodes.len());
    if topology.nodes.len() < previous_node_count {
        tracing::warn!(
            "the previous run had {previous_node_count} nodes and this one has {}; a log that was left open on \
             the missing nodes cannot be recovered without them",
            topology.nodes.len()
        );
    }
    let previous_port = previous_state.as_ref().map(|state| state.first_port);
    let previous_bucket_count = previous_state.as_ref().map(ClusterState::count_buckets);
    let bucket_count = bucket_count.or(previous_bucket_count).unwrap_or(1);
    if ![1, 3].contains(&bucket_count) {
        return Err(LocalClusterError::Configuration(format!(
            "the number of buckets is {bucket_count}, expected 1 or 3"
        )));
    }
    if let Some(previous_count) = previous_bucket_count.filter(|&count| count != bucket_count) {
        return Err(LocalClusterError::Configuration(format!(
            "the data directory was created with --buckets {previous_count}, which cannot change; use another directory"
        )));
    }
    let bucket_set_id = match &previous_state {
        Some(state) => state.bucket_set_id.clone(),
        None => (bucket_count == 3).then(|| hex::encode(rand::random::<[u8; 8]>())),
    };
    let ports = PortRange::select(options.first_port, previous_port, topology.nodes.len(), bucket_count)?;
    let credentials = previous_state.map_or_else(Credentials::generate, |state| state.credentials);
    Ok((ClusterState::new(credentials, ports.get_first_port(), topology, bucket_set_id), ports))
}

fn spawn_process(
    executable: &Path,
    subcommand: &str,
    name: &str,
    directory: &ClusterDirectory,
    overrides: &[String],
) -> Result<ChildProcess, LocalClusterError> {
    let config_path = directory.get_config_path(name).display().to_string();
    let mut command =
        vec![executable.display().to_string(), subcommand.to_owned(), "--config".to_owned(), config_path];
    command.extend(overrides.iter().flat_map(|setting| ["--set".to_owned(), setting.clone()]));
    ChildProcess::spawn(name, command, &directory.get_log_directory())
}

async fn start_fault_server(
    cluster_file: &ClusterFile,
    directory: &ClusterDirectory,
    ports: &PortRange,
    http_client: &reqwest::Client,
    pooled_http_client: reqwest::Client,
) -> Result<AbortOnDropHandle<std::io::Result<()>>, LocalClusterError> {
    let build_target = |node: &NodeProcess| {
        (
            node.id.clone(),
            NodeTarget { url: node.url.clone(), fault_path: directory.get_fault_path(&node.id) },
        )
    };
    let router = build_fault_router(FaultTargets {
        token: cluster_file.token.clone(),
        http_client: http_client.clone(),
        pooled_http_client,
        object_store_urls: std::iter::once(&cluster_file.object_store)
            .chain(&cluster_file.other_object_stores)
            .map(|store| store.url.clone())
            .collect(),
        nodes: cluster_file.nodes.iter().map(build_target).collect(),
        clock_offset_ms: Default::default(),
    });
    let address = ports.get_fault_address();
    let listener = tokio::net::TcpListener::bind(address).await.map_err(|error| {
        LocalClusterError::PortsUnavailable {
            first_port: address.port(),
            count: 1,
            reason: error.to_string(),
        }
    })?;
    Ok(AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, router).into_future())))
}

/// Polls `url`, which `server` serves, until it answers 200. Fails as soon as `server` or one of `peers` exits.
async fn wait_until_ok(
    http_client: &reqwest::Client,
    url: &str,
    server: &ChildProcess,
    peers: &[ChildProcess],
) -> Result<(), LocalClusterError> {
    let start_time = Instant::now();
    loop {
        server.check_running()?;
        peers.iter().try_for_each(ChildProcess::check_running)?;
        let last_result = match http_client.get(url).timeout(POLL_TIMEOUT).send().await {
            Ok(response) if response.status().is_success() => match response.text().await {
                // A node is ready before its first deployment, but the cluster is not.
                Ok(text) if text.contains("no application") => text,
                _ => return Ok(()),
            },
            Ok(response) => read_error(response).await.1,
            Err(error) => error.to_string(),
        };
        if start_time.elapsed() > START_TIMEOUT {
            return Err(LocalClusterError::StartTimeout {
                url: url.to_owned(),
                timeout_s: START_TIMEOUT.as_secs(),
                last_result,
                log_path: server.log_path.clone(),
            });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the code and the message of an API error. Any other response has its status and body as the message.
async fn read_error(response: reqwest::Response) -> (String, String) {
    let status = response.status();
    let body = response.text().await.unwrap_or_default();
    let json: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
    let message =
        json["error"]["message"].as_str().map_or_else(|| format!("{status} {}", body.trim()), str::to_owned);
    (json["error"]["code"].as_str().unwrap_or_default().to_owned(), message)
}
