//! An nginx process in front of one node, which accepts HTTP/2 and sends HTTP/1.1.

use std::net::{Ipv4Addr, TcpListener};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Dropping it stops the process.
pub struct NginxProxy {
    pub url: String,
    process: Child,
    _directory: TempDir,
}

fn format_configuration(port: u16, node_address: &str) -> String {
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path {name};"))
        .concat();
    format!(
        "daemon off; pid nginx.pid; error_log stderr crit; worker_processes 4;
        events {{ worker_connections 16384; }}
        http {{
            access_log off; {temporary_paths}
            upstream node {{ server {node_address} max_fails=0; keepalive 4096; keepalive_requests 1000000000; }}
            server {{
                listen 127.0.0.1:{port} http2; keepalive_requests 1000000000;
                location / {{ proxy_pass http://node; proxy_http_version 1.1; proxy_set_header Connection \"\"; }}
            }}
        }}"
    )
}

impl NginxProxy {
    pub async fn start(node_url: &str) -> anyhow::Result<Self> {
        let node_address = node_url.strip_prefix("http://").context("--nginx needs a node without TLS")?;
        let (directory, address) =
            (TempDir::new()?, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?);
        std::fs::write(
            directory.path().join("nginx.conf"),
            format_configuration(address.port(), node_address),
        )?;
        let process = Command::new("nginx")
            .args(["-e", "stderr", "-c", "nginx.conf", "-p"])
            .arg(directory.path())
            .spawn()
            .context("cannot start nginx, which --nginx needs on the PATH")?;
        let mut proxy = Self { url: format!("http://{address}"), process, _directory: directory };
        while tokio::net::TcpStream::connect(address).await.is_err() {
            if let Some(status) = proxy.process.try_wait()? {
                bail!("nginx has ended with {status}");
            }
            tokio::time::sleep(START_POLL_INTERVAL).await;
        }
        Ok(proxy)
    }
}

impl Drop for NginxProxy {
    fn drop(&mut self) {
        // SIGKILL would leave the worker processes running.
        if let Ok(None) = self.process.try_wait() {
            _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
            _ = self.process.wait();
        }
    }
}
