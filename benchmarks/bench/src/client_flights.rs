//! The example's `Flight` class through the client.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pindb_client::{Error, Idempotency, SqlValue, Statement};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::client_target::{ClientSession, ClientTarget, EntityAddress};
use crate::flight::{Availability, FlightSession, HOLDS_PER_PAGE, Hold, HoldRequest, Target};

const PAGE_BYTES: u64 = 4096;
const PADDING_PAGES_PER_COMMIT: i64 = 1024;
/// Inserts the rows from ?1 to ?2, each of which fills a page with incompressible data.
const INSERT_PADDING: &str =
    "WITH RECURSIVE ids(id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id < ?2)
    INSERT OR IGNORE INTO bench_padding SELECT id, randomblob(4000) FROM ids";
pub const LIST_HOLDS: &str =
    "SELECT seat, hold_id, passenger FROM holds WHERE hold_id > ? AND hold_id < ? ORDER BY hold_id LIMIT ?";
pub const COUNT_HOLDS: &str = "SELECT held_count + sold_count, (SELECT count(*) FROM holds), (SELECT count(hold_id) FROM seats) FROM flight";

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct HoldReference {
    hold_id: Option<String>,
}

pub fn decode_rows<T: DeserializeOwned>(rows: Vec<Vec<SqlValue>>) -> Result<T, Error> {
    serde_json::to_value(rows).and_then(serde_json::from_value).map_err(Error::invalid_response)
}

impl Target for ClientTarget {
    fn open_session(self: Arc<Self>, timeout: Duration) -> Rc<dyn FlightSession> {
        self.connect(timeout)
    }
}

#[async_trait::async_trait(?Send)]
impl FlightSession for ClientSession {
    async fn add_seats(&self, flight: &EntityAddress, seat_count: u32) -> Result<Availability, Error> {
        self.call(flight, "addSeats", [seat_count], Idempotency::GeneratedKey).await
    }

    async fn add_padding(&self, flight: &EntityAddress, size_kb: u64) -> Result<(), Error> {
        let statements = [
            Statement::new("CREATE TABLE IF NOT EXISTS bench_padding (id INTEGER PRIMARY KEY, data BLOB)"),
            Statement::new("PRAGMA page_count"),
        ];
        let [[page_count]]: [[i64; 1]; 1] =
            decode_rows(self.execute_sql(flight, &statements, Idempotency::GeneratedKey).await?)?;
        let target_page_count = (size_kb * 1000 / PAGE_BYTES) as i64;
        for first_id in (page_count..target_page_count).step_by(PADDING_PAGES_PER_COMMIT as usize) {
            let last_id = target_page_count.min(first_id + PADDING_PAGES_PER_COMMIT) - 1;
            self.execute_sql(
                flight,
                &[Statement::new(INSERT_PADDING).bind(first_id).bind(last_id)],
                Idempotency::GeneratedKey,
            )
            .await?;
        }
        Ok(())
    }

    async fn hold_seat(
        &self,
        flight: &EntityAddress,
        request: &HoldRequest,
    ) -> Result<Option<String>, Error> {
        let arguments = (request.hold.seat, &request.hold.hold_id, &request.hold.passenger, request.ttl_ms);
        let key = format!("{:032x}", request.idempotency_key);
        let reference: HoldReference = match &flight.plain_client_config {
            Some(config) => self.get_plain_client(config).call(flight, "holdSeat", arguments, &key).await?,
            None => self.call(flight, "holdSeat", arguments, Idempotency::NewKey(key)).await?,
        };
        Ok(reference.hold_id)
    }

    async fn get_seat_hold(&self, flight: &EntityAddress, seat: u32) -> Result<Option<String>, Error> {
        Ok(self.call::<HoldReference>(flight, "getSeat", [seat], Idempotency::ReadOnly).await?.hold_id)
    }

    async fn expire_holds(&self, flight: &EntityAddress) -> Result<(), Error> {
        self.call::<IgnoredAny>(flight, "expireHolds", [(); 0], Idempotency::GeneratedKey).await.map(drop)
    }

    async fn list_holds(
        &self,
        flight: &EntityAddress,
        after_id: &str,
        before_id: &str,
    ) -> Result<Vec<Hold>, Error> {
        let statement = Statement::new(LIST_HOLDS).bind(after_id).bind(before_id).bind(HOLDS_PER_PAGE as i64);
        let rows: Vec<(u32, String, String)> =
            decode_rows(self.execute_sql(flight, &[statement], Idempotency::ReadOnly).await?)?;
        Ok(rows.into_iter().map(|(seat, hold_id, passenger)| Hold { seat, hold_id, passenger }).collect())
    }

    async fn count_holds(&self, flight: &EntityAddress) -> Result<[i64; 3], Error> {
        let [counts]: [[i64; 3]; 1] = decode_rows(
            self.execute_sql(flight, &[Statement::new(COUNT_HOLDS)], Idempotency::ReadOnly).await?,
        )?;
        Ok(counts)
    }
}
