//! Quick seeded runs of `pindb chaos`.

use std::path::Path;

use pindb_protocol::Mutation;
use pindb_test_support::{TestCluster, create_command, run_command, wait_until};
use serde_json::Value;
use tempfile::TempDir;

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn random_faults_cause_no_violation() {
    check_random_faults(&[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_faults_cause_no_violation_with_lease_reads() {
    check_random_faults(&["--set", "host.quorum_reads=false"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_outage_of_one_of_three_buckets_causes_no_violation() {
    check_random_faults(&["--scenario=bucket-outage"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_one_of_three_buckets_causes_no_violation() {
    check_random_faults(&["--scenario=bucket-loss"]).await;
}

/// In this scenario, each ledger's creation is a commit of its own.
#[tokio::test(flavor = "multi_thread")]
async fn failovers_cause_no_violation_after_a_migration_with_a_random_value() {
    check_random_faults(&["--scenario=recoverer-death"]).await;
}

async fn check_random_faults(options: &[&str]) {
    // The directory remains after a failure, with the history and the logs.
    let directory = TempDir::with_prefix("pindb-chaos-").unwrap().keep();
    let mut command =
        create_command(&["chaos", "--seed=1", "--duration-seconds=30", "--rate=200", "--ledgers=100"]);
    command.args(options);
    // Every wait of the command has its own timeout.
    assert!(command.arg("--output-directory").arg(&directory).status().await.unwrap().success());

    let report = read_report(&directory);
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(report["exported_ledger_count"], 100);
    assert!(report["acknowledged_write_count"].as_u64().unwrap() > 200, "{report}");
    let first_fault = report["faults"][0].as_str().unwrap().split(' ').next().unwrap();
    assert!(std::fs::read_to_string(directory.join("timeline.svg")).unwrap().contains(first_fault));
    std::fs::remove_dir_all(directory).unwrap();
}

/// The nodes inherit the variable. A binary that must ignore it passes the same run.
#[tokio::test(flavor = "multi_thread")]
async fn broken_stale_reads_and_deliveries_are_caught() {
    let directory = TempDir::with_prefix("pindb-chaos-").unwrap();
    let mut command = create_command(&["chaos", "--scenario=paused-owner", "--duration-seconds=1"]);
    command.args(["--rate=200", "--ledgers=5", "--output-directory"]).arg(directory.path());
    command.env("PINDB_MUTATIONS", "L2IgnoreMinSequence,IgnoreDeliveryReports,RepeatMessages");
    assert_eq!(command.status().await.unwrap().success(), !Mutation::READS_ENVIRONMENT);
    let violations = read_report(directory.path())["violations"].to_string();
    for expected in ["L2: it lacks its min_sequence", "has run twice"] {
        assert_eq!(violations.contains(expected), Mutation::READS_ENVIRONMENT, "{expected}: {violations}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn histories_of_two_recorders_pass_only_together() {
    let cluster = TestCluster::start(&["--nodes=7"]).await;
    let directory = TempDir::new().unwrap();
    let run_chaos = async |arguments: &[&str]| {
        let mut command = cluster.create_command(&["chaos"]);
        run_command(command.args(arguments).current_dir(&directory), "").await
    };
    let record = ["record", "--run-id=run", "--duration-seconds=5", "--rate=100", "--ledgers=20"];
    run_chaos(&record).await.expect_failure("--deploy");

    let run_recorder = async |index| {
        let options = ["--deploy", "--recorder-index", index, "--output-directory", index];
        run_chaos(&[record, options].concat()).await.expect_success()
    };
    let destroy_owner = async {
        let ledger = cluster.get_entity("ChaosLedger", "run-0");
        let read_state =
            async || ledger.read::<Value>("readState", ()).await.ok().filter(|state| state["length"] != 0);
        wait_until("the ledger has an entry", read_state).await;
        cluster.destroy_nodes(&[&cluster.wait_for_full_ensemble(&ledger).await.owner]).await;
    };
    tokio::join!(run_recorder("0"), run_recorder("1"), destroy_owner);

    run_chaos(&["check", "0/history.jsonl", "1/history.jsonl", "--output-directory=."])
        .await
        .expect_success();
    assert_eq!(read_report(directory.path())["exported_ledger_count"], 20);
    let output = run_chaos(&["check", "0/history.jsonl"]).await;
    assert!(!output.is_success && output.stdout.contains("PhantomWrite"), "{output:?}");
}
