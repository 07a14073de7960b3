//! A set of entity classes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use pindb_protocol::EntityKey;

use crate::initial_database::InitialImage;
use crate::{CallError, Entity, EntityError, ErrorCode};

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

/// One class of one deployment.
pub(crate) struct Class {
    pub definition: ClassDefinition,
    pub application: Arc<dyn Application>,
    /// Set once the migrations are known to give every entity the same database.
    pub initial_image: OnceLock<Arc<InitialImage>>,
}

impl Class {
    pub fn check_method(&self, method: &str) -> Result<(), CallError> {
        if self.definition.methods.contains(method) {
            return Ok(());
        }
        let message = format!("class {} has no method {method:?}", self.definition.name);
        Err(CallError::not_applied(ErrorCode::UnknownMethod, message))
    }
}

/// An application with its classes indexed by name.
pub(crate) struct Deployment(BTreeMap<String, Arc<Class>>);

impl Deployment {
    pub fn new(application: &Arc<dyn Application>) -> Self {
        let classes = application.list_classes().iter().map(|definition| {
            let class = Class {
                definition: definition.clone(),
                application: application.clone(),
                initial_image: OnceLock::new(),
            };
            (definition.name.clone(), Arc::new(class))
        });
        Self(classes.collect())
    }

    pub fn find_class(&self, name: &str) -> Result<Arc<Class>, CallError> {
        self.0.get(name).cloned().ok_or_else(|| CallError::unknown_class(name))
    }
}
