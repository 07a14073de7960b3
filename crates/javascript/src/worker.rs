//! The default export of an application, as the runtime's [`Worker`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::EntityKey;
use pindb_runtime::{Entity, EntityError, Worker};

use crate::cron::Schedule;
use crate::isolate::{Isolate, Program};
use crate::pool::{Instance, IsolatePool};

pub(crate) struct JavaScriptWorker {
    has_fetch_handler: bool,
    crons: BTreeMap<String, Schedule>,
    /// Apart from the entities' pool, so that no entity waits for a public request's code or is reset with it.
    pool: Arc<IsolatePool>,
}

impl JavaScriptWorker {
    /// Returns `None` if the default export in `isolate` has no handler that would run.
    pub fn create(
        program: &Program,
        isolate: &Isolate,
        startup_duration: Duration,
        expressions: &[String],
    ) -> Result<Option<Self>, EntityError> {
        let [has_fetch_handler, has_scheduled_handler] =
            [isolate.has_worker_handler("fetch")?, isolate.has_worker_handler("scheduled")?];
        if !expressions.is_empty() && !has_scheduled_handler {
            return Err(EntityError::new("triggers.crons is set, but the default export has no scheduled()"));
        }
        let crons =
            expressions.iter().map(|expression| Ok((expression.clone(), Schedule::parse(expression)?)));
        let crons: BTreeMap<_, _> = crons.collect::<Result<_, EntityError>>()?;
        if !has_fetch_handler && crons.is_empty() {
            return Ok(None);
        }
        // Both pools count against one total, so the Worker's allocations fail first and leave a quarter to entities.
        let mut program = program.clone();
        let config = &mut program.config;
        config.max_total_heap_mib = config.max_total_heap_mib / 4 * 3;
        config.max_heap_mib = config.max_heap_mib.min(config.max_total_heap_mib / 2);
        let pool = IsolatePool::new_empty(program, isolate.startup_bytes, startup_duration);
        Ok(Some(Self { has_fetch_handler, crons, pool }))
    }
}

impl Worker for JavaScriptWorker {
    fn has_fetch_handler(&self) -> bool {
        self.has_fetch_handler
    }

    fn list_previous_ticks(&self, time_ms: u64) -> BTreeMap<String, u64> {
        let find_tick = |(expression, cron): (&String, &Schedule)| {
            (expression.clone(), cron.find_previous_tick(time_ms).unwrap_or(0))
        };
        self.crons.iter().map(find_tick).collect()
    }

    fn find_next_tick(&self, time_ms: u64) -> Option<u64> {
        self.crons.values().filter_map(|cron| cron.find_next_tick(time_ms)).min()
    }

    fn create_instance(&self, key: &EntityKey) -> Box<dyn Entity> {
        Box::new(Instance::new(&self.pool, key))
    }
}
