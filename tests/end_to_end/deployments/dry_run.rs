//! `pindb deploy --dry-run`.

use super::partial::deploy_with;
use super::*;

const TABLE: &str = "CREATE TABLE holds (seat); CREATE TABLE seats (seat PRIMARY KEY)";
const INDEX: &str = "CREATE UNIQUE INDEX unique_seat ON holds (seat)";
/// It fails only at the commit.
const DEFERRED_KEY: &str = "CREATE TABLE sold (seat REFERENCES seats DEFERRABLE INITIALLY DEFERRED); \
    INSERT INTO sold SELECT seat FROM holds WHERE seat = 'orphan'";
const DORMANCY_SETTINGS: [&str; 5] = [
    "log.segment_interval_ms=300",
    "cluster.group_partitions_per_host=1",
    "archive.checkpoint_age_seconds=1",
    "archive.max_active_entities=0",
    "archive.min_demoted_names=1",
];

fn create_flights(migrations: &[&str]) -> String {
    create_flight_source("Flight", migrations)
}

async fn insert_holds(cluster: &TestCluster, name: &str, values: &str) {
    let sql = format!("INSERT INTO holds VALUES {values}");
    cluster.run_command(&["sql", "Flight", name, &sql]).await.expect_success();
}

fn list_failed_names(output: &str) -> BTreeSet<&str> {
    output.lines().filter_map(|line| Some(line.split_once("Flight/")?.1.split_once(": ")?.0)).collect()
}

#[tokio::test]
async fn dry_run_names_the_entities_that_the_deployment_would_fail_and_changes_nothing() {
    let settings = DORMANCY_SETTINGS.into_iter().flat_map(|setting| ["--set", setting]);
    let arguments = Vec::from_iter(CLUSTER_ARGUMENTS.into_iter().chain(settings));
    let cluster = TestCluster::start_with_source(&create_flights(&[TABLE]), &arguments).await;
    for index in 0..ENTITY_COUNT {
        let values = ["(1), (1)", "('orphan')", "(1), (2)", "(3)", "(4)"][index % 5];
        insert_holds(&cluster, &index.to_string(), values).await;
    }
    wait_until("every entity is dormant", async || {
        let mut count = 0.0;
        for node in &cluster.file.nodes {
            count += cluster.get_metric(&node.id, "pindb_archive_demoted_names_total").await;
        }
        (count >= ENTITY_COUNT as f64).then_some(())
    })
    .await;
    insert_holds(&cluster, "cached", "(5), (5)").await;
    let list_entities = async || cluster.run_command(&["entity", "list"]).await.expect_success();
    let entities = list_entities().await;

    // The dry run begins during a failover.
    let source = create_flights(&[TABLE, INDEX, DEFERRED_KEY]) + "export class Route extends Entity {}";
    cluster.stop_process("node-5", Signal::KILL).await;
    let output = deploy_with(&cluster, &source, &["--dry-run"]).await;
    let failed_names = list_failed_names(&output.stdout);
    assert_eq!(failed_names, ["0", "1", "5", "6", "10", "11", "15", "16", "cached"].into(), "{output:?}");
    for line in [
        "Flight/0: migration_failed: migrations[1] failed: UNIQUE constraint failed: holds.seat",
        "Flight/1: migration_failed: the pending migrations cannot commit",
        "Flight: 21 entities checked, 9 failed",
        "Route: 0 entities checked, 0 failed",
    ] {
        assert!(output.stdout.contains(line) && !output.is_success, "{line}: {output:?}");
    }
    deploy_with(&cluster, &create_flights(&[TABLE, "DELETE FROM holds"]), &["--dry-run"])
        .await
        .expect_success();
    assert_eq!(list_entities().await, entities);
    assert_eq!(cluster.run_command(&["deployments"]).await.expect_success().matches("Flight").count(), 1);

    // It makes the checks of a deployment too.
    let edited = create_flights(&["CREATE TABLE holds (seat, fare)"]);
    deploy_with(&cluster, &edited, &["--dry-run"]).await.expect_failure("migrations[0] differs");
    deploy_with(&cluster, &edited, &["--dry-run", "--force"]).await.expect_success();
    deploy_with(&cluster, &create_flight_source("Trip", &[TABLE]), &["--dry-run", "--force"])
        .await
        .expect_failure("the entities of Flight would refuse calls");
    deploy_with(&cluster, &source, &["--dry-run", "--percent", "5"])
        .await
        .expect_failure("a partial deployment");

    deploy_source(&cluster, &source).await.expect_success();
    let migration = cluster.run_command(&["migrate", "Flight"]).await;
    let names = migration.stderr.lines().filter_map(|line| line.split('"').nth(1));
    assert_eq!(BTreeSet::from_iter(names), failed_names);
    let output = deploy_with(&cluster, &create_flights(&[TABLE]), &["--dry-run", "--force"]).await;
    assert_eq!(output.stdout.matches("schema_too_new").count(), 12, "{output:?}");
}

#[tokio::test]
async fn dry_run_applies_the_limit_on_a_database_s_size() {
    let arguments = [&CLUSTER_ARGUMENTS[..], &["--set", "host.max_database_mib=4"]].concat();
    let cluster = TestCluster::start_with_source(&create_flights(&[TABLE]), &arguments).await;
    insert_holds(&cluster, "large", "(zeroblob(3000000))").await;
    insert_holds(&cluster, "small", "(1)").await;
    let source = create_flights(&[TABLE, "CREATE TABLE copy AS SELECT * FROM holds"]);
    let output = deploy_with(&cluster, &source, &["--dry-run"]).await;
    assert_eq!(list_failed_names(&output.stdout), ["large"].into(), "{output:?}");
}

#[tokio::test]
async fn dry_run_applies_the_limits_on_a_commit_and_on_cpu_time() {
    let settings = ["--set", "log.max_commit_mib=16", "--set", "host.max_migration_cpu_ms=300"];
    let arguments = [&CLUSTER_ARGUMENTS[..], &settings].concat();
    let cluster = TestCluster::start_with_source(&create_flights(&[TABLE]), &arguments).await;
    for (name, values) in [("large", "(randomblob(9000000))"), ("slow", "(5000000)"), ("small", "(1)")] {
        insert_holds(&cluster, name, values).await;
    }
    let migration = "CREATE TABLE copy AS SELECT seat AS a, seat AS b FROM holds; CREATE TABLE total AS \
        WITH RECURSIVE s(i) AS (SELECT seat FROM holds WHERE typeof(seat) = 'integer' \
        UNION ALL SELECT i - 1 FROM s WHERE i > 0) SELECT count(*) FROM s";
    let output = deploy_with(&cluster, &create_flights(&[TABLE, migration]), &["--dry-run"]).await;
    assert_eq!(list_failed_names(&output.stdout), ["large", "slow"].into(), "{output:?}");
    assert!(output.stdout.contains("large: too_large"), "{output:?}");
}
