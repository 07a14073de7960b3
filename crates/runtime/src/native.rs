//! Applications written in Rust.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::EntityKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Application, ClassDefinition, Entity, EntityError, Event, Turn};

type Method<S> = Box<dyn Fn(&mut S, &mut dyn Turn, &str) -> Result<Bytes, EntityError> + Send + Sync>;
type Factory = Box<dyn Fn(&EntityKey) -> Box<dyn Entity> + Send + Sync>;

/// A class whose methods are synchronous functions. Each call is one transaction, which an error rolls back.
/// `S` is an instance's memory.
///
/// ```
/// use pindb_runtime::{NativeApplication, NativeClass};
///
/// let counter = NativeClass::<()>::new("Counter")
///     .with_migration("CREATE TABLE counter (value INTEGER); INSERT INTO counter VALUES (0)")
///     .with_method("add", |_, turn, (amount,): (i64,)| {
///         let mut update = turn.get_session()?.prepare("UPDATE counter SET value = value + ? RETURNING value")?;
///         Ok(update.query_one([amount], |row| row.get::<_, i64>(0))?)
///     });
/// let application = NativeApplication::default().with_class(counter);
/// ```
pub struct NativeClass<S> {
    definition: ClassDefinition,
    methods: BTreeMap<String, Method<S>>,
    alarm_handler: Option<Method<S>>,
}

impl<S: Default + Send + 'static> NativeClass<S> {
    pub fn new(name: &str) -> Self {
        let definition = ClassDefinition { name: name.into(), ..Default::default() };
        Self { definition, methods: BTreeMap::new(), alarm_handler: None }
    }

    #[must_use]
    pub fn with_migration(mut self, sql: &str) -> Self {
        self.definition.migrations.push(sql.into());
        self
    }

    /// `Arguments` is a tuple, or `()` for a method without arguments.
    #[must_use]
    pub fn with_method<Arguments: DeserializeOwned, Output: Serialize>(
        mut self,
        name: &str,
        method: impl Fn(&mut S, &mut dyn Turn, Arguments) -> Result<Output, EntityError> + Send + Sync + 'static,
    ) -> Self {
        let run_method = move |state: &mut S, turn: &mut dyn Turn, json: &str| {
            // Serde reads `()` from null, not from an empty array.
            let arguments =
                serde_json::from_str(json)
                    .or_else(|error| {
                        if json == "[]" { serde_json::from_str("null").or(Err(error)) } else { Err(error) }
                    })
                    .map_err(|error| EntityError::new(format!("invalid arguments: {error}")))?;
            Ok(serde_json::to_vec(&method(state, turn, arguments)?)?.into())
        };
        self.definition.methods.insert(name.into());
        self.methods.insert(name.into(), Box::new(run_method));
        self
    }

    #[must_use]
    pub fn with_alarm_handler(
        mut self,
        handler: impl Fn(&mut S, &mut dyn Turn) -> Result<(), EntityError> + Send + Sync + 'static,
    ) -> Self {
        self.alarm_handler =
            Some(Box::new(move |state, turn, _| handler(state, turn).map(|()| Bytes::new())));
        self
    }
}

struct NativeEntity<S> {
    class: Arc<NativeClass<S>>,
    state: S,
}

impl<S: Send> Entity for NativeEntity<S> {
    fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let (call_id, handler, arguments) = match event {
            Event::Call { call_id, method, arguments } => {
                (call_id, self.class.methods.get(method), arguments)
            }
            Event::Alarm { call_id, .. } => (call_id, self.class.alarm_handler.as_ref(), ""),
            Event::WebSocket { call_id, .. } => (call_id, None, ""),
            Event::OperationCompleted { .. } => return Ok(()),
        };
        let result = match handler {
            Some(handler) => handler(&mut self.state, turn, arguments),
            None => Err(EntityError::new(format!(
                "class {} has no handler for this event",
                self.class.definition.name
            ))),
        };
        if result.is_err() {
            turn.roll_back();
        }
        turn.respond(call_id, result);
        Ok(())
    }
}

#[derive(Default)]
pub struct NativeApplication {
    definitions: Vec<ClassDefinition>,
    factories: BTreeMap<String, Factory>,
}

impl NativeApplication {
    #[must_use]
    pub fn with_class<S: Default + Send + 'static>(self, class: NativeClass<S>) -> Self {
        let class = Arc::new(class);
        self.with_entity_factory(class.definition.clone(), move |_| {
            Box::new(NativeEntity { class: class.clone(), state: S::default() })
        })
    }

    /// Adds a class that implements [`Entity`] itself, as asynchronous methods and WebSockets require.
    #[must_use]
    pub fn with_entity_factory(
        mut self,
        definition: ClassDefinition,
        factory: impl Fn(&EntityKey) -> Box<dyn Entity> + Send + Sync + 'static,
    ) -> Self {
        self.factories.insert(definition.name.clone(), Box::new(factory));
        self.definitions.push(definition);
        self
    }
}

impl Application for NativeApplication {
    fn list_classes(&self) -> &[ClassDefinition] {
        &self.definitions
    }

    fn create_entity(&self, key: &EntityKey) -> Result<Box<dyn Entity>, EntityError> {
        let factory = self.factories.get(key.class());
        Ok(factory
            .ok_or_else(|| EntityError::new(format!("the application has no class {:?}", key.class())))?(
            key
        ))
    }
}
