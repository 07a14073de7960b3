//! Prepared statements and their cache.

use std::cell::{Cell, RefCell};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use hashlink::LruCache;
use rusqlite::StatementStatus;

use super::guard::StatementTraits;
use super::{ChangeCounters, EntityConnection, HeapLimit};

const MAX_CACHE_BYTES: usize = 512 << 10;
const MAX_CACHED_SQL_BYTES: usize = 16 << 10;

pub(super) struct CompiledStatement {
    /// `None` while a `Statement` uses it. The real lifetime is that of the connection.
    statement: Cell<Option<rusqlite::Statement<'static>>>,
    is_in_use: Cell<bool>,
    memory_bytes: usize,
    pub is_read_only: bool,
    pub traits: StatementTraits,
}

impl CompiledStatement {
    /// # Safety
    /// The result must be dropped before the connection of `statement` is moved or dropped.
    pub unsafe fn new(statement: rusqlite::Statement<'_>, traits: StatementTraits) -> Rc<Self> {
        // SAFETY: Only the lifetime changes, and the caller upholds it.
        let statement = unsafe {
            std::mem::transmute::<rusqlite::Statement<'_>, rusqlite::Statement<'static>>(statement)
        };
        Rc::new(Self {
            memory_bytes: statement.get_status(StatementStatus::MemUsed) as usize,
            is_read_only: statement.readonly(),
            statement: Cell::new(Some(statement)),
            is_in_use: Cell::new(false),
            traits,
        })
    }
}

/// Keeps the most recently used statements, up to a total size.
pub(super) struct StatementCache {
    statements: RefCell<LruCache<Box<str>, Rc<CompiledStatement>>>,
    memory_bytes: Cell<usize>,
}

impl StatementCache {
    pub fn new() -> Self {
        Self { statements: RefCell::new(LruCache::new_unbounded()), memory_bytes: Cell::new(0) }
    }

    pub fn get(&self, sql: &str) -> Option<Rc<CompiledStatement>> {
        if sql.len() > MAX_CACHED_SQL_BYTES {
            return None;
        }
        self.statements.borrow_mut().get(sql).filter(|compiled| !compiled.is_in_use.get()).cloned()
    }

    pub fn insert(&self, sql: &str, compiled: &Rc<CompiledStatement>) {
        if sql.len() > MAX_CACHED_SQL_BYTES || compiled.memory_bytes > MAX_CACHE_BYTES / 2 {
            return;
        }
        let mut statements = self.statements.borrow_mut();
        let replaced_bytes =
            statements.insert(sql.into(), compiled.clone()).map_or(0, |old| old.memory_bytes);
        let mut memory_bytes = self.memory_bytes.get() + compiled.memory_bytes - replaced_bytes;
        while memory_bytes > MAX_CACHE_BYTES
            && let Some((_, evicted)) = statements.remove_lru()
        {
            memory_bytes -= evicted.memory_bytes;
        }
        self.memory_bytes.set(memory_bytes);
    }

    pub fn clear(&self) {
        self.statements.borrow_mut().clear();
        self.memory_bytes.set(0);
    }
}

/// A prepared statement, which returns to the cache when it is dropped. Drop it before its transaction ends.
pub struct Statement<'session> {
    statement: Option<rusqlite::Statement<'session>>,
    compiled: Rc<CompiledStatement>,
    /// The application's counters, which an internal statement must not change.
    initial_counters: ChangeCounters,
    is_internal: bool,
    _heap_limit: HeapLimit,
    /// Declared after the statements, so that it outlives them.
    connection: Rc<EntityConnection>,
}

impl Statement<'_> {
    pub(super) fn new(
        connection: &Rc<EntityConnection>,
        compiled: Rc<CompiledStatement>,
        is_internal: bool,
    ) -> Self {
        compiled.is_in_use.set(true);
        connection.count_open_statement(is_internal, 1);
        Self {
            statement: compiled.statement.take(),
            initial_counters: connection.get_counters(),
            is_internal,
            _heap_limit: connection.limit_heap(),
            compiled,
            connection: connection.clone(),
        }
    }

    pub(crate) fn get_traits(&self) -> StatementTraits {
        self.compiled.traits
    }
}

impl<'session> Deref for Statement<'session> {
    type Target = rusqlite::Statement<'session>;

    fn deref(&self) -> &Self::Target {
        self.statement.as_ref().expect("it is present until the drop")
    }
}

impl DerefMut for Statement<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.statement.as_mut().expect("it is present until the drop")
    }
}

impl Drop for Statement<'_> {
    fn drop(&mut self) {
        let mut statement = self.statement.take().expect("it is present until the drop");
        let has_run = statement.reset_status(StatementStatus::Run) > 0;
        // The next user may be another entity.
        statement.clear_bindings();
        // SAFETY: This restores the lifetime with which `CompiledStatement` held the statement.
        let statement = unsafe {
            std::mem::transmute::<rusqlite::Statement<'_>, rusqlite::Statement<'static>>(statement)
        };
        self.compiled.statement.set(Some(statement));
        self.compiled.is_in_use.set(false);
        self.connection.count_open_statement(self.is_internal, -1);
        self.connection.record_memory_shortage();
        if has_run {
            self.connection.finish_statement(&self.compiled, self.initial_counters, self.is_internal);
        }
    }
}
