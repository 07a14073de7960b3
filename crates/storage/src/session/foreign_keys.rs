//! The foreign key pragmas, whose meaning depends on transaction boundaries.
//!
//! SQLite ignores `PRAGMA foreign_keys` inside a transaction, and all SQL here runs inside one. So the pragma is
//! ignored only inside a transaction that the application began explicitly.
//!
//! A generated table rebuild is `PRAGMA foreign_keys = OFF; ...; DROP TABLE parent`. If foreign keys are on at the
//! `DROP TABLE` all the same, SQLite runs the `ON DELETE` actions of the child tables. `protect_child_rows`
//! prevents that.

use std::rc::Rc;

use rusqlite::ffi;

use super::{Session, convert_to_sql_error};
use crate::sqlite::{
    EntityConnection, Setting, create_sql_error, quote_identifier, tokenize_sql, unquote_name,
};

/// Lasts until the session's transaction ends.
#[derive(Clone, Copy, Default)]
pub(super) struct ForeignKeyScope {
    /// The number of open savepoints from `begin_savepoint`.
    savepoint_depth: u32,
    is_in_declared_transaction: bool,
    /// Whether SQL has asked for foreign keys to be off, or has run while they were.
    was_disabled: bool,
    /// Whether the latest pragma asked for foreign keys to be off.
    is_off_requested: bool,
    /// Whether a migration has ended with `is_off_requested`, so that later ones may continue its table rebuild.
    spans_migrations: bool,
}

impl ForeignKeyScope {
    /// A migration that has turned foreign keys off and on again does not affect the next one.
    pub(super) fn begin_migration(self) -> Self {
        let spans_migrations = self.spans_migrations || self.is_off_requested;
        Self { was_disabled: spans_migrations, spans_migrations, ..self }
    }
}

impl Session {
    /// Records that the application's `BEGIN` or `SAVEPOINT` has opened a transaction, or that it has ended.
    pub fn set_declared_transaction(&self, is_open: bool) {
        self.foreign_key_scope
            .update(|scope| ForeignKeyScope { is_in_declared_transaction: is_open, ..scope });
        if !is_open {
            self.store_setting(Setting::DeferForeignKeys, false);
        }
    }

    pub fn enforces_foreign_keys(&self) -> bool {
        self.is_enabled(Setting::ForeignKeys)
    }

    /// Fails as SQLite's `COMMIT` would for a deferred violation, and leaves the transaction open.
    pub fn check_deferred_constraints(&self) -> rusqlite::Result<()> {
        if self.get_active_connection().is_ok_and(|connection| connection.has_deferred_violations()) {
            return Err(create_sql_error(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, "FOREIGN KEY constraint failed"));
        }
        Ok(())
    }

    /// Fails if a foreign key would fail [`Self::prepare_commit`], and leaves the transaction open.
    pub fn check_commit_constraints(&self) -> Result<(), crate::StorageError> {
        self.check_deferred_constraints()?;
        self.get_usable_connection()?.check_orphan_count()
    }

    /// Makes the commit fail if more rows lack a parent then than at the transaction's first call of this method.
    pub fn forbid_new_orphans(&self) -> rusqlite::Result<()> {
        self.get_usable_connection().map_err(convert_to_sql_error)?.forbid_new_orphans();
        Ok(())
    }

    pub(super) fn count_savepoint(&self, difference: i32) {
        let mut scope = self.foreign_key_scope.get();
        scope.savepoint_depth = scope.savepoint_depth.saturating_add_signed(difference);
        self.foreign_key_scope.set(scope);
    }

    pub(super) fn apply_pragma(
        &self,
        connection: &Rc<EntityConnection>,
        setting: Setting,
        is_enabled: bool,
    ) -> rusqlite::Result<()> {
        if setting == Setting::ForeignKeys {
            let mut scope = self.foreign_key_scope.get();
            scope.was_disabled |= !is_enabled || !self.enforces_foreign_keys();
            scope.is_off_requested = !is_enabled;
            self.foreign_key_scope.set(scope);
            if scope.is_in_declared_transaction || scope.savepoint_depth > 0 {
                return Ok(());
            }
        }
        self.store_setting(setting, is_enabled);
        // This one affects the commit. The others can wait for the next statement.
        if setting == Setting::DeferForeignKeys {
            connection.apply_settings(self.connection_state.get().settings)?;
        }
        Ok(())
    }

    /// Called before the `DROP TABLE` at the start of `sql` runs.
    pub(super) fn protect_child_rows(&self, sql: &str) -> rusqlite::Result<()> {
        const LIST_CHILD_TABLES: &str = "SELECT tables.name \
            FROM sqlite_schema AS tables, pragma_foreign_key_list(tables.name) AS keys \
            WHERE tables.type = 'table' AND tables.name <> ?1 COLLATE NOCASE \
            AND keys.\"table\" = ?1 COLLATE NOCASE AND keys.on_delete NOT IN ('NO ACTION', 'RESTRICT')";
        let scope = self.foreign_key_scope.get();
        if !(scope.was_disabled && self.enforces_foreign_keys()) {
            return Ok(());
        }
        if !scope.is_in_declared_transaction {
            let connection = self.get_usable_connection().map_err(convert_to_sql_error)?;
            connection.forbid_new_orphans();
            // The next application statement turns foreign keys on again.
            return connection
                .apply_settings(self.connection_state.get().settings.with(Setting::ForeignKeys, false));
        }
        let tokens = tokenize_sql(sql).skip_while(|token| *token == ";").take_while(|token| *token != ";");
        let parent = unquote_name(tokens.last().unwrap_or_default());
        let children: Vec<String> = (self.prepare_internal(LIST_CHILD_TABLES)?)
            .query_map([&*parent], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        for child in children {
            if self.prepare(&format!("SELECT 1 FROM {}", quote_identifier(&child)))?.exists([])? {
                let message = format!(
                    "DROP TABLE {parent} would run the ON DELETE action of {child}, because PRAGMA foreign_keys = OFF \
                     has no effect inside a transaction; run the pragma before BEGIN"
                );
                return Err(create_sql_error(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, message));
            }
        }
        Ok(())
    }
}
