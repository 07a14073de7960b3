//! The workload's calls as Rivet actions, pipelined on one WebSocket per flight.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use pindb_bench::client_flights::{COUNT_HOLDS, LIST_HOLDS};
use pindb_bench::client_target::EntityAddress;
use pindb_bench::flight::{Availability, FlightSession, HOLDS_PER_PAGE, Hold, HoldRequest, Target};
use pindb_client::{Error, ErrorKind, Outcome};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

/// The library's default of 128 KiB is cleared before each read.
const READ_BUFFER_BYTES: usize = 8 << 10;
/// Rivet 3.0.0 refuses a new actor's writes for seconds after about this many commits, unless the actor has slept.
const NEW_ACTOR_COMMIT_LIMIT: u32 = 1000;
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(200);

type Reply = oneshot::Sender<Result<Value, Error>>;

struct Call {
    action: &'static str,
    arguments: Value,
    reply: Reply,
}

fn create_error(code: &str, message: impl Into<String>) -> Error {
    Error::new(ErrorKind::Internal, code, message, Outcome::Unknown)
}

/// Rivet returns the id 7 as `["$BigInt", "7"]`.
fn parse_id(id: &Value) -> Option<u64> {
    id[1].as_str()?.parse().ok()
}

/// Sends `calls` and delivers their responses, until the connection fails or the target is dropped.
async fn run_connection(
    request: ClientRequestBuilder,
    calls: &mut mpsc::UnboundedReceiver<Call>,
    replies: &mut HashMap<u64, Reply>,
) -> anyhow::Result<()> {
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
    let (mut socket, _) = tokio_tungstenite::connect_async_with_config(request, Some(config), true).await?;
    let (mut next_id, mut is_initialized) = (0_u64, false);
    loop {
        tokio::select! {
            call = calls.recv(), if is_initialized => {
                let Some(Call { action, arguments, reply }) = call else { return Ok(()) };
                let request = json!({"id": next_id, "name": action, "args": arguments});
                replies.insert(next_id, reply);
                next_id += 1;
                socket.send(json!({"body": {"tag": "ActionRequest", "val": request}}).to_string().into()).await?;
            }
            message = socket.next() => {
                let mut body = match message.context("the gateway disconnected")?? {
                    Message::Text(text) => serde_json::from_str::<Value>(&text)?["body"].take(),
                    Message::Close(frame) => bail!("the gateway closed the connection: {frame:?}"),
                    _ => continue,
                };
                let mut value = body["val"].take();
                let (id, result) = match body["tag"].as_str() {
                    Some("Init") => {
                        is_initialized = true;
                        continue;
                    }
                    Some("ActionResponse") => (parse_id(&value["id"]), Ok(value["output"].take())),
                    _ => {
                        let error = create_error(value["code"].as_str().unwrap_or_default(), value.to_string());
                        (parse_id(&value["actionId"]), Err(error))
                    }
                };
                let reply = id.and_then(|id| replies.remove(&id));
                drop(reply.with_context(|| format!("a message matches no call: {result:?}"))?.send(result));
            }
        }
    }
}

/// All sessions share the connections, so those that a run's preparation opens are open when it is timed.
pub struct RivetTarget {
    gateway: SocketAddr,
    token: String,
    /// Runs the connections, which outlive the sessions' threads.
    runtime: Handle,
    connections_by_flight: Mutex<HashMap<String, mpsc::UnboundedSender<Call>>>,
}

impl RivetTarget {
    pub fn new(gateway: SocketAddr, token: String) -> Self {
        Self { gateway, token, runtime: Handle::current(), connections_by_flight: Mutex::default() }
    }

    fn open_connection(&self, name: &str) -> mpsc::UnboundedSender<Call> {
        let query = format!("rvt-namespace=default&rvt-pool=default&rvt-method=getOrCreate&rvt-key={name}");
        let url = format!("ws://{}/gateway/flight/connect?{query}", self.gateway);
        let request = ClientRequestBuilder::new(url.parse().expect("flight names are valid in a URL"))
            .with_sub_protocol("rivet")
            .with_sub_protocol("rivet_encoding.json")
            .with_sub_protocol(format!("rivet_token.{}", self.token));
        let (sender, mut calls) = mpsc::unbounded_channel();
        self.runtime.spawn(async move {
            let mut replies = HashMap::new();
            if let Err(error) = run_connection(request, &mut calls, &mut replies).await {
                calls.close();
                let unsent_replies = std::iter::from_fn(|| Some(calls.try_recv().ok()?.reply));
                for reply in replies.into_values().chain(unsent_replies) {
                    drop(reply.send(Err(create_error("connection_failed", format!("{error:#}")))));
                }
            }
        });
        sender
    }

    fn get_connection(&self, name: &str) -> mpsc::UnboundedSender<Call> {
        let mut connections = self.connections_by_flight.lock();
        if connections.get(name).is_none_or(mpsc::UnboundedSender::is_closed) {
            connections.insert(name.to_owned(), self.open_connection(name));
        }
        connections[name].clone()
    }
}

impl Target for RivetTarget {
    fn open_session(self: Arc<Self>, timeout: Duration) -> Rc<dyn FlightSession> {
        Rc::new(RivetSession { target: self, timeout })
    }
}

struct RivetSession {
    target: Arc<RivetTarget>,
    timeout: Duration,
}

impl RivetSession {
    async fn call_action<T: DeserializeOwned>(
        &self,
        flight: &EntityAddress,
        action: &'static str,
        arguments: Value,
    ) -> Result<T, Error> {
        let (reply, response) = oneshot::channel();
        // A failed send drops `reply`, which fails `response`.
        drop(self.target.get_connection(&flight.name).send(Call { action, arguments, reply }));
        let output = tokio::time::timeout(self.timeout, response)
            .await
            .map_err(|_| Error::from_timeout(self.timeout))?
            .map_err(|_| create_error("connection_failed", "the connection closed before the response"))??;
        serde_json::from_value(output).map_err(Error::invalid_response)
    }

    /// Puts the flight's actor to sleep, and waits for its next instance.
    async fn restart_actor(&self, flight: &EntityAddress) -> Result<(), Error> {
        let get_instance_id = || self.call_action::<String>(flight, "getInstanceId", json!([]));
        let previous_id = get_instance_id().await?;
        self.call_action::<Value>(flight, "stopInstance", json!([])).await?;
        let wait_for_instance = async {
            loop {
                self.target.connections_by_flight.lock().remove(&flight.name);
                tokio::time::sleep(RESTART_POLL_INTERVAL).await;
                if get_instance_id().await.is_ok_and(|id| id != previous_id) {
                    break;
                }
            }
        };
        tokio::time::timeout(self.timeout, wait_for_instance)
            .await
            .map_err(|_| Error::from_timeout(self.timeout))
    }

    /// Each of `statements` is an array of its SQL and its parameters. Returns the last one's rows.
    async fn execute_sql<T: DeserializeOwned>(
        &self,
        flight: &EntityAddress,
        statements: Value,
    ) -> Result<T, Error> {
        self.call_action(flight, "executeSql", statements).await
    }
}

#[async_trait::async_trait(?Send)]
impl FlightSession for RivetSession {
    async fn add_seats(&self, flight: &EntityAddress, seat_count: u32) -> Result<Availability, Error> {
        let insertion = "WITH RECURSIVE numbers (seat) AS
            (SELECT seat_count FROM flight UNION ALL SELECT seat + 1 FROM numbers WHERE seat < ?)
            INSERT INTO seats (seat) SELECT seat FROM numbers LIMIT -1 OFFSET 1";
        let update = "UPDATE flight SET seat_count = max(seat_count, ?)
            RETURNING seat_count, seat_count - held_count - sold_count";
        let [(seat_count, free_count)] =
            self.execute_sql(flight, json!([[insertion, seat_count], [update, seat_count]])).await?;
        if seat_count > NEW_ACTOR_COMMIT_LIMIT {
            self.restart_actor(flight).await?;
        }
        Ok(Availability { seat_count, free_count })
    }

    async fn add_padding(&self, _flight: &EntityAddress, size_kb: u64) -> Result<(), Error> {
        let message = format!("a flight on Rivet cannot be padded to {size_kb} KB");
        Err(Error::new(ErrorKind::InvalidRequest, "unsupported", message, Outcome::NotApplied))
    }

    async fn hold_seat(
        &self,
        flight: &EntityAddress,
        request: &HoldRequest,
    ) -> Result<Option<String>, Error> {
        let HoldRequest { hold: Hold { seat, hold_id, passenger }, ttl_ms, idempotency_key } = request;
        let arguments = json!([format!("{idempotency_key:032x}"), seat, hold_id, passenger, ttl_ms]);
        self.call_action(flight, "holdSeat", arguments).await
    }

    async fn get_seat_hold(&self, flight: &EntityAddress, seat: u32) -> Result<Option<String>, Error> {
        let [[hold_id]]: [[Option<String>; 1]; 1] =
            self.execute_sql(flight, json!([["SELECT hold_id FROM seats WHERE seat = ?", seat]])).await?;
        Ok(hold_id)
    }

    async fn expire_holds(&self, _flight: &EntityAddress) -> Result<(), Error> {
        let message = "holds on Rivet do not expire";
        Err(Error::new(ErrorKind::InvalidRequest, "unsupported", message, Outcome::NotApplied))
    }

    async fn list_holds(
        &self,
        flight: &EntityAddress,
        after_id: &str,
        before_id: &str,
    ) -> Result<Vec<Hold>, Error> {
        let rows: Vec<(u32, String, String)> =
            self.execute_sql(flight, json!([[LIST_HOLDS, after_id, before_id, HOLDS_PER_PAGE]])).await?;
        Ok(rows.into_iter().map(|(seat, hold_id, passenger)| Hold { seat, hold_id, passenger }).collect())
    }

    async fn count_holds(&self, flight: &EntityAddress) -> Result<[i64; 3], Error> {
        let [counts] = self.execute_sql(flight, json!([[COUNT_HOLDS]])).await?;
        Ok(counts)
    }
}
