//! Calls entities through `pindb_client`. Each generator thread has its own client, as each process of an application would.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pindb_client::{
    CallResponse, Client, ClientConfig, Entity, Error, ErrorKind, Idempotency, SqlValue, Statement,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::plain_client::{PlainClient, PlainClientConfig};
use crate::report::create_wrong_answer;

/// The timeout of the calls that prepare and verify a run.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct EntityAddress {
    pub(crate) class: &'static str,
    pub name: String,
    /// Whether calls go to the target's forwarding host instead of the owner.
    pub is_forwarded: bool,
    /// Whether holds go through a [`PlainClient`].
    pub(crate) plain_client_config: Option<Arc<PlainClientConfig>>,
}

impl EntityAddress {
    pub fn new(class: &'static str, name: &str) -> Self {
        Self { class, name: name.to_owned(), is_forwarded: false, plain_client_config: None }
    }
}

pub struct ClientTarget {
    pub config: ClientConfig,
    /// A host that owns none of the loaded entities.
    forwarding_url: Option<String>,
}

impl ClientTarget {
    pub fn new(config: ClientConfig, forwarding_url: Option<String>) -> Arc<Self> {
        Arc::new(Self { config, forwarding_url })
    }

    /// Returns a client that sends everything to the node at `url`.
    pub fn connect_to_node(&self, url: &str, timeout: Duration) -> Result<Client, Error> {
        let urls = vec![url.to_owned()];
        Client::new(ClientConfig { urls, timeout, use_direct_routing: false, ..self.config.clone() })
    }

    pub fn ensure_forwarding_host(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.forwarding_url.is_some(),
            "forwarded calls need a host that --host does not name"
        );
        Ok(())
    }

    pub fn connect(&self, timeout: Duration) -> Rc<ClientSession> {
        Rc::new(ClientSession {
            client: Client::new(ClientConfig { timeout, ..self.config.clone() }),
            forwarding_client: self.forwarding_url.as_ref().map(|url| self.connect_to_node(url, timeout)),
            plain_client: OnceCell::new(),
        })
    }
}

/// One thread's clients. If one cannot be created, each of its calls fails with that error.
pub struct ClientSession {
    client: Result<Client, Error>,
    forwarding_client: Option<Result<Client, Error>>,
    plain_client: OnceCell<PlainClient>,
}

/// A successful response of an unexpected type is a wrong answer, and not a mere failure.
fn classify_error(entity: &EntityAddress, error: Error) -> Error {
    match (error.kind, error.code.as_str()) {
        (ErrorKind::Internal, "invalid_response") if !error.message.starts_with("status ") => {
            create_wrong_answer(format!("{}: {}", entity.name, error.message))
        }
        _ => error,
    }
}

impl ClientSession {
    pub(crate) fn get_plain_client(&self, config: &PlainClientConfig) -> &PlainClient {
        self.plain_client.get_or_init(|| PlainClient::new(config.clone()))
    }

    fn get_entity(&self, address: &EntityAddress) -> Result<Entity, Error> {
        let client = self.forwarding_client.as_ref().filter(|_| address.is_forwarded).unwrap_or(&self.client);
        client.as_ref().map_err(Error::clone)?.get_entity(address.class, &address.name)
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        entity: &EntityAddress,
        method: &str,
        arguments: impl Serialize,
        idempotency: Idempotency,
    ) -> Result<T, Error> {
        let response =
            self.get_entity(entity)?.call_with_options(method, arguments, &idempotency.into()).await;
        Ok(response.map_err(|error| classify_error(entity, error))?.result)
    }

    pub async fn read_stale<T: DeserializeOwned>(
        &self,
        entity: &EntityAddress,
        method: &str,
        arguments: impl Serialize,
        max_staleness: Duration,
    ) -> Result<CallResponse<T>, Error> {
        let handle = self.get_entity(entity)?.with_max_staleness(max_staleness);
        let response = handle.call_with_options(method, arguments, &Idempotency::ReadOnly.into()).await;
        response.map_err(|error| classify_error(entity, error))
    }

    /// Returns the last statement's rows.
    pub async fn execute_sql(
        &self,
        entity: &EntityAddress,
        statements: &[Statement],
        idempotency: Idempotency,
    ) -> Result<Vec<Vec<SqlValue>>, Error> {
        let response =
            self.get_entity(entity)?.execute_sql_with_options(statements, &idempotency.into()).await;
        let mut results = response.map_err(|error| classify_error(entity, error))?.results;
        Ok(results.pop().map(|result| result.rows).unwrap_or_default())
    }
}
