//! Applies a user's settings to a pooled connection, and finds the foreign key violations that they can hide.

use std::rc::Rc;

use rusqlite::config::DbConfig;
use rusqlite::ffi;

use super::EntityConnection;
use crate::error::{Result, StorageError};
use crate::sqlite::settings::{SETTING_NAMES, Setting, Settings};
use crate::sqlite::{Statement, create_sql_error};

impl EntityConnection {
    /// Each change makes SQLite recompile the cached statements when they next run.
    pub fn apply_settings(self: &Rc<Self>, settings: Settings) -> rusqlite::Result<()> {
        if settings == self.settings.get() {
            return Ok(());
        }
        for (setting, name) in SETTING_NAMES {
            let is_enabled = settings.is_enabled(setting);
            match setting {
                _ if is_enabled == self.settings.get().is_enabled(setting) => {}
                Setting::ForeignKeys => {
                    self.inner.sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, is_enabled)?;
                }
                Setting::CaseSensitiveLike if self.has_open_statements() => {
                    let message = format!("PRAGMA {name} cannot change while a statement is open");
                    return Err(create_sql_error(ffi::SQLITE_BUSY, message));
                }
                _ => {
                    // Turning this off makes SQLite forget the violations that it has deferred.
                    if setting == Setting::DeferForeignKeys && !is_enabled && self.has_deferred_violations() {
                        self.max_orphan_count.update(|count| count.or(Some(0)));
                    }
                    self.prepare_internal(&format!("PRAGMA {name} = {is_enabled}"))?.raw_execute()?;
                }
            }
            self.settings.update(|applied| applied.with(setting, is_enabled));
        }
        Ok(())
    }

    pub fn has_deferred_violations(&self) -> bool {
        let (mut current, mut maximum) = (0, 0);
        // SAFETY: The handle belongs to an open connection, and both output pointers are valid.
        unsafe {
            let (handle, parameter) = (self.inner.sqlite.handle(), ffi::SQLITE_DBSTATUS_DEFERRED_FKS);
            ffi::sqlite3_db_status(handle, parameter, &raw mut current, &raw mut maximum, 0);
        }
        current != 0
    }

    pub fn forbid_new_orphans(self: &Rc<Self>) {
        if self.max_orphan_count.get().is_none() {
            // The scan fails on a malformed foreign key, which the transaction may be about to repair.
            self.max_orphan_count.set(Some(self.count_orphans().map_or(0, |(count, _)| count)));
        }
    }

    pub fn check_orphan_count(self: &Rc<Self>) -> Result<()> {
        let Some(max_count) = self.max_orphan_count.get().filter(|_| self.has_writes()) else {
            return Ok(());
        };
        match self.count_orphans()? {
            (count, [child, parent]) if count > max_count => Err(StorageError::Sql(format!(
                "FOREIGN KEY constraint failed: a row of {child} has no parent in {parent}"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the number of foreign key violations, and the child and parent tables of the last one.
    fn count_orphans(self: &Rc<Self>) -> rusqlite::Result<(u64, [String; 2])> {
        // As an application statement, the scan can be interrupted.
        let mut check = Statement::new(self, self.get_or_compile("PRAGMA foreign_key_check", false)?, false);
        let mut violations = check.query_map([], |row| Ok([row.get("table")?, row.get("parent")?]))?;
        violations.try_fold((0, Default::default()), |(count, _), tables| Ok((count + 1, tables?)))
    }
}
