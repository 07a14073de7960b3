//! The Rust client for pindb.
//!
//! ```no_run
//! # async fn run() -> Result<(), pindb_client::Error> {
//! use pindb_client::{Client, ClientConfig};
//!
//! let client = Client::new(ClientConfig::new(["https://pindb.example.com"], "token"))?;
//! let flight = client.get_entity("Flight", "MF100")?;
//! let hold: serde_json::Value = flight.call("holdSeat", (12, "hold-1", "Ada")).await?;
//! # Ok(())
//! # }
//! ```

mod attempt;
mod certificates;
mod changes;
mod client;
mod cluster_file;
mod connection;
mod delivery;
mod entity;
mod error;
mod exchange;
mod key_clock;
mod link;
mod listing;
mod name_resolver;
mod network;
mod node;
mod non_finite_floats;
mod outbox;
mod path_monitor;
mod query;
mod raw_json;
mod readiness;
mod request;
mod reserved_keys;
mod retries;
mod retry_budget;
mod route_discovery;
mod route_table;
mod routes;
mod sequence_cache;
mod socket;
mod sql;
mod write_pacer;

#[doc(hidden)]
pub use certificates::{DirectTrustVerifier, parse_certificates, strip_byte_order_marks};
pub use changes::{Change, ChangeFollower, ChangeKind, ChangePage, ChangeQuery, ChangeStart};
pub use client::{Client, ClientConfig, Idempotency, RequestOptions};
pub use cluster_file::{ClusterFile, ClusterFileError, NodeProcess, ObjectStoreProcess};
pub use entity::{CallResponse, Entity, Location, encode_path_segment, format_entity_path};
pub use error::{Error, ErrorKind, Outcome};
pub use listing::{ListQuery, ListedEntity};
pub use query::{EntityQuery, QueryPage, QueryReader};
pub use raw_json::RawJson;
pub use reqwest::Method;
pub use sql::{SqlResponse, SqlValue, Statement, StatementResult};
