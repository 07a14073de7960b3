//! `pindb call`, `pindb sql` and `pindb bench` against a local cluster.

use std::process::Stdio;

use pindb_bench::Report;
use pindb_test_support::{Signal, TestCluster, create_command, run_command, wait_until};
use rustix::process::{Pid, kill_process};

#[tokio::test]
async fn call_and_sql_reach_the_local_cluster() {
    let cluster = TestCluster::start(&["--nodes=4", "--sites=4"]).await;
    cluster.run_command(&["call", "Flight", "a/b ü", "addSeats", "3"]).await.expect_success();
    let hold = ["call", "Flight", "a/b ü", "holdSeat", "2", "hold-1", "Ada, L.", "--idempotency-key=k"];
    let first_output = cluster.run_command(&hold).await.expect_success();
    assert!(first_output.contains(r#""held":true"#), "{first_output}");
    assert_eq!(cluster.run_command(&hold).await.expect_success(), first_output);
    cluster.run_command(&["call", "Flight", "a/b ü", "missing"]).await.expect_failure("unknown_method");

    let run_script = async |script: &str| {
        run_command(&mut cluster.create_command(&["sql", "Flight", "a/b ü", "--format=csv"]), script).await
    };
    run_script("DELETE FROM holds; SELEC 1").await.expect_failure("outcome: not_applied");
    let output =
        run_script("\u{feff}BEGIN;\r\n-- a comment;\r\nSELECT seat, passenger FROM holds;\r\nCOMMIT;\r\n")
            .await;
    assert_eq!(output.expect_success(), "seat,passenger\n2,\"Ada, L.\"\n");
    let query = [
        "sql",
        "Flight",
        "a/b ü",
        "SELECT ? AS number, ? AS blob",
        "-9223372036854775807",
        r#"{"$base64":"AP8="}"#,
        "--format=csv",
    ];
    assert_eq!(
        cluster.run_command(&query).await.expect_success(),
        "number,blob\n-9223372036854775807,x'00ff'\n"
    );
}

#[tokio::test]
async fn bench_verifies_holds_and_detects_lost_ones() {
    let cluster = TestCluster::start(&["--nodes=4", "--sites=4"]).await;
    let arguments = [
        "bench",
        "--host=all",
        "--entities=1",
        "--hot-rate=100",
        "--cold-rate=50",
        "--warmup=0",
        "--duration=2",
        "--json",
    ];
    let report: Report =
        serde_json::from_str(&cluster.run_command(&arguments).await.expect_success()).unwrap();
    let count_successes = |name: &str| report.find_stream(name).unwrap().latency.count_successes();
    assert_eq!(
        report.verification.verified_write_count,
        count_successes("hot_hold") + count_successes("cold_hold")
    );
    for name in
        ["hot_hold", "cold_hold", "hot_read", "cold_read", "declined", "retry", "expiry", "creation", "floor"]
    {
        assert!(count_successes(name) > 0, "{name}");
    }

    let expiring_arguments = [&arguments[..], &["--hold-ttl=120"]].concat();
    let report: Report =
        serde_json::from_str(&cluster.run_command(&expiring_arguments).await.expect_success()).unwrap();
    let hold_counts =
        ["hot_hold", "cold_hold"].map(|name| report.find_stream(name).unwrap().latency.count_successes());
    assert_eq!(report.verification.verified_write_count, hold_counts[0] + hold_counts[1]);
    let query = "SELECT count(*) > 0 AS has_short_holds FROM holds WHERE expires_at < (SELECT max(expires_at) FROM holds) - 3600000";
    let output = cluster.run_command(&["sql", "Flight", "bench-cold-0", query, "--format=csv"]).await;
    assert_eq!(output.expect_success(), "has_short_holds\n1\n");

    let trigger = "CREATE TRIGGER lose_holds AFTER UPDATE ON seats BEGIN DELETE FROM holds; END";
    cluster.run_command(&["sql", "Flight", "bench-cold-0", trigger]).await.expect_success();
    for arguments in [&arguments[..], &expiring_arguments] {
        let output = cluster.run_command(arguments).await;
        assert!(output.stdout.contains("is lost"), "{}", output.stderr);
        output.expect_failure("verification found");
    }
    cluster.run_command(&["bench", "host-death"]).await.expect_failure("only with --local");
}

#[tokio::test]
async fn bench_searches_from_every_site_and_detects_wrong_answers() {
    let cluster = TestCluster::start(&["--nodes=4", "--sites=4"]).await;
    let arguments = "bench search --entities=1 --hot-rate=40 --cold-rate=40 --searches-per-hold=10 --holds-only --warmup=0 --duration=2 --json";
    let arguments = Vec::from_iter(arguments.split(' '));
    let report: Report =
        serde_json::from_str(&cluster.run_command(&arguments).await.expect_success()).unwrap();
    for name in (1..=4).flat_map(|site| ["hot", "cold"].map(|kind| format!("{kind}_search:site-{site}"))) {
        assert!(report.find_stream(&name).unwrap().latency.count_successes() > 0, "{name}");
    }
    let trigger = "CREATE TRIGGER miscount AFTER INSERT ON holds BEGIN UPDATE flight SET (seat_count, sold_count) = (seat_count + 1000, sold_count + 1000); END";
    cluster.run_command(&["sql", "Flight", "bench-cold-0", trigger]).await.expect_success();
    let output = cluster.run_command(&[&arguments[..], &["--max-staleness-ms=1"]].concat()).await;
    assert!(output.stdout.contains("breaks L1"), "{}", output.stderr);
    output.expect_failure("verification found");
}

async fn run_local_benchmark(arguments: &str) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("bench {arguments} --local --nodes=5 --warmup=0 --json");
    let mut command = create_command(&arguments.split(' ').collect::<Vec<_>>());
    let output = run_command(command.current_dir(&directory), "").await.expect_success();
    serde_json::from_str(&output).unwrap()
}

#[tokio::test]
async fn bench_verifies_forwarded_holds_over_tls() {
    let arguments = "--forward=all --set=security.client_tls=always --entities=20 --hot-rate=100 --cold-rate=20 --holds-only --duration=1";
    let report = run_local_benchmark(&format!("{arguments} --cold-skew=1 --floor-rate=0")).await;
    assert!(report.verification.verified_write_count > 0);
    assert!(report.find_stream("floor").is_none() && report.idle_floor_ms.is_some());
}

#[tokio::test]
async fn bench_writes_to_every_entity_after_a_failover() {
    let arguments = "host-death --entities=300 --hot-rate=100 --cold-rate=20 --holds-only --duration=3";
    let report = run_local_benchmark(arguments).await;
    assert!(report.has_owner_changed);
    assert_eq!(report.failover.unwrap().all.count_successes(), 301);
}

#[tokio::test]
async fn bench_stops_at_sigterm_while_its_cluster_starts() {
    let directory = tempfile::tempdir().unwrap();
    // The nodes wait for a hundredth host, so they never become ready.
    let settings = ["--set=cluster.initial_hosts=100", "--set=cluster.startup_wait_ms=600000"];
    let mut command = create_command(&["bench", "--local", "--nodes=4"]);
    let bench = command.args(settings).current_dir(&directory).stderr(Stdio::piped()).spawn().unwrap();
    let pattern = format!("{}/.pindb/bench-*/**/*.log", directory.path().display());
    let count_logs = || glob::glob(&pattern).unwrap().count();
    wait_until("the object store and the nodes have started", async || (count_logs() >= 5).then_some(()))
        .await;
    kill_process(Pid::from_raw(bench.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    let message = String::from_utf8(bench.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(message.contains("terminated"), "{message}");
    assert_eq!(count_logs(), 0);
}

#[tokio::test]
async fn a_closed_standard_output_ends_a_command_as_sigpipe_does() {
    let directory = tempfile::tempdir().unwrap();
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = pindb_test_support::create_command(&["init", "application"]);
    command.current_dir(&directory).stdout(writer).stderr(Stdio::piped());
    let output = command.spawn().unwrap().wait_with_output().await.unwrap();
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(141), &b""[..]));
}
