//! What SQL can observe of its connection. SQLite connections are pooled, so each user of a session (an instance,
//! a stream, a batch or a migration) brings its own state.

use serde::{Deserialize, Serialize};

use super::Session;
use crate::sqlite::{ChangeCounters, Setting, Settings};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ConnectionState {
    pub(super) settings: Settings,
    /// `None` selects the counters that the database keeps.
    pub(super) counters: Option<ChangeCounters>,
    /// The result of `PRAGMA data_version`.
    pub(super) data_version: u32,
    /// The database's content version when this connection last observed or changed it.
    pub(super) content_version: Option<u64>,
}

impl ConnectionState {
    /// A state whose `last_insert_rowid()`, `changes()` and `total_changes()` count only its own statements.
    pub fn with_private_counters() -> Self {
        Self { counters: Some(ChangeCounters::default()), ..Self::default() }
    }

    #[must_use]
    pub fn without_foreign_keys(self) -> Self {
        Self { settings: self.settings.with(Setting::ForeignKeys, false), ..self }
    }

    /// Advances `data_version` if another connection has changed the database, which now has `content_version`.
    pub(super) fn observe_version(self, content_version: u64) -> Self {
        let data_version =
            self.data_version.wrapping_add((self.content_version != Some(content_version)).into());
        Self { data_version, content_version: Some(content_version), ..self }
    }
}

impl Session {
    /// Private counters include the changes of an open transaction, since SQLite keeps them after a rollback.
    pub fn get_connection_state(&self) -> ConnectionState {
        let state = self.connection_state.get();
        ConnectionState { counters: state.counters.map(|_| self.get_counters()), ..state }
    }

    /// The settings apply from the next application statement, and the counters from the next transaction.
    pub fn set_connection_state(&self, state: ConnectionState) {
        self.connection_state.set(state);
    }

    /// Applies the settings that an earlier call of this method has returned, or else the defaults, and returns the previous
    /// ones. `defer_foreign_keys` belongs to the transaction, so it stays.
    pub fn replace_pragmas(&self, pragmas: Option<u32>) -> u32 {
        let state = self.connection_state.get();
        let settings = pragmas
            .map_or_else(Settings::default, Settings)
            .with(Setting::DeferForeignKeys, state.settings.is_enabled(Setting::DeferForeignKeys));
        self.connection_state.set(ConnectionState { settings, ..state });
        state.settings.0
    }

    /// Runs `action` as on a new connection: with default settings, and outside any explicit transaction.
    pub fn run_with_default_settings<T>(&self, action: impl FnOnce() -> T) -> T {
        let (state, scope) = (self.connection_state.take(), self.foreign_key_scope.take());
        let result = action();
        self.connection_state.set(state);
        self.foreign_key_scope.set(scope);
        result
    }

    /// Restores the default settings. The transaction's later `DROP TABLE` statements still protect child rows if
    /// a migration has ended without turning foreign keys on again.
    pub fn reset_settings(&self) {
        self.connection_state.update(|state| ConnectionState { settings: Settings::default(), ..state });
        self.foreign_key_scope.update(|scope| scope.begin_migration());
    }

    pub(super) fn is_enabled(&self, setting: Setting) -> bool {
        self.connection_state.get().settings.is_enabled(setting)
    }

    pub(super) fn store_setting(&self, setting: Setting, is_enabled: bool) {
        self.connection_state
            .update(|state| ConnectionState { settings: state.settings.with(setting, is_enabled), ..state });
    }
}
