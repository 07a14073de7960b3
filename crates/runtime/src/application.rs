//! A set of entity classes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use pindb_protocol::EntityKey;
use serde::{Deserialize, Serialize};

use crate::initial_database::InitialImage;
use crate::migration_hash::{UNKNOWN_HASH, hash_migrations};
use crate::{CallError, Entity, EntityError, ErrorCode, Worker};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClassDefinition {
    pub name: String,
    /// The methods that clients and other entities may call.
    pub methods: BTreeSet<String>,
    /// Those of `methods` that only entities may call or send messages to.
    pub private_methods: BTreeSet<String>,
    /// The methods whose calls are resumed after an interruption, and may use [`crate::Turn::begin_step`].
    pub durable_methods: BTreeSet<String>,
    /// SQL scripts. Each runs once per entity, in order and atomically, before the entity's next event.
    pub migrations: Vec<String>,
    /// The indexes of the migrations after which code that lacks them still works.
    pub compatible_migrations: BTreeSet<usize>,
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

    fn get_worker(&self) -> Option<Arc<dyn Worker>> {
        None
    }
}

/// How deployments have changed the existing migrations of a class.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MigrationEdits {
    /// Earlier versions of the migrations that an operator has declared equivalent to the current ones.
    pub replaced_hashes: BTreeSet<u64>,
    /// Whether version 0.2.0 deployed an edit, and no forced deployment has accepted it since.
    pub has_unconfirmed_edit: bool,
    /// By index, the hashes of the deployed migrations after which code that lacks them still works.
    pub compatible_hashes: BTreeMap<usize, u64>,
    /// The hashes that the deployment has recorded. They identify the migrations, whose text can differ in a later load
    /// of the code. A dry run needs none, since it sends the text of its own load.
    #[serde(skip)]
    pub deployed_hashes: Vec<u64>,
}

/// One class of one deployment.
pub(crate) struct Class {
    pub definition: ClassDefinition,
    pub application: Arc<dyn Application>,
    pub deployment_id: Option<u64>,
    /// Set once the migrations are known to give every entity the same database.
    pub initial_image: OnceLock<Arc<InitialImage>>,
    pub migration_hashes: Vec<u64>,
    pub edits: MigrationEdits,
    /// A hash of `migration_hashes`.
    pub migration_digest: u64,
}

impl Class {
    /// A class that no deployment has, for work on a database alone.
    pub fn create_without_code(name: &str, migrations: Vec<String>, edits: MigrationEdits) -> Arc<Self> {
        let definition = ClassDefinition { name: name.into(), migrations, ..Default::default() };
        let application: Arc<dyn Application> = Arc::new(crate::NativeApplication::default());
        Arc::new(Self::new(definition, &application, None, edits))
    }

    pub fn new(
        definition: ClassDefinition,
        application: &Arc<dyn Application>,
        deployment_id: Option<u64>,
        mut edits: MigrationEdits,
    ) -> Self {
        let mut migration_hashes = hash_migrations(&definition.migrations);
        for (hash, deployed_hash) in migration_hashes.iter_mut().zip(&edits.deployed_hashes) {
            if hash != deployed_hash {
                // Version 0.5.0 stored the hash of its host's load.
                edits.replaced_hashes.insert(std::mem::replace(hash, *deployed_hash));
            }
        }
        Self {
            definition,
            application: application.clone(),
            deployment_id,
            initial_image: OnceLock::new(),
            edits,
            migration_digest: migration_hashes.iter().fold(0, |digest, hash| digest ^ hash),
            migration_hashes,
        }
    }

    /// Whether an instance of this class also serves as one of `other`.
    pub fn has_same_code(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.application, &other.application)
    }

    /// Whether this class has all migrations of `other`.
    pub fn has_migrations_of(&self, other: &Self) -> bool {
        self.migration_hashes.starts_with(&other.migration_hashes)
    }

    fn is_same_migration(&self, applied_hash: u64, expected_hash: u64) -> bool {
        applied_hash == expected_hash
            || applied_hash == UNKNOWN_HASH
            || self.edits.replaced_hashes.contains(&applied_hash)
    }

    /// Fails if a database has a migration after those of this class that is not compatible.
    pub fn check_later_migrations(&self, applied_hashes: &[u64]) -> Result<(), CallError> {
        let known_count = self.migration_hashes.len();
        let is_compatible = |index: usize| {
            let expected_hash = self.edits.compatible_hashes.get(&index);
            expected_hash.is_some_and(|hash| self.is_same_migration(applied_hashes[index], *hash))
        };
        if (known_count..applied_hashes.len()).all(is_compatible) {
            return Ok(());
        }
        let message = format!(
            "the entity has {} migrations, but the deployed class {} has only {known_count}",
            applied_hashes.len(),
            self.definition.name
        );
        Err(CallError::not_applied(ErrorCode::SchemaTooNew, message))
    }

    /// Whether this class runs on a database as it is, without a migration or an operator's confirmation.
    pub fn is_schema_current(&self, applied_hashes: &[u64]) -> bool {
        applied_hashes.starts_with(&self.migration_hashes)
            && self.check_later_migrations(applied_hashes).is_ok()
    }

    /// Fails if a database has applied another migration than this class has at the same index.
    pub fn check_applied_migrations(&self, applied_hashes: &[u64]) -> Result<(), CallError> {
        let mut pairs = applied_hashes.iter().zip(&self.migration_hashes);
        let index = pairs.position(|(applied, expected)| !self.is_same_migration(*applied, *expected));
        let Some(index) = index else { return Ok(()) };
        let message = format!(
            "the database has applied other SQL as migrations[{index}] than the deployed class {} has; \
             adapt an export of it, and import that with --applied-migrations",
            self.definition.name
        );
        Err(CallError::not_applied(ErrorCode::MigrationFailed, message))
    }

    pub fn check_method(&self, method: &str, is_from_entity: bool) -> Result<(), CallError> {
        let ClassDefinition { name, methods, private_methods, .. } = &self.definition;
        let message = match methods.contains(method) {
            true if is_from_entity || !private_methods.contains(method) => return Ok(()),
            true => format!("the method {method:?} of class {name} is private or protected"),
            false => format!("class {name} has no method {method:?}"),
        };
        Err(CallError::not_applied(ErrorCode::UnknownMethod, message))
    }
}

/// The code that a host runs, with its classes indexed by name.
pub struct DeployedCode {
    classes: BTreeMap<String, Arc<Class>>,
    /// A percentage of the entities, and the code that they run instead.
    share: Option<(u8, Box<Self>)>,
    pub(crate) worker: Option<Arc<dyn Worker>>,
}

impl DeployedCode {
    /// `get_edits(class)` describes the other migrations that the class's entities may have applied.
    pub fn new(
        application: &Arc<dyn Application>,
        deployment_id: Option<u64>,
        get_edits: impl Fn(&str) -> MigrationEdits,
    ) -> Self {
        let classes = application.list_classes().iter().map(|definition| {
            let class =
                Class::new(definition.clone(), application, deployment_id, get_edits(&definition.name));
            (definition.name.clone(), Arc::new(class))
        });
        Self { classes: classes.collect(), share: None, worker: application.get_worker() }
    }

    /// Gives `percent` of the entities `code`. The entities of a share are in every larger one.
    pub fn with_share(self, percent: u8, code: Self) -> Self {
        Self { share: Some((percent, Box::new(code))), ..self }
    }

    pub(crate) fn find_class(&self, key: &EntityKey) -> Result<Arc<Class>, CallError> {
        match &self.share {
            // Partitions are ranges of the hash, so its remainder spreads the share over all of them.
            Some((percent, code)) if key.partition_hash() % 100 < u64::from(*percent) => code.find_class(key),
            _ => self.classes.get(key.class()).cloned().ok_or_else(|| CallError::unknown_class(key.class())),
        }
    }
}
