//! Bookings by a durable method, which charges a mock payment service and then confirms a seat on another entity.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::extract::{Path, State};
use parking_lot::Mutex;
use pindb_client::{CallResponse, Client, Error, Method, format_entity_path};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::health::wait_until_ok;

const BOOKING_CLASS: &str = "ChaosBooking";
const BOOKING_INTERVAL: Duration = Duration::from_millis(100);
/// Long enough for most faults to interrupt a payment.
const PAYMENT_DURATION: Duration = Duration::from_millis(800);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The step key of each payment request, by booking name.
type Payments = Arc<Mutex<BTreeMap<String, Vec<String>>>>;

async fn handle_payment(State(payments): State<Payments>, Path((name, key)): Path<(String, String)>) {
    payments.lock().entry(name).or_default().push(key);
    sleep(PAYMENT_DURATION).await;
}

/// Sends one request to a random host, and returns the steps that the booking has committed.
async fn send_booking(hosts: &[Client], name: &str, payment_url: &str) -> Result<Value, Error> {
    let host = &hosts[rand::random_range(0..hosts.len())];
    let request =
        host.build_request(Method::POST, &(format_entity_path(BOOKING_CLASS, name)? + "/call/book"));
    let request = request.header("idempotency-key", name).json(&[payment_url]).timeout(REQUEST_TIMEOUT);
    Ok(host.send_request(request).await?.json::<CallResponse<Value>>().await?.result)
}

/// Starts bookings until `stop` is cancelled, without retries, and then checks each one.
pub(crate) async fn run_bookings(
    client: &Client,
    hosts: &[Client],
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    let payments = Payments::default();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let payment_url = format!("http://{}", listener.local_addr()?);
    let router = axum::Router::new().route("/{name}/{key}", axum::routing::post(handle_payment));
    let server = axum::serve(listener, router.with_state(payments.clone()));
    let _server_task = AbortOnDropHandle::new(tokio::spawn(server.into_future()));

    let (mut tasks, hosts) = (JoinSet::new(), Arc::<[Client]>::from(hosts));
    while stop.run_until_cancelled(sleep(BOOKING_INTERVAL)).await.is_some() {
        let (hosts, name, payment_url) =
            (hosts.clone(), format!("booking-{}", tasks.len()), payment_url.clone());
        tasks.spawn(async move { (send_booking(&hosts, &name, &payment_url).await, name) });
    }
    let results = tasks.join_all().await;

    // No request reaches a booking here, so only its owner can have resumed it.
    let charged_names: Vec<_> = payments.lock().keys().cloned().collect();
    for name in charged_names {
        let seat = client.get_entity(BOOKING_CLASS, &format!("{name}-seat"))?;
        wait_until_ok(async || {
            ensure!(
                seat.read::<bool>("isConfirmed", ()).await?,
                "{name} is charged, but its seat is not confirmed"
            );
            Ok(())
        })
        .await?;
    }
    for (first_result, name) in results {
        let retry_result = wait_until_ok(async || match send_booking(&hosts, &name, &payment_url).await {
            Err(error) if error.kind.is_transient() => Err(error.into()),
            result => Ok(result),
        });
        let first_result =
            Some(first_result).filter(|result| !matches!(result, Err(error) if error.kind.is_transient()));
        for result in first_result.into_iter().chain([retry_result.await?]) {
            let steps = result.with_context(|| format!("{name} failed"))?;
            ensure!(steps == json!(["hold", "pay", "confirm"]), "{name} has committed the steps {steps}");
        }
    }
    let payments = payments.lock();
    for (name, keys) in payments.iter() {
        ensure!(BTreeSet::from_iter(keys).len() == 1, "{name} was charged with several keys: {keys:?}");
    }
    let repeated_payment_count = payments.values().filter(|keys| keys.len() > 1).count();
    tracing::info!(booking_count = payments.len(), repeated_payment_count, "checked the bookings");
    Ok(())
}
