//! The main job: acknowledged seat holds survive the loss of their owner and two relays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pindb_client::{Entity, RequestOptions, SqlValue, Statement};
use pindb_test_support::{Signal, TestCluster, wait_until};
use serde_json::json;
use tokio::task::JoinSet;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Flight extends Entity {
  static migrations = ["CREATE TABLE holds (seat TEXT PRIMARY KEY, passenger TEXT NOT NULL)"];

  holdSeat(seat, passenger) {
    this.ctx.storage.sql.exec("INSERT INTO holds VALUES (?, ?)", seat, passenger);
    return this.ctx.storage.sql.exec("SELECT count(*) AS held FROM holds").one().held;
  }
}
"#;
const HOT_FLIGHT: &str = "MF100";
const HOT_CLIENT_COUNT: usize = 48;
const COLD_CLIENT_COUNT: usize = 16;
const COLD_FLIGHT_COUNT: usize = 200;

struct AcknowledgedHold {
    flight: String,
    seat: String,
    /// The number of holds on the flight, this one included.
    hold_count: usize,
}

/// Clients that hold seats without a pause, and retry each hold with its idempotency key until it succeeds.
struct Workload {
    clients: JoinSet<Vec<AcknowledgedHold>>,
    hot_hold_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
}

impl Workload {
    fn start(cluster: &TestCluster) -> Self {
        let mut workload =
            Self { clients: JoinSet::new(), hot_hold_count: Arc::default(), is_stopped: Arc::default() };
        for client_index in 0..HOT_CLIENT_COUNT + COLD_CLIENT_COUNT {
            let (hot_hold_count, is_stopped) = (workload.hot_hold_count.clone(), workload.is_stopped.clone());
            let (client, is_hot) = (cluster.client.clone(), client_index < HOT_CLIENT_COUNT);
            workload.clients.spawn(async move {
                let mut holds = Vec::new();
                while !is_stopped.load(Ordering::Relaxed) {
                    let cold_flight =
                        format!("MF{}", 1000 + (client_index * 13 + holds.len()) % COLD_FLIGHT_COUNT);
                    let flight = if is_hot { HOT_FLIGHT.into() } else { cold_flight };
                    let seat = format!("{client_index}-{}", holds.len());
                    let entity = client.get_entity("Flight", &flight).unwrap();
                    let hold_count = entity.call("holdSeat", (&seat, "Ada")).await.unwrap();
                    holds.push(AcknowledgedHold { flight, seat, hold_count });
                    hot_hold_count.fetch_add(is_hot.into(), Ordering::Relaxed);
                }
                holds
            });
        }
        workload
    }

    async fn wait_for_hot_holds(&self, hold_count: u64) {
        let expected = self.hot_hold_count.load(Ordering::Relaxed) + hold_count;
        let check = async || (self.hot_hold_count.load(Ordering::Relaxed) >= expected).then_some(());
        wait_until("the hot flight has taken more holds", check).await;
    }

    async fn stop(self) -> Vec<AcknowledgedHold> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.clients.join_all().await.into_iter().flatten().collect()
    }
}

/// Checks that each database has exactly the acknowledged holds, in the order that the responses reported.
async fn verify_holds(cluster: &TestCluster, holds: &[AcknowledgedHold]) {
    let mut expected = BTreeMap::<&str, BTreeSet<_>>::new();
    for hold in holds {
        expected.entry(&hold.flight).or_default().insert((hold.hold_count as i64, hold.seat.as_str()));
    }
    for (flight, holds) in expected {
        let statements =
            ["SELECT rowid, seat FROM holds ORDER BY rowid", "PRAGMA integrity_check"].map(Statement::new);
        let results = cluster.get_entity("Flight", flight).query_sql(&statements).await.unwrap();
        let expected_rows: Vec<Vec<SqlValue>> =
            holds.into_iter().map(|(count, seat)| vec![count.into(), seat.into()]).collect();
        assert!(
            results[0].rows == expected_rows,
            "{flight} has {} holds, expected {}",
            results[0].rows.len(),
            expected_rows.len()
        );
        assert_eq!(results[1].rows, [["ok".into()]]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn holds_survive_the_loss_of_the_owner_and_two_relays() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--site-rtt-ms", "10"]).await;
    cluster.set_object_store_faults(json!({ "latency_ms": 40, "latency_p99_ms": 200 })).await;
    let flight = cluster.get_entity("Flight", HOT_FLIGHT);
    let workload = Workload::start(&cluster);
    // The second round destroys a successor whose state still rests on its predecessor's log.
    for _ in 0..2 {
        workload.wait_for_hot_holds(2000).await;
        let before = cluster.wait_for_full_ensemble(&flight).await;
        let destroyed = [&before.owner, &before.relays[0], &before.relays[1]].map(String::as_str);
        cluster.destroy_nodes(&destroyed).await;
        workload.wait_for_hot_holds(2000).await;
        let after = flight.get_location().await.unwrap();
        assert!(after.epoch > before.epoch && !destroyed.contains(&after.owner.as_str()), "{after:?}");
        destroyed.iter().for_each(|node_id| cluster.start_process(node_id));
        for node_id in destroyed {
            cluster.wait_until_ready(node_id).await;
        }
    }
    verify_holds(&cluster, &workload.stop().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holds_and_idempotency_keys_survive_restarts_of_the_whole_cluster() {
    async fn hold_seat_once(flight: Entity) -> (u64, u64) {
        let options = RequestOptions::from(pindb_client::Idempotency::Key("first".into()));
        let response = flight.call_with_options("holdSeat", ("1A", "Ada"), &options).await.unwrap();
        (response.result, response.sequence)
    }
    let application = pindb_test_support::write_application(APPLICATION);
    let arguments = [application.path().to_str().unwrap(), "--nodes", "6", "--sites", "3"];
    let mut cluster = TestCluster::start(&arguments).await;
    let first_response = hold_seat_once(cluster.get_entity("Flight", "MF1")).await;
    let workload = Workload::start(&cluster);
    workload.wait_for_hot_holds(1000).await;
    let holds = workload.stop().await;
    for signal in [Signal::KILL, Signal::TERM] {
        cluster = cluster.restart(signal, &arguments).await;
        verify_holds(&cluster, &holds).await;
        assert_eq!(hold_seat_once(cluster.get_entity("Flight", "MF1")).await, first_response);
    }
}
