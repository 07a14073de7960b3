//! Entities that send messages to a few receivers, and the check that each runs exactly once and in order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;
use pindb_history_checker::{LoggedMessage, find_missing_message};
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, EntityError, NativeClass, Operation, Request, Response, SendOptions, Turn};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::deletions::send_request;
use crate::Simulator;
use crate::checkers::Violation;
use crate::settings::choose;
use crate::world::{AVAILABILITY_TIMEOUT, POLL_INTERVAL};

const CLASS: &str = "Mailbox";
const SENDER_COUNT: usize = 10;
/// The receivers have the indexes after those of the senders.
const RECEIVER_COUNT: usize = 2;

fn create_key(index: usize) -> EntityKey {
    EntityKey::new(CLASS, &index.to_string()).expect("the name is valid")
}

fn append_entry(turn: &mut dyn Turn, entry: LoggedMessage) -> Result<(), EntityError> {
    turn.get_session()?.prepare("INSERT INTO log VALUES (?)")?.execute([json!(entry).to_string()])?;
    Ok(())
}

pub(super) fn create_class(simulator: &Arc<Simulator>) -> NativeClass<()> {
    let simulator = simulator.clone();
    NativeClass::new(CLASS)
        .with_migration("CREATE TABLE log (entry TEXT)")
        .with_method("send", |_, turn, (entries, is_rolled_back): (Vec<LoggedMessage>, bool)| {
            for entry in entries {
                append_entry(turn, entry)?;
                let options = SendOptions {
                    delay: Duration::from_millis(entry.delay_ms),
                    replacement_key: entry.is_replaceable.then_some("key"),
                };
                turn.send_message(
                    create_key(entry.receiver),
                    "receive",
                    &json!([entry]).to_string(),
                    options,
                )?;
            }
            if is_rolled_back { Err(EntityError::new("the sender fails")) } else { Ok(()) }
        })
        .with_method("receive", move |_, turn, (entry,)| {
            append_entry(turn, entry)?;
            if simulator.fork_random().u8(..40) == 0 {
                simulator.increment_counter("failed_messages");
                return Err(EntityError::new("the receiver fails"));
            }
            Ok(())
        })
        .with_method("read", |_, turn, ()| {
            let mut select = turn.get_session()?.prepare("SELECT entry FROM log ORDER BY rowid")?;
            let texts = select.query_map([], |row| row.get::<_, String>(0))?;
            texts
                .map(|text| Ok(serde_json::from_str(&text?)?))
                .collect::<Result<Vec<LoggedMessage>, EntityError>>()
        })
}

/// Routes a request about messages. Some are repeated seconds later, and some lose their response.
pub(super) async fn route_request(
    simulator: Arc<Simulator>,
    request: Request,
) -> Result<Response, CallError> {
    let mut random = simulator.fork_random();
    let is_delivery = matches!(request.operation, Operation::Deliver(_));
    simulator.increment_counter(if is_delivery { "deliveries" } else { "message_queries" });
    if random.u8(..4) == 0 {
        let (simulator, request, delay_ms) =
            (simulator.clone(), request.clone(), choose(&mut random, &[0, 30, 1500, 4000]));
        tokio::spawn(async move {
            sleep(Duration::from_millis(delay_ms)).await;
            send_request(&simulator, request).await
        });
    }
    let result = send_request(&simulator, request).await;
    if random.u8(..8) == 0 {
        sleep(Duration::from_millis(choose(&mut random, &[0, 1500]))).await;
        return Err(CallError::unknown(pindb_runtime::ErrorCode::NoOwner, "the response was lost"));
    }
    result
}

fn create_call(index: usize, method: &str, arguments: &serde_json::Value) -> Request {
    Request::new(
        create_key(index),
        Operation::Call { method: method.into(), arguments: arguments.to_string().into() },
    )
}

async fn read_logs(simulator: &Simulator, indexes: std::ops::Range<usize>) -> Option<Vec<LoggedMessage>> {
    let mut entries = Vec::new();
    for index in indexes {
        let mut request = create_call(index, "read", &json!([]));
        request.is_quorum_read = true;
        let response = send_request(simulator, request).await.ok()?;
        entries.extend(
            serde_json::from_slice::<Vec<LoggedMessage>>(&response.body).expect("the method returns entries"),
        );
    }
    Some(entries)
}

#[derive(Default)]
pub(crate) struct MessageClients {
    acknowledged_entries: Mutex<Vec<LoggedMessage>>,
}

impl MessageClients {
    async fn run_sender(&self, simulator: &Simulator, sender: usize, mut random: Rng) {
        loop {
            let entries = Vec::from_iter((0..choose(&mut random, &[1, 1, 1, 3, 12])).map(|_| {
                let delay_ms = choose(&mut random, &[0, 0, 0, 0, 0, 0, 1, 300, 8000]);
                let (receiver, is_replaceable) =
                    (SENDER_COUNT + random.usize(..RECEIVER_COUNT), delay_ms == 0 && random.u8(..3) == 0);
                LoggedMessage { sender, receiver, token: random.u32(..), delay_ms, is_replaceable }
            }));
            match send_request(
                simulator,
                create_call(sender, "send", &json!([entries, random.u8(..10) == 0])),
            )
            .await
            {
                Ok(_) => self.acknowledged_entries.lock().extend(entries),
                Err(error) if error.message.contains("max_message_backlog") => {
                    simulator.increment_counter("full_backlogs")
                }
                Err(_) => {}
            }
            sleep(Duration::from_millis(choose(&mut random, &[0, 0, 20, 300, 3000]))).await;
        }
    }

    /// Runs until the future is dropped.
    pub async fn send_messages(self: Arc<Self>, simulator: Arc<Simulator>) {
        join_all(
            (0..SENDER_COUNT).map(|sender| self.run_sender(&simulator, sender, simulator.fork_random())),
        )
        .await;
    }

    /// Follows the last fault. No request reaches a sender before its acknowledged messages have run.
    pub async fn check_deliveries(&self, simulator: &Simulator) -> Result<(), Violation> {
        let deadline = Instant::now() + 2 * AVAILABILITY_TIMEOUT;
        let acknowledged_entries = self.acknowledged_entries.lock().clone();
        let mut missing_entry = None;
        while Instant::now() < deadline {
            sleep(5 * POLL_INTERVAL).await;
            let Some(received) = read_logs(simulator, SENDER_COUNT..SENDER_COUNT + RECEIVER_COUNT).await
            else {
                continue;
            };
            let received_entries = BTreeSet::from_iter(&received);
            let is_missing =
                |entry: &&LoggedMessage| !entry.is_replaceable && !received_entries.contains(entry);
            missing_entry = acknowledged_entries.iter().find(is_missing).copied();
            if missing_entry.is_none()
                && let Some(sent) = read_logs(simulator, 0..SENDER_COUNT).await
            {
                missing_entry = find_missing_message(&sent, &received)
                    .map_err(|violation| format!("messages: {violation}"))?;
                if missing_entry.is_none() {
                    return Ok(());
                }
            }
        }
        Err(format!("messages: {missing_entry:?} does not run"))
    }
}
