//! A set of entity classes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use pindb_protocol::{EntityKey, ProtocolVersion};

use crate::initial_database::InitialImage;
use crate::migration_hash::{UNKNOWN_HASH, hash_migrations};
use crate::{CallError, Entity, EntityError, ErrorCode};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClassDefinition {
    pub name: String,
    /// The methods that clients and other entities may call.
    pub methods: BTreeSet<String>,
    /// The methods whose calls are resumed after an interruption, and may use [`crate::Turn::begin_step`].
    pub durable_methods: BTreeSet<String>,
    /// SQL scripts. Each runs once per entity, in order and atomically, before the entity's next event.
    pub migrations: Vec<String>,
    /// Why the calls of a JavaScript class share an instance, if they do. A deploy reports it.
    pub sharing_reason: Option<String>,
    /// The source position at which such a class uses plain `ctx.step`. A deploy refuses it.
    pub plain_step_location: Option<String>,
}

pub trait Application: Send + Sync + 'static {
    fn list_classes(&self) -> &[ClassDefinition];

    /// Creates the in-memory instance for `key`, whose class is one of `list_classes`. The instance has no
    /// access to its database before its first event.
    fn create_entity(&self, key: &EntityKey) -> Result<Box<dyn Entity>, EntityError>;

    /// Describes something that the application uses and that nodes of the given version lack. It may block.
    fn find_new_feature(&self, _version: ProtocolVersion) -> Option<String> {
        None
    }
}

/// How deployments have changed the existing migrations of a class.
#[derive(Default)]
pub struct MigrationEdits {
    /// Earlier versions of the migrations that an operator has declared equivalent to the current ones.
    pub replaced_hashes: BTreeSet<u64>,
    /// Whether version 0.2.0 deployed an edit, and no forced deployment has accepted it since.
    pub has_unconfirmed_edit: bool,
}

/// One class of one deployment.
pub(crate) struct Class {
    pub definition: ClassDefinition,
    pub application: Arc<dyn Application>,
    /// Set once the migrations are known to give every entity the same database.
    pub initial_image: OnceLock<Arc<InitialImage>>,
    pub migration_hashes: Vec<u64>,
    pub edits: MigrationEdits,
    /// A hash of `migration_hashes`.
    pub migration_digest: u64,
}

impl Class {
    /// Fails if a database has applied another migration than this class has at the same index.
    pub fn check_applied_migrations(&self, applied_hashes: &[u64]) -> Result<(), CallError> {
        let index = applied_hashes.iter().zip(&self.migration_hashes).position(|(applied, expected)| {
            applied != expected && *applied != UNKNOWN_HASH && !self.edits.replaced_hashes.contains(applied)
        });
        let Some(index) = index else { return Ok(()) };
        let message = format!(
            "the database has applied other SQL as migrations[{index}] than the deployed class {} has; \
             adapt an export of it, and import that with --applied-migrations",
            self.definition.name
        );
        Err(CallError::not_applied(ErrorCode::MigrationFailed, message))
    }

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
    pub fn new(application: &Arc<dyn Application>, get_edits: impl Fn(&str) -> MigrationEdits) -> Self {
        let classes = application.list_classes().iter().map(|definition| {
            let migration_hashes = hash_migrations(&definition.migrations);
            let class = Class {
                definition: definition.clone(),
                application: application.clone(),
                initial_image: OnceLock::new(),
                edits: get_edits(&definition.name),
                migration_digest: migration_hashes.iter().fold(0, |digest, hash| digest ^ hash),
                migration_hashes,
            };
            (definition.name.clone(), Arc::new(class))
        });
        Self(classes.collect())
    }

    pub fn find_class(&self, name: &str) -> Result<Arc<Class>, CallError> {
        self.0.get(name).cloned().ok_or_else(|| CallError::unknown_class(name))
    }
}
