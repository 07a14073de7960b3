//! Validates a bundle and presents it to the runtime as an application.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use pindb_protocol::EntityKey;
use pindb_runtime::{Application, ClassDefinition, Entity, EntityError, Worker};

use crate::isolate::{Isolate, Program};
use crate::nesting::run_on_parser_stack;
use crate::pool::{Instance, IsolatePool};
use crate::statelessness::{ClassDescription, Classification, classify_classes};
use crate::worker::JavaScriptWorker;
use crate::{Bundle, JavaScriptConfig};

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("the bundle has format_version {0}, but this program supports only 1 to {supported}", supported = Bundle::FORMAT_VERSION)]
    UnsupportedVersion(u32),
    #[error("the application does not load: {0}")]
    Evaluation(EntityError),
}

struct JavaScriptApplication {
    classes: Vec<ClassDefinition>,
    pool: Arc<IsolatePool>,
    worker: Option<Arc<dyn Worker>>,
}

#[derive(serde::Deserialize)]
#[serde(untagged)]
enum Migration {
    Sql(String),
    Declared {
        sql: String,
        #[serde(default)]
        compatible: bool,
    },
}

/// A class's name, methods, private methods, durable methods and migrations.
type RegisteredClass = (String, BTreeSet<String>, BTreeSet<String>, BTreeSet<String>, Vec<Migration>);

impl Application for JavaScriptApplication {
    fn list_classes(&self) -> &[ClassDefinition] {
        &self.classes
    }

    fn create_entity(&self, key: &EntityKey) -> Result<Box<dyn Entity>, EntityError> {
        Ok(Box::new(Instance::new(&self.pool, key)))
    }

    fn get_worker(&self) -> Option<Arc<dyn Worker>> {
        self.worker.clone()
    }
}

/// Compiles `bundle` and runs its top-level code. It blocks the calling thread.
pub fn load_application(
    bundle: &Bundle,
    config: &JavaScriptConfig,
) -> Result<Arc<dyn Application>, LoadError> {
    if !(1..=Bundle::FORMAT_VERSION).contains(&bundle.format_version) {
        return Err(LoadError::UnsupportedVersion(bundle.format_version));
    }
    let result = run_on_parser_stack(|| {
        let program = Program::new(bundle, config);
        let modules = program.modules.clone();
        evaluate_program(program, bundle)
            .map_err(|error| modules.find_compilation_error().map_or(error, EntityError::from))
    });
    Ok(Arc::new(result.unwrap_or_else(|error| Err(error.into())).map_err(LoadError::Evaluation)?))
}

fn evaluate_program(mut program: Program, bundle: &Bundle) -> Result<JavaScriptApplication, EntityError> {
    // Nodes of 0.5.0 must be able to load each earlier version that this one accepts.
    let facade_error = Isolate::define_facades(&program, bundle.format_version >= 3)?;
    // A module that has thrown lacks the names that a static import needs.
    let select_cause = |error: EntityError| {
        facade_error.filter(|_| error.message.contains("Could not find export")).unwrap_or(error)
    };
    // The first isolate compiles the modules. The second loads their bytecode, as every later one will.
    program.modules.keeps_source_text = true;
    let descriptions_json = Isolate::create(&program).map_err(select_cause)?.0.describe_classes()?;
    program.modules.keeps_source_text = false;
    let descriptions: Vec<ClassDescription> = serde_json::from_str(&descriptions_json)?;
    let Classification { per_call_classes, mut shared_classes } =
        classify_classes(&descriptions, &program.modules, bundle.format_version)?;
    program.per_call_classes = per_call_classes;
    let start_time = Instant::now();
    let (isolate, classes_json) = Isolate::create(&program)?;
    let startup_duration = start_time.elapsed();
    let mut classes = Vec::new();
    for (name, methods, private_methods, durable_methods, migrations) in
        serde_json::from_str::<Vec<RegisteredClass>>(&classes_json)?
    {
        EntityKey::new(&name, "name")?;
        let (sharing_reason, plain_step_location) = (shared_classes.remove(&name))
            .map_or((None, None), |sharing| (Some(sharing.reason), sharing.plain_step_location));
        let mut compatible_migrations = BTreeSet::new();
        let read_migration = |(index, migration)| match migration {
            Migration::Sql(sql) => sql,
            Migration::Declared { sql, compatible } => {
                compatible_migrations.extend(compatible.then_some(index));
                sql
            }
        };
        let migrations = migrations.into_iter().enumerate().map(read_migration).collect();
        classes.push(ClassDefinition {
            name,
            methods,
            private_methods,
            durable_methods,
            migrations,
            compatible_migrations,
            sharing_reason,
            plain_step_location,
        });
    }
    let worker = JavaScriptWorker::create(&program, &isolate, startup_duration, &bundle.crons)?;
    if classes.is_empty() && worker.is_none() {
        return Err(EntityError::new(
            "the main module exports no class that extends Entity from \"pindb:runtime\", and no default handler",
        ));
    }
    let worker = worker.map(|worker| Arc::new(worker) as _);
    let pool = IsolatePool::new(program, isolate, startup_duration);
    Ok(JavaScriptApplication { classes, pool, worker })
}
