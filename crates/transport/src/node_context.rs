//! What every service of a node is given.

use std::sync::Arc;

use pindb_protocol::{NodeInstance, SiteId};

use crate::Network;
use pindb_executor::{Environment, TaskScope};

#[derive(Clone)]
pub struct NodeContext {
    pub instance: NodeInstance,
    pub site: SiteId,
    pub network: Arc<dyn Network>,
    pub environment: Arc<dyn Environment>,
    pub tasks: TaskScope,
}
