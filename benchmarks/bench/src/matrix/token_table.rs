//! A table in which each write stores a row with a unique token, so that any schema can be verified.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use pindb_client::{Error, Idempotency, Outcome, Statement};
use rand::seq::IndexedRandom;

use crate::client_flights::decode_rows;
use crate::client_target::{ClientSession, EntityAddress};
use crate::flight::{HOLDS_PER_PAGE, check_answer};
use crate::generator::Sample;
use crate::report::Verification;

pub struct TokenTable {
    pub entity: EntityAddress,
    table_name: &'static str,
    acknowledged_tokens: Mutex<Vec<String>>,
    unknown_tokens: Mutex<Vec<String>>,
}

impl TokenTable {
    pub fn new(entity: EntityAddress, table_name: &'static str) -> Arc<Self> {
        Arc::new(Self {
            entity,
            table_name,
            acknowledged_tokens: Mutex::default(),
            unknown_tokens: Mutex::default(),
        })
    }

    /// Calls `write` with a new token and an idempotency key. The entity must answer with the token.
    pub async fn write_token(
        &self,
        write: impl AsyncFnOnce(&str, Idempotency) -> Result<String, Error>,
    ) -> Result<Sample, Error> {
        let token = format!("{:016x}", rand::random::<u64>());
        let result = write(&token, Idempotency::GeneratedKey)
            .await
            .and_then(|answer| check_answer("a write", &self.entity, &answer, &token));
        match &result {
            Ok(()) => self.acknowledged_tokens.lock().push(token),
            Err(error) if error.outcome == Outcome::Unknown => self.unknown_tokens.lock().push(token),
            Err(_) => {}
        }
        result.map(|()| Sample::Elapsed)
    }

    pub fn choose_token(&self) -> Option<String> {
        self.acknowledged_tokens.lock().choose(&mut rand::rng()).cloned()
    }

    /// Checks that the table has each acknowledged token once, and besides only tokens with an unknown outcome.
    pub async fn verify(&self, session: &ClientSession) -> anyhow::Result<Verification> {
        let sql = format!(
            "SELECT rowid, token FROM {} WHERE rowid > ? ORDER BY rowid LIMIT {HOLDS_PER_PAGE}",
            self.table_name
        );
        let (mut row_counts, mut last_row_id) = (HashMap::<String, usize>::new(), 0);
        loop {
            let statement = Statement::new(&sql).bind(last_row_id);
            let rows: Vec<(i64, String)> =
                decode_rows(session.execute_sql(&self.entity, &[statement], Idempotency::ReadOnly).await?)?;
            let is_last_page = rows.len() < HOLDS_PER_PAGE;
            for (row_id, token) in rows {
                last_row_id = row_id;
                *row_counts.entry(token).or_default() += 1;
            }
            if is_last_page {
                break;
            }
        }
        let (mut verification, name) =
            (Verification { entity_count: 1, ..Verification::default() }, &self.entity.name);
        for token in &*self.acknowledged_tokens.lock() {
            match row_counts.remove(token).unwrap_or_default() {
                1 => verification.verified_write_count += 1,
                count => verification
                    .add_violation(format!("{name}: the acknowledged token {token} is in {count} rows")),
            }
        }
        for token in &*self.unknown_tokens.lock() {
            row_counts.entry(token.clone()).and_modify(|count| *count -= 1);
        }
        for (token, _) in row_counts.iter().filter(|(_, count)| **count > 0) {
            verification.add_violation(format!("{name}: the token {token} has an unexpected row"));
        }
        Ok(verification)
    }
}
