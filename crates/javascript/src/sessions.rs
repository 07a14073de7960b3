//! The `Session` of `builtins/session.ts` for each instance in an isolate.
//!
//! A closed session passes to the next entity of its class, together with its `ctx` and a stateless instance, if no code
//! could tell these objects from new ones: they are unchanged, and nothing else refers to them. See
//! journal/session-reuse.md.

use std::collections::BTreeMap;

use pindb_protocol::EntityKey;

use crate::dispatch::Exports;
use crate::host::{assign_sql_storage, clear_async_context};
use crate::raw::{Kind, ObjectSnapshot, OwnedValue, RawContext, RawResult, RawValue, StoredValue};

/// The indexes of properties in the object that `createSession` creates.
const ID_PROPERTY_INDEX: i32 = 0;
const NAME_PROPERTY_INDEX: i32 = 1;
/// The indexes in the result of `createSession`.
const SESSION_ELEMENT_INDEX: u32 = 0;
const SQL_STORAGE_ELEMENT_INDEX: u32 = 1;

struct Session {
    object: StoredValue,
    has_instance_per_call: bool,
    /// `None` once the session is known to differ from it.
    initial_state: Option<Box<InitialState>>,
}

struct InitialState {
    class_name: Box<str>,
    snapshot: ObjectSnapshot,
    sql_storage: WeakSqlStorage,
}

/// It has no reference of its own, which `ObjectSnapshot::is_unchanged` would count. The snapshot keeps it alive.
struct WeakSqlStorage(rquickjs::qjs::JSValue);

impl Session {
    fn has_class(&self, class_name: &str) -> bool {
        self.initial_state.as_ref().is_some_and(|state| *state.class_name == *class_name)
    }
}

/// It must be dropped before the isolate's runtime.
#[derive(Default)]
pub(crate) struct SessionTable {
    /// The instance that ran last, and its session.
    current_session: Option<(u64, Session)>,
    other_sessions: BTreeMap<u64, Session>,
    /// At most one for each class.
    spare_sessions: Vec<Session>,
    /// The address of `currentSession` in `builtins/context.ts`, or 0 if that is unknown.
    entered_address: usize,
}

impl SessionTable {
    pub fn get_current_session<'a>(&'a self, context: RawContext<'a>) -> RawValue<'a> {
        self.current_session.as_ref().expect("a session was entered").1.object.borrow(context)
    }

    /// Makes the session of `instance_id` the current one. With `new_key` it opens that session. Returns whether the
    /// session has an instance for each call.
    pub fn enter_session(
        &mut self,
        context: RawContext<'_>,
        exports: &Exports,
        instance_id: u64,
        new_key: Option<&EntityKey>,
    ) -> RawResult<bool> {
        if self.current_session.as_ref().is_none_or(|(current_id, _)| *current_id != instance_id) {
            self.other_sessions.extend(self.current_session.take());
            let session = match new_key {
                Some(key) => self.open_session(context, exports, instance_id, key)?,
                None => self.other_sessions.remove(&instance_id).expect("the instance has a session"),
            };
            self.current_session = Some((instance_id, session));
        }
        let (_, session) = self.current_session.as_ref().expect("the session has just been set");
        if self.entered_address != session.object.get_address() {
            self.entered_address = 0;
            exports.enter_session.borrow(context).call([session.object.borrow(context)])?;
            self.entered_address = session.object.get_address();
        }
        Ok(session.has_instance_per_call)
    }

    fn open_session(
        &mut self,
        context: RawContext<'_>,
        exports: &Exports,
        instance_id: u64,
        key: &EntityKey,
    ) -> RawResult<Session> {
        let (id, name) = (context.create_number(instance_id as f64), context.create_string(key.name())?);
        let Some(index) = self.spare_sessions.iter().position(|session| session.has_class(key.class()))
        else {
            return self.create_session(context, exports, key.class(), id, name);
        };
        let mut session = self.spare_sessions.swap_remove(index);
        let state = session.initial_state.as_deref_mut().expect("a spare session has its initial state");
        // SAFETY: no code can have reached the objects since `is_reusable`, and the snapshot keeps them alive.
        unsafe {
            state.snapshot.replace_value(ID_PROPERTY_INDEX, id.borrow());
            state.snapshot.replace_value(NAME_PROPERTY_INDEX, name.borrow());
            assign_sql_storage(RawValue::new(context, state.sql_storage.0), instance_id)?;
        }
        Ok(session)
    }

    #[inline(never)]
    fn create_session(
        &mut self,
        context: RawContext<'_>,
        exports: &Exports,
        class_name: &str,
        id: OwnedValue<'_>,
        name: OwnedValue<'_>,
    ) -> RawResult<Session> {
        let class = context.create_atom(class_name)?.borrow().to_string(context)?;
        self.entered_address = 0;
        let objects =
            exports.create_session.borrow(context).call([id.borrow(), class.borrow(), name.borrow()])?;
        let object = StoredValue::from(objects.borrow().get_element(SESSION_ELEMENT_INDEX)?);
        self.entered_address = object.get_address();
        let instance = object.borrow(context).get_property(exports.get_instance_key())?;
        let has_instance_per_call = !matches!(instance.borrow().get_kind(), Kind::Undefined);
        drop(instance);
        let sql_storage = objects.borrow().get_element(SQL_STORAGE_ELEMENT_INDEX)?;
        let snapshot = matches!(sql_storage.borrow().get_kind(), Kind::Object)
            .then(|| ObjectSnapshot::new(objects.borrow()))
            .flatten();
        let initial_state = snapshot.map(|snapshot| {
            let sql_storage = WeakSqlStorage(sql_storage.borrow().as_raw());
            Box::new(InitialState { class_name: class_name.into(), snapshot, sql_storage })
        });
        Ok(Session { object, has_instance_per_call, initial_state })
    }

    /// Frees the snapshot of the current session, which has work in progress and so will not match it again.
    pub fn discard_initial_state(&mut self) {
        if let Some((_, session)) = &mut self.current_session {
            session.initial_state = None;
        }
    }

    pub fn close_session(
        &mut self,
        context: RawContext<'_>,
        exports: &Exports,
        instance_id: u64,
    ) -> RawResult<()> {
        let current_session = self.current_session.take_if(|(current_id, _)| *current_id == instance_id);
        let Some((_, session)) = current_session.or_else(|| self.other_sessions.remove_entry(&instance_id))
        else {
            return Ok(());
        };
        if self.is_reusable(context, exports, &session)? {
            self.spare_sessions.push(session);
            return Ok(());
        }
        exports.close_session.borrow(context).call([session.object.borrow(context)]).map(drop)
    }

    /// Also frees the shared instance of `session`, which is being closed.
    fn is_reusable(&self, context: RawContext<'_>, exports: &Exports, session: &Session) -> RawResult<bool> {
        let Some(state) = &session.initial_state else { return Ok(false) };
        if self.spare_sessions.iter().any(|spare_session| spare_session.has_class(&state.class_name)) {
            return Ok(false);
        }
        if !session.has_instance_per_call {
            session
                .object
                .borrow(context)
                .define_property(exports.get_instance_key(), context.create_undefined())?;
        }
        // It may refer to the session's last handler.
        clear_async_context(context);
        // `Session::object` is one reference, and `currentSession` may be another.
        let reference_count = 1 + i32::from(self.entered_address == session.object.get_address());
        Ok(state.snapshot.is_unchanged(reference_count))
    }
}
