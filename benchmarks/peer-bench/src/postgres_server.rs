//! Starts PostgreSQL with five synchronous WAL receivers, any three of which confirm a commit.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;

use crate::Options;
use crate::delay_proxy::start_delay_proxy;
use crate::load_run::Peer;
use crate::postgres_session::{PostgresTarget, connect_client};
use crate::processes::{Processes, find_free_address, generate_secret, run_to_completion};

const RECEIVER_COUNT: i64 = 5;
/// PostgreSQL does not run as root, so root runs it as `nobody`.
const UNPRIVILEGED_USER_ID: u32 = 65534;

pub async fn start_postgres(options: &Options, releases_locks_early: bool) -> anyhow::Result<Peer> {
    let (mut processes, address, password) = (Processes::new()?, find_free_address()?, generate_secret());
    let format_url =
        |address: SocketAddr| format!("postgresql://bench:{password}@{address}/postgres?sslmode=disable");
    let user_id = rustix::process::geteuid().is_root().then_some(UNPRIVILEGED_USER_ID);
    let (directory, program_directory) =
        (processes.get_path(""), std::path::absolute(&options.postgres_bin)?);
    std::os::unix::fs::chown(&directory, user_id, user_id)?;
    let create_command = |program: &str| {
        let mut command = Command::new(program_directory.join(program));
        command.current_dir(&directory);
        if let Some(user_id) = user_id {
            command.uid(user_id).gid(user_id);
        }
        command
    };

    fs::write(directory.join("password"), &password)?;
    run_to_completion(
        create_command("initdb")
            .args([
                "--pgdata=data",
                "--username=bench",
                "--auth=password",
                "--pwfile=password",
                "--no-locale",
                "--no-sync",
            ])
            .arg(format!("--wal-segsize={}", options.postgres_segment_mb)),
    )?;
    fs::File::options()
        .append(true)
        .open(directory.join("data/postgresql.conf"))?
        .write_all(include_bytes!("postgresql.conf"))?;
    processes.spawn(
        create_command("postgres").args(["-D", "data", "-p", &address.port().to_string()]),
        Signal::QUIT,
    )?;
    let url = format_url(address);
    processes.wait_until(async || connect_client(&url).await.is_ok()).await?;

    let delayed_url = format_url(start_delay_proxy(address, Duration::from_millis(options.site_rtt_ms))?);
    for name in (1..=RECEIVER_COUNT).map(|number| format!("receiver{number}")) {
        fs::create_dir(directory.join(&name))?;
        std::os::unix::fs::chown(directory.join(&name), user_id, user_id)?;
        let arguments = [
            "--synchronous",
            "--directory",
            &name,
            "--dbname",
            &format!("{delayed_url}&application_name={name}"),
        ];
        processes.spawn(create_command("pg_receivewal").args(arguments), Signal::KILL)?;
    }
    let client = connect_client(&url).await?;
    let count_receivers = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
    processes
        .wait_until(async || {
            client
                .query_one(count_receivers, &[])
                .await
                .is_ok_and(|row| row.get::<_, i64>(0) == RECEIVER_COUNT)
        })
        .await?;
    client.batch_execute(include_str!("postgres_schema.sql")).await?;
    Ok(Peer {
        create_target: Box::new(move |pool_size| {
            Arc::new(PostgresTarget { url: url.clone(), releases_locks_early, pool_size })
        }),
        processes,
    })
}
