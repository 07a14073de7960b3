//! A set of entity classes.

use std::collections::BTreeSet;

use pindb_protocol::EntityKey;

use crate::{Entity, EntityError};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClassDefinition {
    pub name: String,
    /// The methods that clients and other entities may call.
    pub methods: BTreeSet<String>,
    /// SQL scripts. Each runs once per entity, in order and atomically, before the entity's next event.
    pub migrations: Vec<String>,
}

pub trait Application: Send + Sync + 'static {
    fn list_classes(&self) -> &[ClassDefinition];

    /// Creates the in-memory instance for `key`, whose class is one of `list_classes`. The instance has no
    /// access to its database before its first event.
    fn create_entity(&self, key: &EntityKey) -> Result<Box<dyn Entity>, EntityError>;
}
