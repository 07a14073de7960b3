//! Runs the migrations of code that is not deployed on a private copy of an entity's database.

use std::sync::{Arc, OnceLock};

use pindb_protocol::PAGE_BYTES;
use pindb_storage::Session;
use serde::{Deserialize, Serialize};

use crate::application::Class;
use crate::host::Host;
use crate::{CallError, ErrorCode, MigrationEdits, migrations};

#[derive(Clone, Serialize, Deserialize)]
pub struct MigrationTrial {
    migrations: Vec<String>,
    /// As they would be after the deployment.
    edits: MigrationEdits,
    #[serde(skip)]
    class: OnceLock<Arc<Class>>,
}

impl std::fmt::Debug for MigrationTrial {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("MigrationTrial").field(&self.migrations).finish()
    }
}

impl MigrationTrial {
    pub fn new(migrations: Vec<String>, edits: MigrationEdits) -> Self {
        Self { migrations, edits, class: OnceLock::new() }
    }

    /// Fails as the entity's next call would after the deployment. The commit is prepared, and never published.
    pub(super) fn run(&self, host: &Host, class_name: &str, session: &Session) -> Result<(), CallError> {
        let class = self.class.get_or_init(|| {
            Class::create_without_code(class_name, self.migrations.clone(), self.edits.clone())
        });
        migrations::check_unhashed_migrations(session, class)?;
        migrations::apply_pending_migrations(session, class)?;
        let commit =
            session.prepare_commit().map_err(|error| migrations::convert_commit_error(error.into()))?;
        let limit_mib = host.config.max_database_mib;
        if commit.is_some_and(|commit| u64::from(commit.page_count) * PAGE_BYTES as u64 > limit_mib << 20) {
            let message =
                format!("the migrated database is larger than host.max_database_mib ({limit_mib} MiB)");
            return Err(CallError::not_applied(ErrorCode::TooLarge, message));
        }
        Ok(())
    }
}
