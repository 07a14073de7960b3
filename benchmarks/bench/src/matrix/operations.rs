//! The calls to the classes in `benchmark_classes.js`.

use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use pindb_client::{Error, Idempotency, SqlValue, Statement};
use rand::distr::{Alphanumeric, SampleString};
use serde::de::IgnoredAny;
use xxhash_rust::xxh3::xxh3_64;

use super::token_table::TokenTable;
use crate::client_flights::decode_rows;
use crate::client_target::ClientSession;
use crate::flight::check_answer;
use crate::generator::Sample;

pub const SMALL_PAYLOAD_BYTES: usize = 100;
pub const LARGE_PAYLOAD_BYTES: usize = 1_000_000;
const LISTED_ENTRY_COUNT: usize = 20;

type CallResult = Result<Sample, Error>;

/// Returns random text that depends on `token`.
fn get_payload(token: &str, byte_count: usize) -> &'static str {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| Alphanumeric.sample_string(&mut rand::rng(), 16 * LARGE_PAYLOAD_BYTES));
    &TEXT[xxh3_64(token.as_bytes()) as usize % (TEXT.len() - byte_count)..][..byte_count]
}

pub async fn put_revision<const BYTES: usize>(
    table: Arc<TokenTable>,
    session: Rc<ClientSession>,
) -> CallResult {
    table
        .write_token(async |token, key| {
            session.call(&table.entity, "putRevision", (token, get_payload(token, BYTES)), key).await
        })
        .await
}

pub async fn get_revision<const BYTES: usize>(
    table: Arc<TokenTable>,
    session: Rc<ClientSession>,
) -> CallResult {
    let Some(token) = table.choose_token() else { return Ok(Sample::Skipped) };
    let body: String = session.call(&table.entity, "getRevision", [&token], Idempotency::ReadOnly).await?;
    check_answer("a revision", &table.entity, body.as_str(), get_payload(&token, BYTES))
        .map(|()| Sample::Elapsed)
}

fn get_blob_payload(token: &str) -> SqlValue {
    get_payload(token, LARGE_PAYLOAD_BYTES).as_bytes().into()
}

pub async fn put_blob(table: Arc<TokenTable>, session: Rc<ClientSession>) -> CallResult {
    table
        .write_token(async |token, key| {
            session.call(&table.entity, "putRevision", (token, get_blob_payload(token)), key).await
        })
        .await
}

pub async fn get_blob(table: Arc<TokenTable>, session: Rc<ClientSession>) -> CallResult {
    let Some(token) = table.choose_token() else { return Ok(Sample::Skipped) };
    let body: SqlValue = session.call(&table.entity, "getRevision", [&token], Idempotency::ReadOnly).await?;
    check_answer("a blob", &table.entity, body, get_blob_payload(&token)).map(|()| Sample::Elapsed)
}

pub async fn insert_with_sql<const BYTES: usize>(
    table: Arc<TokenTable>,
    session: Rc<ClientSession>,
) -> CallResult {
    let insert_row = async |token: &str, key| {
        let statement = Statement::new("INSERT INTO revisions VALUES (?, ?) RETURNING token")
            .bind(token)
            .bind(get_payload(token, BYTES));
        let [[token]]: [[String; 1]; 1] =
            decode_rows(session.execute_sql(&table.entity, &[statement], key).await?)?;
        Ok(token)
    };
    table.write_token(insert_row).await
}

pub async fn select_with_sql<const BYTES: usize>(
    table: Arc<TokenTable>,
    session: Rc<ClientSession>,
) -> CallResult {
    let Some(token) = table.choose_token() else { return Ok(Sample::Skipped) };
    let statement = Statement::new("SELECT body FROM revisions WHERE token = ?").bind(token.as_str());
    let rows = session.execute_sql(&table.entity, &[statement], Idempotency::ReadOnly).await?;
    check_answer("a selected row", &table.entity, rows, vec![vec![get_payload(&token, BYTES).into()]])
        .map(|()| Sample::Elapsed)
}

pub async fn post_entry(table: Arc<TokenTable>, session: Rc<ClientSession>) -> CallResult {
    let amount = rand::random_range(-10_000..10_000);
    table
        .write_token(async |token, key| session.call(&table.entity, "postEntry", (token, amount), key).await)
        .await
}

pub async fn list_entries(table: Arc<TokenTable>, session: Rc<ClientSession>) -> CallResult {
    let entries: Vec<IgnoredAny> =
        session.call(&table.entity, "listEntries", [LISTED_ENTRY_COUNT], Idempotency::ReadOnly).await?;
    check_answer("the count of listed entries", &table.entity, entries.len(), LISTED_ENTRY_COUNT)
        .map(|()| Sample::Elapsed)
}

pub async fn post_message(table: Arc<TokenTable>, session: Rc<ClientSession>) -> CallResult {
    let body: String = (0..12).map(|_| format!("word{} ", rand::random_range(0..5_000))).collect();
    table
        .write_token(async |token, key| session.call(&table.entity, "postMessage", (token, body), key).await)
        .await
}

pub async fn find_message(table: Arc<TokenTable>, session: Rc<ClientSession>) -> CallResult {
    let Some(token) = table.choose_token() else { return Ok(Sample::Skipped) };
    let found: String = session.call(&table.entity, "findMessage", [&token], Idempotency::ReadOnly).await?;
    check_answer("a search", &table.entity, found, token).map(|()| Sample::Elapsed)
}
