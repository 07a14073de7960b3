//! Alarms, asynchronous calls and runaway entities across failovers and planned moves.

use std::sync::atomic::{AtomicBool, Ordering};

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const SOURCE: &str = r#"
import { Entity } from "pindb:runtime";

export class Account extends Entity {
  static migrations = ["CREATE TABLE account (balance INTEGER); INSERT INTO account VALUES (0)"];

  add(amount) {
    return this.ctx.storage.sql.exec("UPDATE account SET balance = balance + ? RETURNING balance", amount).one().balance;
  }

  getBalance() {
    return this.ctx.storage.sql.exec("SELECT balance FROM account").one().balance;
  }

  async transfer(recipient, delayMs) {
    this.add(-1);
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    await this.env.Account.getByName(recipient).add(1);
  }

  async lendUnit(borrower) {
    this.add(-1);
    await this.env.Account.getByName(borrower).repayWhenFunded(this.ctx.id.name);
  }

  async repayWhenFunded(lender) {
    while (this.getBalance() === 0) await scheduler.wait(20);
    await this.env.Account.getByName(lender).add(1);
  }

  failAfterWrite() {
    this.add(1000);
    throw new Error("failure");
  }

  startAlarm() {
    this.ctx.storage.setAlarm(Date.now());
  }

  async alarm() {
    const observer = this.env.Account.getByName("observer");
    if ((await observer.getBalance()) === 0) throw new Error("the observer is not ready");
    await observer.add(100);
  }

  loopForever() {
    this.add(1000);
    for (;;) try { for (;;); } catch {}
  }
}
"#;

async fn start_cluster() -> TestCluster {
    let arguments = [
        ["--nodes", "6"],
        ["--sites", "6"],
        ["--set", "host.max_turn_cpu_ms=300"],
        ["--set", "host.partition_drain_timeout_ms=60000"],
    ];
    TestCluster::start_with_source(SOURCE, arguments.as_flattened()).await
}

async fn get_balance(cluster: &TestCluster, name: &str) -> i64 {
    cluster.get_entity("Account", name).read("getBalance", json!([])).await.unwrap()
}

/// Returns the ids of the entity's owner and of another node.
async fn locate_account(cluster: &TestCluster, name: &str) -> (String, String) {
    let owner = cluster.wait_for_full_ensemble(&cluster.get_entity("Account", name)).await.owner;
    let other_node = cluster.file.nodes.iter().find(|node| node.id != owner).unwrap();
    (owner, other_node.id.clone())
}

/// Sends one request, without retries.
async fn call_once(
    cluster: &TestCluster,
    node_id: &str,
    path: &str,
    arguments: Value,
    key: &str,
) -> (u16, Value) {
    let request = cluster.build_request(node_id, Method::POST, &format!("/v1/entities/Account/{path}"));
    send_request(request.header("Idempotency-Key", key).header("Pindb-Timeout-Ms", 120_000).json(&arguments))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_keeps_alarms_and_never_repeats_a_partial_call() {
    let cluster = start_cluster().await;
    let (owner, other_node) = locate_account(&cluster, "a").await;
    cluster.get_entity("Account", "a").call::<()>("startAlarm", json!([])).await.unwrap();
    let transfer = || call_once(&cluster, &other_node, "a/call/transfer", json!(["b", 600_000]), "transfer");
    let destroy_owner = async {
        wait_until("the debit is committed", async || (get_balance(&cluster, "a").await == -1).then_some(()))
            .await;
        cluster.destroy_nodes(&[&owner]).await;
    };
    tokio::select! {
        response = transfer() => panic!("the transfer ended early: {response:?}"),
        () = destroy_owner => {}
    }

    cluster.get_entity("Account", "observer").call::<i64>("add", json!([1])).await.unwrap();
    wait_until("the alarm has succeeded", async || {
        (get_balance(&cluster, "observer").await > 100).then_some(())
    })
    .await;

    let (status, body) = transfer().await;
    assert_eq!(
        json!([status, body["error"]["code"], body["error"]["outcome"]]),
        json!([422, "call_interrupted", "unknown"])
    );
    assert_eq!([get_balance(&cluster, "a").await, get_balance(&cluster, "b").await], [-1, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_planned_move_finishes_calls_between_entities() {
    const ACCOUNT_COUNT: usize = 40;
    let cluster = start_cluster().await;
    let (owner, other_node) = locate_account(&cluster, "from-0").await;
    let has_moved = AtomicBool::new(false);
    let run_transfers = async |index: usize| {
        let (sender, recipient, mut count) = (format!("from-{index}"), format!("to-{index}"), 0);
        while !has_moved.load(Ordering::Relaxed) {
            count += 1;
            let path = format!("{sender}/call/transfer");
            let (status, body) =
                call_once(&cluster, &other_node, &path, json!([recipient, 20]), &count.to_string()).await;
            assert_eq!(status, 200, "{body}");
        }
        assert_eq!(
            [get_balance(&cluster, &sender).await, get_balance(&cluster, &recipient).await],
            [-count, count]
        );
    };
    let stop_owner = async {
        wait_until("transfers are running", async || {
            (get_balance(&cluster, "from-0").await < -3).then_some(())
        })
        .await;
        cluster.stop_process(&owner, Signal::TERM).await;
        has_moved.store(true, Ordering::Relaxed);
    };
    tokio::join!(futures::future::join_all((0..ACCOUNT_COUNT).map(&run_transfers)), stop_owner);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_runaway_entity_is_rolled_back_and_causes_no_failover() {
    let cluster = start_cluster().await;
    let (owner, _) = locate_account(&cluster, "a").await;
    let account = cluster.get_entity("Account", "a");
    for expected in 1..=3 {
        let (status, body) = call_once(&cluster, &owner, "a/call/loopForever", json!([]), "loop").await;
        assert_eq!(
            json!([status, body["error"]["code"], body["error"]["outcome"]]),
            json!([422, "limit_exceeded", "not_applied"])
        );
        assert_eq!(account.call::<i64>("add", json!([1])).await.unwrap(), expected);
    }
    assert_eq!(account.get_location().await.unwrap().owner, owner);
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_awaits_a_callback_from_another_node_outlives_the_rollback_of_another_call() {
    let cluster = start_cluster().await;
    let (owner, _) = locate_account(&cluster, "a").await;
    let mut borrower = String::from("b");
    while locate_account(&cluster, &borrower).await.0 == owner {
        borrower.push('b');
    }
    let loan = call_once(&cluster, &owner, "a/call/lendUnit", json!([borrower]), "loan");
    let ((status, body), ()) = tokio::join!(loan, async {
        wait_until("the debit is committed", async || (get_balance(&cluster, "a").await == -1).then_some(()))
            .await;
        let (_, body) = call_once(&cluster, &owner, "a/call/failAfterWrite", json!([]), "failure").await;
        assert_eq!(body["error"]["code"], "application_error", "{body}");
        cluster.get_entity("Account", &borrower).call::<i64>("add", json!([1])).await.unwrap();
    });
    assert_eq!(status, 200, "{body}");
    assert_eq!(get_balance(&cluster, "a").await, 0);
}
