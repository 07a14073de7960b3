//! Starts workerd with the example's `Flight` class as a SQLite Durable Object, behind pindb's HTTP paths.

use std::fs;
use std::process::Command;
use std::time::Duration;

use pindb_bench::client_target::ClientTarget;
use pindb_client::ClientConfig;
use rustix::process::Signal;
use tokio::net::TcpStream;

use crate::Options;
use crate::bundler::bundle_program;
use crate::delay_proxy::start_delay_proxy;
use crate::load_run::Peer;
use crate::processes::{Processes, find_free_address, generate_secret};

/// Starts the bucket that a cluster's writes wait for, and returns the `cluster` field of the configuration.
async fn start_bucket(options: &Options, processes: &mut Processes) -> anyhow::Result<String> {
    let (address, secret, config_path) =
        (find_free_address()?, generate_secret(), processes.get_path("bucket.toml"));
    fs::write(
        &config_path,
        format!("listen = '{address}'\naccess_key_id = 'bench'\nsecret_access_key = '{secret}'"),
    )?;
    let mut command = Command::new(std::path::absolute(&options.pindb)?);
    processes.spawn(
        command.args(["object-store", "--config"]).arg(config_path).current_dir(processes.get_path("")),
        Signal::KILL,
    )?;
    processes.wait_until(async || TcpStream::connect(address).await.is_ok()).await?;
    let address = start_delay_proxy(address, Duration::from_millis(options.site_rtt_ms))?;
    Ok(format!(
        r#"cluster = (bucket = "s3://pindb/workerd", address = "127.0.0.1:0", key = "{secret}", bucketOptions = [
            "aws_endpoint=http://{address}", "aws_region=local",
            "aws_access_key_id=bench", "aws_secret_access_key={secret}"]),"#
    ))
}

/// In a cluster of three, one instance receives every call and so leads every object, as pindb's host does.
pub async fn start_workerd(options: &Options, is_cluster: bool) -> anyhow::Result<Peer> {
    let mut processes = Processes::new()?;
    bundle_program(options, "workerd/worker.js", "cloudflare:workers", &processes.get_path("worker.js"))?;
    let cluster_field = if is_cluster { start_bucket(options, &mut processes).await? } else { String::new() };
    let config_path = processes.get_path("config.capnp");
    fs::write(&config_path, include_str!("../workerd/config.capnp").replace("# cluster", &cluster_field))?;
    let mut url = String::new();
    for index in 0..if is_cluster { 3 } else { 1 } {
        let (address, storage_directory) =
            (find_free_address()?, processes.get_path(&format!("storage-{index}")));
        fs::create_dir(&storage_directory)?;
        let mut command = Command::new(options.npm_bin.join("workerd"));
        command
            .args(["serve", "--experimental"])
            .arg(&config_path)
            .arg(format!("--socket-addr=http={address}"));
        processes.spawn(
            command.arg(format!("--directory-path=do-storage={}", storage_directory.display())),
            Signal::KILL,
        )?;
        processes.wait_until(async || TcpStream::connect(address).await.is_ok()).await?;
        url = format!("http://{address}");
    }
    let config =
        ClientConfig { use_http2: false, use_direct_routing: false, ..ClientConfig::new([url], "unused") };
    let target = ClientTarget::new(config, None);
    Ok(Peer { create_target: Box::new(move |_| target.clone()), processes })
}
