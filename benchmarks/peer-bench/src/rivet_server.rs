//! Starts one Rivet engine, which stores the data and routes the calls, and the Node.js processes that run the actors.

use std::fs;
use std::net::SocketAddr;
use std::path::absolute;
use std::process::Command;
use std::sync::Arc;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::Options;
use crate::bundler::bundle_program;
use crate::load_run::Peer;
use crate::processes::{Processes, find_free_address, generate_secret};
use crate::rivet_session::RivetTarget;

/// A Node.js process runs its actors on one thread, and their SQLite and networking on others.
const CORES_PER_NODE: usize = 4;

fn build_engine_config(
    processes: &Processes,
    gateway: SocketAddr,
    token: &str,
    partition_count: usize,
) -> anyhow::Result<Value> {
    let (peer, metrics) = (find_free_address()?, find_free_address()?);
    let format_listener = |address: SocketAddr| json!({"host": address.ip(), "port": address.port()});
    let log_directory = absolute(processes.get_path("engine-log"))?;
    fs::create_dir(&log_directory)?;
    Ok(json!({
        // By default the engine reports errors to its makers, and listens on every interface.
        "telemetry": {"enabled": false},
        "guard": format_listener(gateway),
        "api_peer": format_listener(peer),
        "metrics": format_listener(metrics),
        "auth": {"admin_token": token},
        "topology": {"datacenter_label": 1, "datacenters": {"default": {
            "datacenter_label": 1,
            "is_leader": true,
            "public_url": format!("http://{gateway}"),
            "peer_url": format!("http://{peer}"),
        }}},
        "object_storage": {"primary": {"file_system": {"path": absolute(processes.get_path("objects"))?}}},
        "storage": {
            "log_directory": log_directory,
            "balancing": {"enabled": false},
            "auto_provision_partitions": partition_count,
            // With the default limits, commits fail while 1,000 flights are created. Rivet's own benchmark raises them too.
            "log_shard": {
                "max_memory_bytes": 8_u64 << 30,
                "max_memory_requests": 16_384,
                "inbox_capacity": 16_384,
                "checkpoint_bytes": 128 << 20,
                "max_write_bytes": 64 << 20,
            },
            "kv_commands": {"max_inflight_commands": 8192},
            "filesystem": {"max_snapshots": 1024, "max_pending_commits": 1024, "max_memory_bytes": 128 << 20},
            "log_request_capacity": 32_768,
            "max_cold_reads": 512,
            "max_background_cold_reads": 256,
        },
    }))
}

pub async fn start_rivet(options: &Options) -> anyhow::Result<Peer> {
    let mut processes = Processes::new()?;
    let directory = absolute(&options.rivet_directory)?;
    let (node_path, app_path) = (directory.join("node/bin/node"), directory.join("app.js"));
    bundle_program(options, "rivet/app.js", "rivetkit", &app_path)?;
    let node_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_NODE);
    let (gateway, token, config_path) =
        (find_free_address()?, generate_secret(), processes.get_path("engine.json"));
    fs::write(&config_path, build_engine_config(&processes, gateway, &token, node_count)?.to_string())?;
    // Inherited RIVET_ and OTEL_ variables would override the configuration or export traces.
    let mut command = Command::new(directory.join("rivet-engine"));
    processes
        .spawn(command.env_clear().env("RUST_LOG", "warn").arg("--config").arg(config_path), Signal::KILL)?;

    let client = reqwest::Client::builder().no_proxy().build()?;
    let pool_url = format!("http://{gateway}/pools/default?namespace=default");
    let create_pool =
        async || client.put(&pool_url).bearer_auth(&token).json(&json!({})).send().await?.error_for_status();
    processes.wait_until(async || create_pool().await.is_ok()).await?;
    for _ in 0..node_count {
        let mut command = Command::new(&node_path);
        command.arg(&app_path).env_clear().envs([
            ("NODE_ENV", "production"),
            ("RIVET_ENDPOINT", &format!("http://default:{token}@{gateway}")),
            ("RIVET_NODE_VERSION", "1"),
            ("RIVET_LOG_LEVEL", "error"),
        ]);
        processes.spawn(&mut command, Signal::KILL)?;
    }
    let nodes_url = format!("http://{gateway}/pools/default/nodes?namespace=default");
    let count_nodes = async || {
        let response = client.get(&nodes_url).bearer_auth(&token).send().await.ok()?;
        Some(response.json::<Value>().await.ok()?["nodes"].as_array()?.len())
    };
    processes.wait_until(async || count_nodes().await == Some(node_count)).await?;
    let target = Arc::new(RivetTarget::new(gateway, token));
    Ok(Peer { create_target: Box::new(move |_| target.clone()), processes })
}
