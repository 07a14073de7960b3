//! Checks recorded client calls against pindb's promises. It shares no code with the server or the driver.
//!
//! Each entity is a *ledger*: an append-only list of unique entry ids. Every response carries the ledger's length
//! and a digest of all its entries, so it identifies one prefix of the final list.

mod conditions;
mod durability;
mod entity_history;
mod history;
mod ledger;
mod linearizability;
mod messages;
mod ownership;
mod sequences;
mod staleness;
mod violation;

pub use history::{
    Call, Condition, Event, Header, History, HistoryError, Interval, Operation, Outcome, Owner, Snapshot,
    StaleRead,
};
pub use ledger::{LEDGER_SCHEMA, LedgerState, read_ledger_database};
pub use messages::{LoggedMessage, find_missing_message};
pub use violation::{Violation, ViolationKind};

use entity_history::group_by_entity;
use violation::ViolationList;

/// Checks the histories of all recorders of one run. `clock_error_us` bounds the difference between the clocks of
/// any two recorders. Times of the same recorder are compared exactly.
pub fn check_histories(histories: &[History], clock_error_us: u64) -> Result<Vec<Violation>, HistoryError> {
    history::validate_headers(histories)?;
    let events = histories.iter().flat_map(|history| &history.events);
    let migration_count = events.filter(|event| matches!(event, Event::Migration)).count() as u64;
    let mut violations = Vec::new();
    for (name, entity) in group_by_entity(histories, clock_error_us) {
        let list = &mut ViolationList { entity: name, violations: &mut violations };
        if let Some(entry_ids) = durability::select_final_entries(&entity, list) {
            durability::check_durability(&entity, entry_ids, list);
            linearizability::check_linearizability(&entity, entry_ids, list);
            staleness::check_stale_reads(&entity, entry_ids, list);
        }
        sequences::check_sequences(&entity, migration_count, list);
        ownership::check_ownership(&entity, list);
    }
    for history in histories {
        conditions::check_conditions(history, &mut violations);
    }
    Ok(violations)
}
