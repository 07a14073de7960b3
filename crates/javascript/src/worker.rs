//! The default export of an application, as the runtime's [`Worker`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use croner::Cron;
use croner::parser::{CronParser, Seconds, Year};
use pindb_protocol::EntityKey;
use pindb_runtime::{Entity, EntityError, Worker};

use crate::isolate::{Isolate, Program};
use crate::pool::{Instance, IsolatePool};

pub(crate) struct JavaScriptWorker {
    has_fetch_handler: bool,
    crons: BTreeMap<String, Cron>,
    /// Apart from the entities' pool, so that no entity waits for a public request's code or is reset with it.
    pool: Arc<IsolatePool>,
}

/// Follows Cloudflare, whose weekdays are 1 (Sunday) to 7. A sixth field, for seconds, may precede the others.
fn parse_cron(expression: &str) -> Result<Cron, EntityError> {
    let builder = CronParser::builder().seconds(Seconds::Optional).year(Year::Disallowed);
    let cron = builder.alternative_weekdays(true).sloppy_ranges(true).build().parse(expression);
    let cron =
        cron.and_then(|cron| cron.find_next_occurrence(&chrono::DateTime::UNIX_EPOCH, true).map(|_| cron));
    cron.map_err(|error| {
        EntityError::new(format!("triggers.crons has the invalid expression {expression:?}: {error}"))
    })
}

fn find_previous_tick(cron: &Cron, time_ms: u64) -> Option<u64> {
    let time = chrono::DateTime::from_timestamp((time_ms / 1000) as i64, 0)?;
    cron.find_previous_occurrence(&time, true).ok()?.timestamp_millis().try_into().ok()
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
        let crons = expressions.iter().map(|expression| Ok((expression.clone(), parse_cron(expression)?)));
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
        let find_tick = |(expression, cron): (&String, &Cron)| {
            (expression.clone(), find_previous_tick(cron, time_ms).unwrap_or(0))
        };
        self.crons.iter().map(find_tick).collect()
    }

    fn find_next_tick(&self, time_ms: u64) -> Option<u64> {
        let time = chrono::DateTime::from_timestamp((time_ms / 1000) as i64, 0)?;
        let ticks = self.crons.values().filter_map(|cron| cron.find_next_occurrence(&time, false).ok());
        ticks.min()?.timestamp_millis().try_into().ok()
    }

    fn create_instance(&self, key: &EntityKey) -> Box<dyn Entity> {
        Box::new(Instance::new(&self.pool, key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cron_expressions_follow_cloudflare() {
        let parse_time = |text: &str| text.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        // A Wednesday.
        let time_ms = parse_time("2026-04-15T10:07:30.500Z");
        for (expression, expected_time) in [
            ("* * * * *", "2026-04-15T10:07:00Z"),
            ("*/5 * * * *", "2026-04-15T10:05:00Z"),
            ("2/4 * * * *", "2026-04-15T10:06:00Z"),
            ("0 17 * * 1", "2026-04-12T17:00:00Z"),
            ("0 17 * * sun", "2026-04-12T17:00:00Z"),
            ("10 11 * * 2-6", "2026-04-14T11:10:00Z"),
            ("0 18 * * 6L", "2026-03-27T18:00:00Z"),
            ("59 23 LW * *", "2026-03-31T23:59:00Z"),
            ("0 0 29 feb *", "2024-02-29T00:00:00Z"),
            ("* * * * * *", "2026-04-15T10:07:30Z"),
        ] {
            let tick_ms = find_previous_tick(&parse_cron(expression).unwrap(), time_ms);
            assert_eq!(tick_ms, Some(parse_time(expected_time)), "{expression}");
        }
        for expression in ["", "* * * *", "60 * * * *", "0 0 * * 0", "0 0 30 2 *", "daily"] {
            assert!(parse_cron(expression).is_err(), "{expression}");
        }
    }
}
