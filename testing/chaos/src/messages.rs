//! Entities that send messages to a few receivers during the faults.

use std::ops::Range;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures::future::join_all;
use pindb_client::Client;
use pindb_history_checker::{LoggedMessage, find_missing_message};
use rand::prelude::*;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::health::wait_until_ok;

const MAILBOX_CLASS: &str = "ChaosMailbox";
const SENDERS: Range<usize> = 0..16;
const RECEIVERS: Range<usize> = 16..20;

/// Returns the acknowledged messages.
async fn run_sender(
    client: &Client,
    sender: usize,
    seed: u64,
    stop: &CancellationToken,
) -> anyhow::Result<Vec<LoggedMessage>> {
    let (mut random, mut acknowledged) = (StdRng::seed_from_u64(seed ^ sender as u64), Vec::new());
    let entity = client.get_entity(MAILBOX_CLASS, &sender.to_string())?;
    // The last senders are idle for seconds, so that only their new owners can deliver what a failover leaves.
    let max_pause_ms = if sender < SENDERS.end / 2 { 200 } else { 8000 };
    for token in 0.. {
        if stop
            .run_until_cancelled(sleep(Duration::from_millis(random.random_range(..max_pause_ms))))
            .await
            .is_none()
        {
            break;
        }
        let delay_ms = if random.random_bool(0.2) { random.random_range(1..5000) } else { 0 };
        let is_replaceable = delay_ms == 0 && random.random_bool(0.3);
        let message = LoggedMessage {
            sender,
            receiver: random.random_range(RECEIVERS),
            token,
            delay_ms,
            is_replaceable,
        };
        if entity.call::<()>("post", (message, random.random_bool(0.05))).await.is_ok() {
            acknowledged.push(message);
        }
    }
    Ok(acknowledged)
}

async fn read_logs(client: &Client, indexes: Range<usize>) -> anyhow::Result<Vec<LoggedMessage>> {
    let mut messages = Vec::new();
    for index in indexes {
        let entity = client.get_entity(MAILBOX_CLASS, &index.to_string())?;
        messages.extend(entity.read::<Vec<LoggedMessage>>("readLog", ()).await?);
    }
    Ok(messages)
}

/// Sends messages until `stop` is cancelled, and then checks that each has run exactly once and in order.
pub(crate) async fn run_messages(client: &Client, seed: u64, stop: &CancellationToken) -> anyhow::Result<()> {
    let results = join_all(SENDERS.map(|sender| run_sender(client, sender, seed, stop))).await;
    let acknowledged = results.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat();
    // No request reaches a sender here.
    wait_until_ok(async || {
        let received = std::collections::BTreeSet::from_iter(read_logs(client, RECEIVERS).await?);
        let missing =
            acknowledged.iter().find(|message| !message.is_replaceable && !received.contains(message));
        ensure!(missing.is_none(), "the acknowledged {missing:?} does not run");
        Ok(())
    })
    .await?;
    let check_logs = async || {
        let received = read_logs(client, RECEIVERS).await?;
        let result = find_missing_message(&read_logs(client, SENDERS).await?, &received);
        ensure!(!matches!(result, Ok(Some(_))), "the committed {result:?} does not run");
        Ok(result.map(|_| received.len()))
    };
    let received_count = wait_until_ok(check_logs).await?.map_err(|violation| anyhow!(violation))?;
    ensure!(received_count > 0, "no message has run");
    tracing::info!(acknowledged_count = acknowledged.len(), received_count, "checked the messages");
    Ok(())
}
