//! Starts a node's layers from the bottom up.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use object_store::ObjectStore;
use object_store::client::{HttpConnector, ReqwestConnector};
use pindb_api::{
    Deployments, FaultReloader, HttpServer, Node, NodeOptions, OwnerProxy, SharedManifest, StartupServer,
    TokenCache, create_tls_acceptor, install_recorder, refuse_forwarded_requests, start_public_server,
};
use pindb_archive::{
    Archive, ArchiveError, ConvertingStore, LocalCacheDisk, ObjectStoreConfig, ReplicatedStore,
};
use pindb_cluster::{
    Cluster, ClusterClock, ClusterOptions, NodeDescription, Role, create_accepted_peers, is_node_removed,
};
use pindb_executor::{Environment, Scheduler, SystemEnvironment, TaskScope};
use pindb_protocol::{BootId, NodeInstance, PartitionHost, ProtocolVersion};
use pindb_relay::LocalDisk;
use pindb_replication::{RelayService, answer_as_lost_relay};
use pindb_runtime::{Application, CallError, ErrorCode, HostConfig, Runtime};
use pindb_transport::{NodeContext, PeerAddress, TcpNetwork, TcpNetworkOptions};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

use crate::conversion::{confirm_registration, follow_conversion};
use crate::crash_handler::CrashReporter;
use crate::faults::FaultInjector;
use crate::paced_uploads::PacedConnector;
use crate::secret_rotation::{apply_recorded_rotation, complete_rotation, record_used_secret};
use crate::version_records::{delete_manifest_replicas, raise_version_records};
use crate::{NodeConfig, SecurityConfig, identity};

pub(crate) const RELAY_DIRECTORY: &str = "relay";

const LISTEN_BACKLOG: u32 = 8192;
const STARTUP_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn start_node(
    mut config: NodeConfig,
    scheduler: Arc<Scheduler>,
    native_application: Option<Arc<dyn Application>>,
) -> anyhow::Result<(Arc<Node>, Arc<HttpServer>, Option<pindb_relay::ExitRecord>)> {
    let memory = crate::memory_budget::apply_memory_budget(&mut config)?;
    crate::disk_budget::apply_disk_budget(&mut config);
    crate::allocator::start_purge_thread(&config)?;
    let mut event_loops = scheduler.list_event_loops();
    // The first loop serves replication. If there are others, a flood of calls cannot delay it.
    let call_loops = event_loops.split_off(usize::from(event_loops.len() > 1));
    let tasks = TaskScope::new()
        .with_call_loops(call_loops)
        .with_lease_thread()?
        .with_relay_thread()?
        .with_background_threads()?;
    let metrics = install_recorder(&tasks)?;
    let crash_reporter = CrashReporter::install_handler()?;
    let system_environment = Arc::new(SystemEnvironment::default());
    let has_role = |role| config.node.roles.contains(&role);
    let data_directory = &config.node.data_directory;

    let client_listener = bind_listener(config.node.listen, "node.listen")?;
    let peer_listener = bind_listener(config.node.peer_listen, "node.peer_listen")?;
    let public_listener = bind_public_listener(&config)?;
    let uses_tls = config.security.client_tls.requires_encryption(config.node.listen.ip());
    let description =
        describe_node(&config, uses_tls, client_listener.local_addr()?, peer_listener.local_addr()?);
    let create_acceptor = |security: &SecurityConfig| {
        uses_tls
            .then(|| create_tls_acceptor(security, &security.create_authority()?, &description.url, true))
            .transpose()
    };
    let node_id = config.node.id.as_str().into();
    let startup_server = StartupServer::start(
        client_listener,
        create_acceptor(&config.security)?,
        node_id,
        config.http.clone(),
        metrics.clone(),
    );

    // A former relay gets no new logs, but recoveries need those on its disk.
    let relay_directory = data_directory.join(RELAY_DIRECTORY);
    let relay_disk = match has_role(Role::Relay) || relay_directory.is_dir() {
        true => tolerate_disk_failure(LocalDisk::open(&relay_directory))
            .context("cannot open the relay's directory")?,
        false => None,
    };
    let faults = config
        .simulation
        .as_ref()
        .map(|simulation| FaultInjector::new(simulation, system_environment.clone(), relay_disk.clone()));
    let faults = faults.transpose()?.map(Arc::new);
    // Dropping the set ends the task.
    let _fault_poller = JoinSet::from_iter(faults.clone().map(FaultInjector::poll_fault_file));
    let clock = ClusterClock::new(system_environment);
    let environment: Arc<dyn Environment> = clock.clone();

    let connect_foreground =
        |bucket: &ObjectStoreConfig| connect_bucket(bucket, faults.as_deref(), ReqwestConnector::default());
    let connect_background =
        |bucket: &ObjectStoreConfig| connect_bucket(bucket, faults.as_deref(), PacedConnector);
    let replicated_store = (config.object_store.connect_buckets(connect_foreground)?)
        .map(|(set_id, clients)| ReplicatedStore::new(clients, set_id, environment.clone()));
    let converting_store = replicated_store
        .clone()
        .filter(|_| config.object_store.converts_first_bucket)
        .map(ConvertingStore::new);
    let replicated_store = replicated_store.filter(|_| converting_store.is_none());
    let background_clients =
        config.object_store.connect_buckets(connect_background)?.map(|(_, clients)| clients);
    let [store, background_store]: [Arc<dyn ObjectStore>; 2] =
        match (&replicated_store, &converting_store, background_clients) {
            (Some(store), _, Some(clients)) => {
                [Arc::new(store.clone()), Arc::new(store.with_clients(clients))]
            }
            (_, Some(store), Some(clients)) => {
                [Arc::new(store.clone()), Arc::new(store.with_clients(clients))]
            }
            _ => [connect_foreground(&config.object_store)?, connect_background(&config.object_store)?],
        };
    let archive_tasks = crate::archive_runtime::start_archive_runtime(tasks.clone())?;
    if let Some(store) = replicated_store.clone() {
        archive_tasks.spawn(store.monitor_buckets());
    }
    let archive = Archive::with_background_store(
        store,
        background_store,
        config.archive.clone(),
        environment.clone(),
        archive_tasks.clone(),
    );
    // A bucket that has passed the checks before is checked again during the next steps, which saves half a second.
    let mut store_checks =
        Some(start_store_checks(&tasks, &archive, replicated_store, converting_store.is_some(), &clock));
    let is_bucket_new = !identity::has_used_bucket(&config)?;
    if let Some(checks) = store_checks.take_if(|_| is_bucket_new) {
        close_connections_during(&peer_listener, checks).await?;
    }

    let instance = NodeInstance {
        node_id: config.node.id.as_str().into(),
        boot_id: BootId(environment.generate_random()),
    };
    let registration = wait_for_object_store(|| {
        identity::register_process(&archive, &config, &instance, &description.peer_address)
    });
    let bucket_identity = close_connections_during(&peer_listener, registration).await?;
    apply_recorded_rotation(&mut config.security, &bucket_identity)?;
    let retires_secondary =
        record_used_secret(&config.node.data_directory, &config.security, &bucket_identity)?;
    let authority = config.security.create_authority()?;
    let tls_acceptor = create_acceptor(&config.security)?;
    let public_tls_acceptor = (config.http.public_listen)
        .filter(|address| config.security.client_tls.requires_encryption(address.ip()))
        .map(|_| create_tls_acceptor(&config.security, &authority, &description.url, false))
        .transpose()?;
    let owner_proxy = OwnerProxy::new(&config.security, &authority)?;
    archive.enable_version_records();
    let accepted_peers = create_accepted_peers(archive.clone(), instance.boot_id, tasks.clone());
    accepted_peers.raise_cluster_version(bucket_identity.protocol_version);
    let address =
        PeerAddress { site: config.node.site.as_str().into(), address: description.peer_address.clone() };
    let network = TcpNetwork::start(TcpNetworkOptions {
        instance: instance.clone(),
        address: address.clone(),
        listener: Some(peer_listener),
        accepted_peers,
        authority: &authority,
        tls_mode: config.security.peer_tls,
        conditions: faults.as_ref().map(|faults| faults.network_conditions.clone()),
        tasks: tasks.clone(),
    })?;
    let context = NodeContext { instance, site: address.site, network, environment, tasks };
    refuse_forwarded_requests(&context);

    let cache_directory = data_directory.join("archive-cache");
    if has_role(Role::Host) {
        LocalCacheDisk::open(&cache_directory)
            .and_then(|disk| archive.attach_disk_cache(disk))
            .context("cannot open the archive's disk cache")?;
    } else if cache_directory.exists() {
        // Nothing would remove erased data from it.
        std::fs::remove_dir_all(&cache_directory)
            .context("cannot delete the disk cache of the former host role")?;
    }
    let runtime = has_role(Role::Host).then(|| {
        Runtime::start(
            HostConfig {
                fork_count: bucket_identity.fork_count.unwrap_or(0),
                max_record_bytes: Some(config.log.get_max_commit_bytes()),
                ..config.host.clone()
            },
            &data_directory.join("cache"),
            context.clone(),
            scheduler,
            memory.clone(),
        )
    });
    let runtime = runtime.transpose().context("cannot start the host")?;
    let deployments = Arc::new(Deployments::new(
        context.clone(),
        archive.clone(),
        config.javascript.clone(),
        config.security.clone(),
        data_directory.clone(),
        runtime.clone(),
        native_application,
    ));
    let tokens = TokenCache::new(&config.security.admin_token);
    let start_relay = async {
        let Some(disk) = relay_disk else { return Ok(None) };
        let attempt_start = || async {
            let start =
                RelayService::start(context.clone(), archive.clone(), disk.clone(), config.relay.clone());
            Ok(tolerate_disk_failure(start.await)?)
        };
        wait_for_object_store(attempt_start).await.context("cannot start the relay")
    };
    // A host must not claim partitions before it can serve them.
    let load_state = wait_for_object_store(|| async {
        Ok(SharedManifest::load_all(&archive, &deployments, &tokens, runtime.as_deref()).await?)
    });
    let check_registration = wait_for_object_store(|| async {
        let node_id = &context.instance.node_id;
        anyhow::ensure!(
            !is_node_removed(&archive, node_id).await?,
            "node {node_id} was removed from the cluster for good; give this machine a new node.id"
        );
        Ok(())
    });
    let (relay, (), ()) = tokio::try_join!(start_relay, load_state, check_registration)?;
    let exit_record = relay.as_ref().map(RelayService::prepare_exit_record);
    if relay.is_none() {
        answer_as_lost_relay(&context);
    }
    if let Some(checks) = store_checks {
        checks.await?;
    }

    tracing::info!(node_id = config.node.id, boot_id = %context.instance.boot_id, url = description.url, "the node has started");
    let url = description.url.as_str().into();
    let cluster_options = ClusterOptions {
        context: context.clone(),
        clock,
        archive: archive.clone(),
        description,
        host: runtime.clone().map(|runtime| runtime as Arc<dyn PartitionHost>),
        relay,
        config: config.cluster.clone(),
        log_config: config.log.clone(),
    };
    let confirmation = confirm_registration(archive.clone(), config.object_store.clone());
    let cluster = Cluster::start_with_confirmation(cluster_options, confirmation);
    if let Some(store) = converting_store {
        archive_tasks.spawn(follow_conversion(store, cluster.clone(), context.instance.boot_id));
    }
    cluster.set_application_failed(deployments.has_failed());
    let node_id = context.instance.node_id.clone();
    context.tasks.spawn(raise_version_records(cluster.clone(), archive.clone(), node_id));
    let (versioned_cluster, versioned_archive) = (cluster.clone(), archive.clone());
    context.tasks.spawn(async move {
        let follow_version = async {
            versioned_cluster.follow_cluster_version(ProtocolVersion::CURRENT).await;
            delete_manifest_replicas(&versioned_cluster, &versioned_archive).await;
        };
        tokio::join!(follow_version, versioned_cluster.supersede_outdated_processes())
    });
    if config.security.get_secondary_secret().is_some() {
        context.tasks.spawn(complete_rotation(
            cluster.clone(),
            archive.clone(),
            config.security,
            bucket_identity,
            retires_secondary,
        ));
    }
    let (node, routes) = Node::start(NodeOptions {
        http_config: config.http,
        context,
        url,
        archive,
        cluster,
        runtime,
        owner_proxy,
        deployments,
        tokens,
        memory,
        metrics,
        reload_faults: faults.map(|faults| Box::new(move || faults.load_fault_file()) as FaultReloader),
        scratch_directory: data_directory.clone(),
    });
    node.context.tasks.spawn(crash_reporter.report_next_crash(node.clone()));
    let filtering_node = node.clone();
    pindb_runtime::set_large_heap_filter(Box::new(move |key| filtering_node.admit_large_heap(key)));
    // A change that was made since the first load may not have known this node. Every later one does.
    tokio::select! {
        () = node.cluster.wait_until_registered() => {}
        () = node.cluster.wait_until_superseded() => {}
    }
    wait_for_object_store(|| async { Ok(node.reload_manifests().await?) }).await?;
    let server = startup_server.start_http_server(tls_acceptor, routes, node.clone())?;
    if let Some(listener) = public_listener {
        start_public_server(&node, listener, public_tls_acceptor);
    }
    Ok((node, server, exit_record))
}

/// Starts to check the object store's capabilities and to read its clock. The future yields the result of both.
fn start_store_checks(
    tasks: &TaskScope,
    archive: &Archive,
    replicated_store: Option<ReplicatedStore>,
    converts_first_bucket: bool,
    clock: &Arc<ClusterClock>,
) -> impl Future<Output = anyhow::Result<()>> + use<> {
    let (checked_archive, archive, clock) = (archive.clone(), archive.clone(), clock.clone());
    let check = tasks.spawn(async move {
        wait_for_object_store(|| async {
            match &replicated_store {
                Some(store) => Ok(store.check_buckets().await?),
                // `follow_conversion` checks the buckets, since the first one may be lost after a conversion.
                None if converts_first_bucket => Ok(()),
                None => Ok(checked_archive.check_object_store().await?),
            }
        })
        .await
    });
    let sample = tasks.spawn(async move {
        wait_for_object_store(|| async { Ok(clock.sample_object_store(&archive).await?) }).await
    });
    async {
        for task in [check, sample] {
            task.await?.context("the node stopped while it checked the object store")??;
        }
        Ok(())
    }
}

/// Returns `None` after an error of the disk, which stops only the relay role. Its files stay for a later start.
fn tolerate_disk_failure<T>(result: std::io::Result<T>) -> std::io::Result<Option<T>> {
    match result {
        Err(error)
            if error.raw_os_error().is_some() && error.kind() != std::io::ErrorKind::PermissionDenied =>
        {
            tracing::error!(%error, "the relay role cannot start; repair or replace the disk and restart the node");
            metrics::gauge!("pindb_relay_disk_failed").set(1);
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn bind_listener(address: SocketAddr, config_key: &str) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(LISTEN_BACKLOG));
    listener.with_context(|| format!("cannot listen on {address} ({config_key})"))
}

fn bind_public_listener(config: &NodeConfig) -> anyhow::Result<Option<TcpListener>> {
    let is_address_taken = |error: &anyhow::Error| {
        error
            .downcast_ref::<std::io::Error>()
            .is_some_and(|error| error.kind() == std::io::ErrorKind::AddrInUse)
    };
    match config.http.public_listen.map(|address| bind_listener(address, "http.public_listen")).transpose() {
        // `pindb dev` has chosen the port, and a copy of one of its files may run beside the original node.
        Err(error) if config.simulation.is_some() && is_address_taken(&error) => {
            tracing::warn!(
                "this node will not serve the default export, since another process has http.public_listen"
            );
            Ok(None)
        }
        result => result,
    }
}

/// A failed handshake tells a peer that its requests were not sent. In the backlog they would wait for `step`, and have
/// an unknown outcome after a failover.
async fn close_connections_during<T>(listener: &TcpListener, step: impl Future<Output = T>) -> T {
    let close_connections = async {
        loop {
            if listener.accept().await.is_err() {
                tokio::time::sleep(STARTUP_RETRY_INTERVAL).await;
            }
        }
    };
    tokio::select! {
        biased;
        output = step => output,
        never = close_connections => never,
    }
}

fn describe_node(
    config: &NodeConfig,
    uses_tls: bool,
    client_address: SocketAddr,
    peer_address: SocketAddr,
) -> NodeDescription {
    let node = &config.node;
    let scheme = if uses_tls { "https" } else { "http" };
    let default_url = || format!("{scheme}://{}", node.format_advertised_address(client_address));
    NodeDescription {
        roles: node.roles.clone(),
        url: node.advertise_url.clone().unwrap_or_else(default_url),
        peer_address: node
            .peer_advertise_address
            .clone()
            .unwrap_or_else(|| node.format_advertised_address(peer_address)),
    }
}

/// Repeats a start-up step for as long as the object store is unavailable.
async fn wait_for_object_store<T, F: Future<Output = anyhow::Result<T>>>(
    mut run_step: impl FnMut() -> F,
) -> anyhow::Result<T> {
    let is_transient = |error: &anyhow::Error| {
        let wrapped =
            error.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
        matches!(error.downcast_ref().or(wrapped), Some(ArchiveError::Unavailable(_)))
            || matches!(error.downcast_ref(), Some(CallError { code: ErrorCode::Unavailable, .. }))
    };
    loop {
        match run_step().await {
            Err(error) if is_transient(&error) => {
                tracing::error!(%error, "waiting for the object store; check the object_store settings")
            }
            result => return result,
        }
        tokio::time::sleep(STARTUP_RETRY_INTERVAL).await;
    }
}

fn connect_bucket(
    config: &ObjectStoreConfig,
    faults: Option<&FaultInjector>,
    connector: impl HttpConnector,
) -> Result<Arc<dyn ObjectStore>, ArchiveError> {
    let builder = config.create_builder()?;
    let connector = pindb_archive::ListingCheckConnector(connector);
    config.connect_with(match faults {
        Some(faults) => builder.with_http_connector(faults.create_object_store_connector(connector)),
        None => builder.with_http_connector(connector),
    })
}
