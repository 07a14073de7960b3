//! A message runs exactly once although its receiver is deleted while receipts are lost and deliveries are repeated.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::fixtures::*;

#[derive(Default)]
struct NetworkState {
    loses_receipts: bool,
    deliveries: Vec<Request>,
}

/// Keeps a copy of each delivery, and delays each response by 5 ms.
struct FaultyRouter(Arc<Runtime>, Arc<Mutex<NetworkState>>);

impl Router for FaultyRouter {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>> {
        let (runtime, network) = (self.0.clone(), self.1.clone());
        let is_delivery = matches!(request.operation, Operation::Deliver(_));
        network.lock().deliveries.extend(is_delivery.then(|| request.clone()));
        Box::pin(async move {
            let result = runtime.execute(request).await;
            sleep(Duration::from_millis(5)).await;
            match is_delivery && network.lock().loses_receipts {
                true => Err(CallError::unknown(ErrorCode::Unavailable, "the response was lost")),
                false => result,
            }
        })
    }
}

struct Fixture {
    host: TestHost,
    network: Arc<Mutex<NetworkState>>,
    /// The value of each run of a message, in any of the receiver's databases.
    runs: Arc<Mutex<Vec<i64>>>,
}

fn get_receiver_key() -> EntityKey {
    EntityKey::new("Receiver", "b").unwrap()
}

fn create_sender_class() -> NativeClass<()> {
    NativeClass::new("Sender").with_method("send", |_, turn, (value,): (i64,)| {
        turn.send_message(get_receiver_key(), "add", &format!("[{value}]"), SendOptions::default())
    })
}

fn create_receiver_class(runs: Arc<Mutex<Vec<i64>>>) -> NativeClass<()> {
    NativeClass::new("Receiver").with_migration(SCHEMA).with_method(
        "add",
        move |_, turn, (value,): (i64,)| {
            runs.lock().push(value);
            add_amount(turn, value)
        },
    )
}

impl Fixture {
    fn start() -> Self {
        let (network, runs) = (Arc::default(), Arc::default());
        let application = NativeApplication::default()
            .with_class(create_sender_class())
            .with_class(create_receiver_class(Arc::clone(&runs)));
        let host = TestHost::start_simulated(Arc::new(application), HostConfig::default());
        host.runtime.set_router(Arc::new(FaultyRouter(host.runtime.clone(), Arc::clone(&network))));
        Self { host, network, runs }
    }

    async fn send_value(&self, sender_name: &str, value: i64) {
        self.host.call_method("Sender", sender_name, "send", json!([value])).await.unwrap();
    }

    async fn run_operation(&self, operation: Operation) -> Result<Value, CallError> {
        self.host.execute_json(Request::new(get_receiver_key(), operation)).await
    }

    async fn create_receiver(&self) {
        self.host.run_sql("Receiver", "b", "UPDATE counter SET value = value + 1").await.unwrap();
    }

    async fn import_receiver(&self) {
        let mut file = rusqlite::Connection::open_in_memory().unwrap();
        file.execute_batch(SCHEMA).unwrap();
        let chunks = futures::stream::iter([Ok(file.serialize(rusqlite::MAIN_DB).unwrap().to_vec().into())]);
        self.host
            .runtime
            .import_database(&get_receiver_key(), chunks, ImportOptions::default())
            .await
            .unwrap();
    }

    /// Ends the faults, lets every retry come due, and returns the runs.
    async fn read_final_runs(&self) -> Vec<i64> {
        self.network.lock().loses_receipts = false;
        sleep(Duration::from_secs(60)).await;
        self.runs.lock().clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_waits_until_a_lost_receipt_is_recorded() {
    let fixture = Fixture::start();
    fixture.network.lock().loses_receipts = true;
    fixture.send_value("a", 1).await;
    sleep(Duration::from_millis(50)).await;
    let end_faults = async {
        sleep(Duration::from_secs(1)).await;
        fixture.network.lock().loses_receipts = false;
    };
    let (deletion, ()) = tokio::join!(fixture.run_operation(Operation::Delete), end_faults);
    assert_eq!(deletion.unwrap(), json!({ "deleted": true }));
    assert_eq!(fixture.read_final_runs().await, [1]);
    assert_eq!(fixture.run_operation(Operation::Inspect).await.unwrap()["exists"], false);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_names_a_sender_that_records_no_receipt_and_force_repeats_no_message() {
    let fixture = Fixture::start();
    fixture.network.lock().loses_receipts = true;
    fixture.send_value("a", 1).await;
    sleep(Duration::from_millis(50)).await;
    let message = assert_refused(fixture.run_operation(Operation::Delete).await, ErrorCode::Unavailable);
    assert!(message.starts_with("Sender/a has not confirmed") && message.contains("--force"), "{message}");
    fixture.send_value("c", 2).await;
    sleep(Duration::from_millis(50)).await;
    assert_eq!(*fixture.runs.lock(), [1, 2], "the refused deletion still pauses the messages");

    fixture.run_operation(Operation::DeleteDamaged).await.unwrap();
    let mut runs = fixture.read_final_runs().await;
    runs.sort();
    assert_eq!(runs, [1, 2]);
}

/// Returns a fixture whose receiver was deleted by force after it had run one message of each sender.
async fn delete_unconfirmed_receiver(sender_count: i64) -> Fixture {
    let fixture = Fixture::start();
    fixture.network.lock().loses_receipts = true;
    for value in 0..sender_count {
        fixture.send_value(&value.to_string(), value).await;
    }
    sleep(Duration::from_millis(50)).await;
    assert_eq!(fixture.runs.lock().len() as i64, sender_count);
    fixture.run_operation(Operation::DeleteDamaged).await.unwrap();
    fixture
}

#[tokio::test(start_paused = true)]
async fn receipts_survive_a_forced_deletion_however_the_receiver_is_created_again() {
    // The key store of 1,500 senders is too large to be copied to a new database.
    for (sender_count, creation) in [2, 1500]
        .into_iter()
        .flat_map(|count| ["none", "write", "import", "second deletion"].map(|creation| (count, creation)))
    {
        let mut fixture = delete_unconfirmed_receiver(sender_count).await;
        match creation {
            "none" => {}
            "import" => fixture.import_receiver().await,
            _ => fixture.create_receiver().await,
        }
        if creation == "second deletion" {
            fixture.run_operation(Operation::Delete).await.unwrap();
        }
        fixture.host.fail_over();
        assert_eq!(fixture.read_final_runs().await.len() as i64, sender_count, "{creation}");
        fixture.send_value("0", -1).await;
        assert_eq!(fixture.read_final_runs().await[sender_count as usize..], [-1], "{creation}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the message has run again")]
async fn receipts_of_a_forced_deletion_outlive_idempotency_keys() {
    let fixture = delete_unconfirmed_receiver(1).await;
    let lifetime_ms = HostConfig::default().idempotency_lifetime_seconds as i64 * 1000;
    fixture.host.environment.set_wall_clock_offset_ms(2 * lifetime_ms);
    assert_eq!(fixture.read_final_runs().await, [0], "the message has run again");
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_delivery_runs_nothing_however_the_receiver_is_created_again() {
    for creation in ["none", "write", "import", "message"] {
        let mut fixture = Fixture::start();
        fixture.send_value("a", 1).await;
        sleep(Duration::from_secs(1)).await;
        fixture.run_operation(Operation::Delete).await.unwrap();
        let deliveries = std::mem::take(&mut fixture.network.lock().deliveries);
        match creation {
            "write" => fixture.create_receiver().await,
            "import" => fixture.import_receiver().await,
            "message" => fixture.send_value("c", 2).await,
            _ => {}
        }
        let expected = fixture.read_final_runs().await;
        fixture.host.fail_over();
        for delivery in deliveries {
            fixture.host.runtime.execute(delivery).await.unwrap();
        }
        assert_eq!(fixture.read_final_runs().await, expected, "{creation}");
        assert_eq!(fixture.run_operation(Operation::Inspect).await.unwrap()["exists"], creation != "none");
        fixture.send_value("a", 3).await;
        assert_eq!(fixture.read_final_runs().await, [expected, vec![3]].concat(), "{creation}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_never_pauses_does_not_prevent_a_deletion() {
    let fixture = Fixture::start();
    let mut sent_count = 0;
    let send_values = async {
        loop {
            sent_count += 1;
            fixture.send_value("a", sent_count).await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let delete_receiver = async {
        sleep(Duration::from_millis(100)).await;
        fixture.run_operation(Operation::Delete).await
    };
    let deletion =
        tokio::select! { biased; deletion = delete_receiver => deletion, () = send_values => unreachable!() };
    assert_eq!(deletion.unwrap(), json!({ "deleted": true }));
    assert!(sent_count < 300, "the deletion ended after {sent_count} messages");
    let runs = fixture.read_final_runs().await;
    assert!(
        runs.len() as i64 >= sent_count - 1 && runs.iter().copied().eq(1..=runs.len() as i64),
        "{runs:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_was_deleted_or_whose_class_was_removed_does_not_prevent_a_deletion() {
    let fixture = Fixture::start();
    fixture.send_value("a", 1).await;
    fixture.send_value("c", 2).await;
    let sender_key = EntityKey::new("Sender", "a").unwrap();
    fixture.host.execute_json(Request::new(sender_key, Operation::Delete)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let application = NativeApplication::default().with_class(create_receiver_class(fixture.runs.clone()));
    fixture.host.runtime.set_application(Arc::new(application));
    assert_eq!(fixture.run_operation(Operation::Delete).await.unwrap(), json!({ "deleted": true }));
}

/// Reports each question to a sender, and routes it once the receiver of the report has dropped it.
struct PausingRouter(Arc<Runtime>, mpsc::UnboundedSender<oneshot::Sender<()>>);

impl Router for PausingRouter {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>> {
        let (runtime, (guard, released)) = (self.0.clone(), oneshot::channel());
        if matches!(request.operation, Operation::Messages(_)) {
            _ = self.1.send(guard);
        }
        Box::pin(async move {
            _ = released.await;
            runtime.execute(request).await
        })
    }
}

#[tokio::test]
async fn a_deletion_that_has_waited_for_a_sender_stops_a_long_turn() {
    let (start_sender, mut start_receiver) = mpsc::unbounded_channel();
    let receiver_class = create_receiver_class(Arc::default()).with_method("loop", move |_, turn, ()| {
        start_sender.send(()).unwrap();
        while !turn.get_interrupt().should_stop() {}
        Ok(())
    });
    let application =
        NativeApplication::default().with_class(create_sender_class()).with_class(receiver_class);
    let host = TestHost::start_with_config(Arc::new(application), HostConfig::default());
    let (question_sender, mut question_receiver) = mpsc::unbounded_channel();
    host.runtime.set_router(Arc::new(PausingRouter(host.runtime.clone(), question_sender)));
    host.call_method("Sender", "a", "send", json!([1])).await.unwrap();
    let inspect_sender = || Request::new(EntityKey::new("Sender", "a").unwrap(), Operation::Inspect);
    wait_until(async || host.execute_json(inspect_sender()).await.unwrap()["messages"]["backlog_count"] == 0)
        .await;

    let deletion = spawn_request(&host, Request::new(get_receiver_key(), Operation::Delete));
    let guard = question_receiver.recv().await;
    let (result, ()) = tokio::join!(host.call_method("Receiver", "b", "loop", json!([])), async {
        start_receiver.recv().await;
        drop((guard, question_receiver));
    });
    assert!(result.unwrap_err().message.contains("an operator's request was waiting"));
    assert_eq!(deletion.await.unwrap().unwrap().body, r#"{"deleted":true}"#);
}

/// Returns the sorted runs, and the number of sent messages. `deletion` is the operation that deletes the receiver.
async fn run_random_deletions(seed: u64, deletion: Operation) -> (Vec<i64>, i64) {
    let (fixture, mut random, mut sent_count) = (Fixture::start(), StdRng::seed_from_u64(seed), 0);
    for _ in 0..150 {
        match random.random_range(0..12) {
            0..4 => {
                fixture.send_value(["a", "c", "d"].choose(&mut random).unwrap(), sent_count).await;
                sent_count += 1;
            }
            4 => fixture.network.lock().loses_receipts = random.random_bool(0.4),
            5 => drop(spawn_request(&fixture.host, Request::new(get_receiver_key(), deletion.clone()))),
            6 => fixture.create_receiver().await,
            7 | 8 => {
                let delivery = fixture.network.lock().deliveries.choose(&mut random).cloned();
                delivery.into_iter().for_each(|delivery| drop(spawn_request(&fixture.host, delivery)));
            }
            _ => sleep(Duration::from_millis(random.random_range(0..40))).await,
        }
    }
    let mut runs = fixture.read_final_runs().await;
    runs.sort();
    (runs, sent_count)
}

#[tokio::test(start_paused = true)]
async fn random_deletions_neither_lose_nor_repeat_a_message() {
    for seed in 0..30 {
        let (runs, sent_count) = run_random_deletions(seed, Operation::Delete).await;
        assert_eq!(runs, Vec::from_iter(0..sent_count), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn random_forced_deletions_neither_lose_nor_repeat_a_message() {
    for seed in 0..30 {
        let (runs, sent_count) = run_random_deletions(seed, Operation::DeleteDamaged).await;
        assert_eq!(runs, Vec::from_iter(0..sent_count), "seed {seed}");
    }
}
