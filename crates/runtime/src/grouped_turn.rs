//! The [`Turn`] of a call in a commit group. It supports what a synchronous method needs, and anything else makes
//! the group fail, so that the call runs again with a turn of its own.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pindb_protocol::EntityKey;
use pindb_storage::Session;

use crate::store::Store;
use crate::{
    CallId, EntityError, Interrupt, OperationId, TaskOutput, Turn, WebSocketId, WebSocketMessage,
    WebSocketState,
};

pub(crate) struct GroupedTurn<'a, 'store> {
    store: &'a mut Store<'store>,
    call_id: CallId,
    initial_write_count: u64,
    has_set_alarm: bool,
    /// The transaction's alarm change when each open savepoint began.
    savepoints: Vec<Option<Option<u64>>>,
    result: Option<Result<Bytes, EntityError>>,
}

impl<'a, 'store> GroupedTurn<'a, 'store> {
    pub fn new(store: &'a mut Store<'store>, call_id: CallId) -> Self {
        let initial_write_count = store.session.get_write_statement_count();
        Self {
            store,
            call_id,
            initial_write_count,
            has_set_alarm: false,
            savepoints: Vec::new(),
            result: None,
        }
    }

    pub fn has_written(&self) -> bool {
        self.has_set_alarm || self.store.session.get_write_statement_count() != self.initial_write_count
    }

    /// Returns the call's result, or `None` if the group must be rolled back.
    pub fn finish(self) -> Option<Result<Bytes, EntityError>> {
        self.result.filter(|_| self.savepoints.is_empty() && self.store.get_failure().is_none())
    }

    fn fail_group(&self) -> EntityError {
        self.store.interrupt.request_stop();
        EntityError::new("the call cannot share a commit, and will run again")
    }
}

impl Turn for GroupedTurn<'_, '_> {
    fn get_key(&self) -> &EntityKey {
        &self.store.slot.key
    }

    fn get_wall_time_ms(&self) -> u64 {
        self.store.slot.get_host().environment.get_wall_time_ms()
    }

    fn get_interrupt(&self) -> &Interrupt {
        &self.store.interrupt
    }

    fn get_session(&mut self) -> Result<&Session, EntityError> {
        self.store.begin().map(drop).map_err(|_| self.fail_group())?;
        Ok(&self.store.session)
    }

    /// Fails the group where a real commit would fail. So does a later rollback of these writes.
    fn commit(&mut self) {
        if !self.savepoints.is_empty() || self.store.session.has_deferred_checks() {
            self.fail_group();
        }
    }

    fn respond(&mut self, call_id: CallId, result: Result<Bytes, EntityError>) {
        self.commit();
        if call_id == self.call_id {
            self.result.get_or_insert(result);
        }
    }

    fn roll_back(&mut self) {
        if self.has_written() || !self.savepoints.is_empty() {
            self.fail_group();
        }
    }

    fn begin_savepoint(&mut self) -> Result<(), EntityError> {
        self.get_session()?.begin_savepoint()?;
        self.savepoints.push(self.store.transaction.alarm_change);
        Ok(())
    }

    fn release_savepoint(&mut self) -> Result<(), EntityError> {
        self.savepoints.pop().ok_or_else(|| self.fail_group())?;
        Ok(self.store.session.release_savepoint()?)
    }

    fn roll_back_savepoint(&mut self) -> Result<(), EntityError> {
        self.store.transaction.alarm_change = self.savepoints.pop().ok_or_else(|| self.fail_group())?;
        Ok(self.store.session.rollback_savepoint()?)
    }

    fn delete_all(&mut self) -> Result<(), EntityError> {
        Err(self.fail_group())
    }

    fn get_alarm_time_ms(&self) -> Option<u64> {
        self.store.get_alarm_time_ms()
    }

    fn set_alarm_time_ms(&mut self, time_ms: Option<u64>) {
        self.has_set_alarm = true;
        self.store.transaction.alarm_change = Some(time_ms);
    }

    fn call_entity(&mut self, _: EntityKey, _: &str, _: Bytes) -> Result<OperationId, EntityError> {
        Err(self.fail_group())
    }

    fn start_timer(&mut self, _: Duration) -> Result<OperationId, EntityError> {
        Err(self.fail_group())
    }

    fn start_task(&mut self, _: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        Err(self.fail_group())
    }

    fn set_events_blocked(&mut self, _: bool) {
        self.fail_group();
    }

    // A group forms only on an entity with no operations and no WebSockets.

    fn cancel_operation(&mut self, _: OperationId) {}

    fn list_web_sockets(&self, _: Option<&str>) -> Vec<WebSocketId> {
        Vec::new()
    }

    fn get_web_socket_state(&mut self, _: WebSocketId) -> Option<&mut WebSocketState> {
        None
    }

    fn send_web_socket_message(&mut self, _: WebSocketId, _: WebSocketMessage) {}

    fn close_web_socket(&mut self, _: WebSocketId, _: u16, _: &str) {}
}
