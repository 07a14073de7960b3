//! Finds entity names that particular hosts own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use pindb_client::{Client, ClientConfig, Method};
use pindb_protocol::EntityKey;
use serde::Deserialize;

use crate::Options;
use crate::client_target::EntityAddress;

/// After this many names in a row on other hosts, the selected hosts evidently own no partition.
const MAX_CONSECUTIVE_MISSES: usize = 1_000_000;

#[derive(Clone, Deserialize)]
pub struct Node {
    pub id: String,
    pub site: String,
    pub roles: Vec<String>,
    pub url: String,
}

impl Node {
    pub fn is_host(&self) -> bool {
        self.roles.iter().any(|role| role == "host")
    }
}

struct Partition {
    last_hash: u64,
    owner: String,
}

pub struct Placement {
    pub client: Client,
    pub nodes: Vec<Node>,
    /// The hosts that receive the load. Never empty.
    pub loaded_hosts: Vec<Node>,
    name_prefix: String,
    /// The partitions seen so far, by first hash. All names are in one placement group.
    partitions: RefCell<BTreeMap<u64, Rc<Partition>>>,
}

impl Placement {
    pub async fn discover(client: Client, options: &Options) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct NodeList {
            nodes: Vec<Node>,
        }
        let NodeList { mut nodes } =
            client.request_json(Method::GET, "/v1/nodes", None).await.context("cannot list the nodes")?;
        nodes.sort_by(|left, right| left.id.cmp(&right.id));
        let hosts = nodes
            .iter()
            .filter(|node| node.is_host() && options.site.as_ref().is_none_or(|site| node.site == *site));
        let loaded_hosts: Vec<Node> = match &options.host[..] {
            [] => hosts.take(1).cloned().collect(),
            ids => hosts.filter(|node| ids == ["all"] || ids.contains(&node.id)).cloned().collect(),
        };
        ensure!(
            loaded_hosts.len() >= options.host.len().max(1),
            "--host {:?} and --site {:?} name a host that does not exist",
            options.host,
            options.site
        );
        // A fault can take every host that the caller named.
        let urls = nodes.iter().filter(|node| node.is_host()).map(|node| &node.url);
        let mut config = ClientConfig::new(urls, &client.get_config().token);
        config.ca_certificate_pem = client.get_config().ca_certificate_pem.clone();
        config.use_http2 = !options.http1;
        if let Some(timeout_ms) = options.attempt_timeout_ms {
            config.attempt_timeout = Duration::from_millis(timeout_ms.get());
        }
        let client = Client::new(config)?;
        let site_prefix = options.site.as_ref().map(|site| format!("site:{site}:")).unwrap_or_default();
        Ok(Self {
            client,
            nodes,
            loaded_hosts,
            name_prefix: site_prefix + &options.name_prefix,
            partitions: RefCell::default(),
        })
    }

    pub fn is_loaded(&self, node_id: &str) -> bool {
        self.loaded_hosts.iter().any(|host| host.id == node_id)
    }

    /// Returns the URL of a host that owns none of the loaded entities.
    pub fn find_forwarding_url(&self) -> Option<String> {
        Some(self.nodes.iter().find(|node| node.is_host() && !self.is_loaded(&node.id))?.url.clone())
    }

    /// Returns the first `count` names with `label` that the loaded hosts own.
    pub async fn find_entities(
        &self,
        class: &'static str,
        label: &str,
        count: usize,
    ) -> anyhow::Result<Vec<EntityAddress>> {
        self.find_entities_where(class, label, count, |owner| self.is_loaded(owner)).await
    }

    pub async fn find_entities_where(
        &self,
        class: &'static str,
        label: &str,
        count: usize,
        accepts_owner: impl Fn(&str) -> bool,
    ) -> anyhow::Result<Vec<EntityAddress>> {
        let locate_candidate = async |index: u64| -> anyhow::Result<_> {
            let name = format!("{}-{label}-{index}", self.name_prefix);
            Ok((self.find_partition(class, &name).await?, name))
        };
        let mut candidates = futures::stream::iter(0..).map(locate_candidate).buffered(32);
        let (mut addresses, mut miss_count) = (Vec::with_capacity(count), 0);
        while addresses.len() < count
            && let Some((partition, name)) = candidates.try_next().await?
        {
            if accepts_owner(&partition.owner) {
                addresses.push(EntityAddress::new(class, &name));
                miss_count = 0;
            } else {
                miss_count += 1;
                ensure!(
                    miss_count < MAX_CONSECUTIVE_MISSES,
                    "the hosts for the {label} entities own no partition"
                );
            }
        }
        Ok(addresses)
    }

    async fn find_partition(&self, class: &str, name: &str) -> anyhow::Result<Rc<Partition>> {
        let hash = EntityKey::new(class, name)?.partition_hash();
        if let Some((_, partition)) = self.partitions.borrow().range(..=hash).next_back()
            && hash <= partition.last_hash
        {
            return Ok(partition.clone());
        }
        let location = self
            .client
            .get_entity(class, name)?
            .get_location()
            .await
            .with_context(|| format!("cannot locate {class}/{name}"))?;
        let (first_hash, last_hash) =
            location.parse_hash_range().context("the location names no partition")?;
        let partition = Partition { last_hash, owner: location.owner };
        Ok(self.partitions.borrow_mut().entry(first_hash).or_insert(Rc::new(partition)).clone())
    }
}
