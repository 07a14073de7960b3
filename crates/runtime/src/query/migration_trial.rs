//! Runs the migrations of code that is not deployed on a private copy of an entity's database.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pindb_protocol::PAGE_BYTES;
use pindb_storage::{PreparedCommit, Session};
use rustix::time::{ClockId, clock_gettime};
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
        let initial_cpu_time = get_thread_cpu_time();
        migrations::apply_pending_migrations(session, class)?;
        let limit_ms = host.config.max_migration_cpu_ms;
        if get_thread_cpu_time() - initial_cpu_time > Duration::from_millis(limit_ms) {
            let message = format!("the migrations need more than host.max_migration_cpu_ms ({limit_ms} ms)");
            return Err(CallError::not_applied(ErrorCode::LimitExceeded, message));
        }
        let commit =
            session.prepare_commit().map_err(|error| migrations::convert_commit_error(error.into()))?;
        commit.map_or(Ok(()), |commit| check_commit_size(host, &commit))
    }
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

fn check_commit_size(host: &Host, commit: &PreparedCommit) -> Result<(), CallError> {
    let (limit_mib, commit_bytes) = (host.config.max_database_mib, commit.deltas.len() as u64);
    let message = if u64::from(commit.page_count) * PAGE_BYTES as u64 > limit_mib << 20 {
        format!("the migrated database is larger than host.max_database_mib ({limit_mib} MiB)")
    } else if let Some(limit_bytes) = host.config.max_record_bytes.filter(|limit| commit_bytes > *limit) {
        format!(
            "the migrations' commit has {commit_bytes} bytes, but log.max_commit_mib and half of \
             log.max_unarchived_mib allow {limit_bytes}"
        )
    } else {
        return Ok(());
    };
    Err(CallError::not_applied(ErrorCode::TooLarge, message))
}
