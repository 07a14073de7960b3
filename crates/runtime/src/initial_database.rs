//! The database of an entity that was never written: its class's migrations applied to an empty file.
//!
//! A job on such an entity runs on a private copy. Only if it commits does the copy become the entity's database,
//! with one log record for the migrations and the commit together.
//!
//! Migrations that use the time or a random value give another result each time. So theirs is committed before
//! application code or a client can read it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::page_delta::{apply_deltas, merge_deltas};
use pindb_protocol::{EntityMetadata, RestoredEntity, RestoredPages};
use pindb_storage::{Database, PreparedCommit, get_nondeterministic_value_count};

use crate::application::Class;
use crate::slot::Slot;
use crate::{CallError, Interrupt, migrations};

const MAX_CACHED_IMAGE_BYTES: usize = 4 << 20;

/// The result of a class's migrations.
pub(crate) struct InitialImage {
    commit: PreparedCommit,
    file: Bytes,
    is_deterministic: bool,
}

fn get_initial_image(slot: &Arc<Slot>, class: &Class) -> Result<Arc<InitialImage>, CallError> {
    if let Some(image) = class.initial_image.get() {
        return Ok(image.clone());
    }
    let (host, scripts) = (slot.get_host(), &class.definition.migrations);
    let interrupt = Interrupt::new(slot.clone(), Duration::from_millis(host.config.max_turn_cpu_ms), None);
    let (checked_interrupt, initial_value_count) = (interrupt.clone(), get_nondeterministic_value_count());
    let commit =
        migrations::build_initial_commit(&host.storage, scripts, &class.migration_hashes, move || {
            checked_interrupt.should_stop()
        })
        .map_err(|error| interrupt.get_reason().cloned().unwrap_or(error))?;
    let mut file = Vec::new();
    apply_deltas(&mut file, &commit.deltas, commit.page_count).expect("storage produces valid deltas");
    let is_deterministic = get_nondeterministic_value_count() == initial_value_count;
    let image = Arc::new(InitialImage { commit, file: file.into(), is_deterministic });
    if is_deterministic && image.file.len() <= MAX_CACHED_IMAGE_BYTES {
        _ = class.initial_image.set(image.clone());
    }
    Ok(image)
}

pub(crate) struct InitialDatabase {
    pub database: Database,
    image: Arc<InitialImage>,
}

impl InitialDatabase {
    pub fn create(slot: &Arc<Slot>, class: &Class) -> Result<Self, CallError> {
        let image = get_initial_image(slot, class)?;
        let PreparedCommit { page_count, checksum, .. } = image.commit;
        let database = slot.get_host().storage.install(&RestoredEntity {
            key: slot.key.clone(),
            metadata: EntityMetadata { page_count, checksum, ..Default::default() },
            pages: RestoredPages::Complete(image.file.clone()),
        })?;
        Ok(Self { database, image })
    }

    pub fn is_deterministic(&self) -> bool {
        self.image.is_deterministic
    }

    /// Returns the commit that leads from no database to this one, with `change` applied.
    pub fn build_first_commit(&self, change: Option<PreparedCommit>) -> PreparedCommit {
        let Some(change) = change else { return self.image.commit.clone() };
        let deltas = merge_deltas([&self.image.commit.deltas[..], &change.deltas[..]], change.page_count);
        let flags = self.image.commit.flags | change.flags;
        PreparedCommit { deltas: deltas.expect("storage produces valid deltas"), flags, ..change }
    }
}
