//! The workload's calls as prepared statements on pooled PostgreSQL connections.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pindb_bench::client_target::EntityAddress;
use pindb_bench::flight::{Availability, FlightSession, HOLDS_PER_PAGE, Hold, HoldRequest, Target};
use pindb_client::{Error, ErrorKind, Outcome};
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::JoinSet;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, NoTls, Row, Statement};

const HOLD_SEAT: &str = "CALL hold_seat($1, $2, $3, $4, $5, $6, $7)";
const GET_SEAT: &str = "SELECT hold_id FROM seats WHERE flight = $1 AND seat = $2";

pub async fn connect_client(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

pub struct PostgresTarget {
    pub url: String,
    pub releases_locks_early: bool,
    /// The number of connections of each session.
    pub pool_size: usize,
}

impl Target for PostgresTarget {
    fn open_session(self: Arc<Self>, timeout: Duration) -> Rc<dyn FlightSession> {
        let permits = Semaphore::new(self.pool_size);
        Rc::new(PostgresSession { target: self, timeout, permits, idle_connections: OnceCell::new() })
    }
}

struct Connection {
    client: Client,
    hold_statement: Statement,
    read_statement: Statement,
}

struct PostgresSession {
    target: Arc<PostgresTarget>,
    /// How long a call may wait for a connection.
    timeout: Duration,
    permits: Semaphore,
    /// A stack, so that the busy backends are few and warm. The first call opens all of them.
    idle_connections: OnceCell<RefCell<Vec<Connection>>>,
}

impl PostgresSession {
    async fn open_connections(&self) -> Result<RefCell<Vec<Connection>>, tokio_postgres::Error> {
        let open_connection = async |target: Arc<PostgresTarget>| {
            let client = connect_client(&target.url).await?;
            let (hold_statement, read_statement) =
                tokio::try_join!(client.prepare(HOLD_SEAT), client.prepare(GET_SEAT))?;
            Ok(Connection { client, hold_statement, read_statement })
        };
        let tasks: JoinSet<_> =
            std::iter::repeat_n(self.target.clone(), self.target.pool_size).map(open_connection).collect();
        tasks.join_all().await.into_iter().collect::<Result<_, _>>().map(RefCell::new)
    }

    async fn query(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>, Error> {
        let idle_connections = self
            .idle_connections
            .get_or_try_init(|| self.open_connections())
            .await
            .map_err(|error| Error::from_transport(&error, true))?;
        let _permit = tokio::time::timeout(self.timeout, self.permits.acquire())
            .await
            .map_err(|_| Error::from_timeout(self.timeout))?;
        let connection = idle_connections.borrow_mut().pop().expect("each permit has a connection");
        let result = match sql {
            HOLD_SEAT => connection.client.query(&connection.hold_statement, parameters).await,
            GET_SEAT => connection.client.query(&connection.read_statement, parameters).await,
            _ => connection.client.query(sql, parameters).await,
        };
        idle_connections.borrow_mut().push(connection);
        result.map_err(|error| Error::from_transport(&error, false))
    }
}

#[async_trait::async_trait(?Send)]
impl FlightSession for PostgresSession {
    async fn add_seats(&self, flight: &EntityAddress, seat_count: u32) -> Result<Availability, Error> {
        let sql = "SELECT seat_count, seat_count - held_count FROM add_seats($1, $2)";
        let row = &self.query(sql, &[&flight.name, &(seat_count as i32)]).await?[0];
        Ok(Availability { seat_count: row.get::<_, i32>(0) as u32, free_count: row.get::<_, i32>(1) as u32 })
    }

    async fn add_padding(&self, _flight: &EntityAddress, size_kb: u64) -> Result<(), Error> {
        let message = format!("a flight in shared tables has no database to pad to {size_kb} KB");
        Err(Error::new(ErrorKind::InvalidRequest, "unsupported", message, Outcome::NotApplied))
    }

    async fn hold_seat(
        &self,
        flight: &EntityAddress,
        request: &HoldRequest,
    ) -> Result<Option<String>, Error> {
        let HoldRequest { hold: Hold { seat, hold_id, passenger }, ttl_ms, idempotency_key } = request;
        let key = &idempotency_key.to_be_bytes()[..];
        let parameters: [&(dyn ToSql + Sync); 7] = [
            &flight.name,
            &(*seat as i32),
            hold_id,
            passenger,
            &(*ttl_ms as i32),
            &key,
            &self.target.releases_locks_early,
        ];
        Ok(self.query(HOLD_SEAT, &parameters).await?[0].get(0))
    }

    async fn get_seat_hold(&self, flight: &EntityAddress, seat: u32) -> Result<Option<String>, Error> {
        Ok(self.query(GET_SEAT, &[&flight.name, &(seat as i32)]).await?[0].get(0))
    }

    async fn expire_holds(&self, flight: &EntityAddress) -> Result<(), Error> {
        self.query("SELECT expire_holds($1)", &[&flight.name]).await.map(drop)
    }

    async fn list_holds(
        &self,
        flight: &EntityAddress,
        after_id: &str,
        before_id: &str,
    ) -> Result<Vec<Hold>, Error> {
        let sql = "SELECT seat, hold_id, passenger FROM holds
            WHERE flight = $1 AND hold_id > $2 AND hold_id < $3 ORDER BY hold_id LIMIT $4";
        let rows = self.query(sql, &[&flight.name, &after_id, &before_id, &(HOLDS_PER_PAGE as i64)]).await?;
        Ok(rows
            .iter()
            .map(|row| Hold { seat: row.get::<_, i32>(0) as u32, hold_id: row.get(1), passenger: row.get(2) })
            .collect())
    }

    async fn count_holds(&self, flight: &EntityAddress) -> Result<[i64; 3], Error> {
        let sql = "SELECT held_count::bigint, (SELECT count(*) FROM holds WHERE flight = $1),
            (SELECT count(hold_id) FROM seats WHERE flight = $1) FROM flights WHERE flight = $1";
        let row = &self.query(sql, &[&flight.name]).await?[0];
        Ok([0, 1, 2].map(|index| row.get(index)))
    }
}
