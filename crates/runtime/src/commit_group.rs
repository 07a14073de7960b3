//! Several calls in one commit, for an entity that has fallen behind.
//!
//! Consecutive calls mostly change the same pages, so a shared commit saves most of their commit time and log
//! bytes. A group is optimistic and takes no savepoints. If a call needs a transaction of its own, or anything
//! fails, the whole group is rolled back, the instance is dropped, and its calls run again one at a time. That is
//! invisible, because nothing leaves a group before its commit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::arguments::parse_arguments;
use crate::gate::Output;
use crate::grouped_turn::GroupedTurn;
use crate::idempotency::{Fingerprint, Progress};
use crate::job::{Job, RequestJob};
use crate::panic_guard::catch_entity_panic;
use crate::responder::CallResult;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::Store;
use crate::{CallId, Entity, Event, Operation, Response};

const MAX_GROUP_DURATION: Duration = Duration::from_micros(600);
/// A slow call ends its group, so that the calls before it do not wait for it.
const MAX_GROUP_CPU_TIME: Duration = Duration::from_millis(5);
/// After a group fails, this many calls run alone, which bounds the repeated work to a few percent.
const UNGROUPED_CALLS_AFTER_FAILURE: u16 = 4096;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum GroupingState {
    #[default]
    Inactive,
    /// The queue passed the threshold and has not been empty since.
    Active,
    Suspended {
        remaining_call_count: u16,
    },
}

/// Unless it is a replay, a successful result gets the sequence of the group's commit.
struct GroupedResult {
    result: CallResult,
    is_replay: bool,
}

/// Returns `None` if the group must be rolled back.
fn run_call(store: &mut Store<'_>, entity: &mut dyn Entity, request: &RequestJob) -> Option<GroupedResult> {
    let Operation::Call { method, arguments } = &request.operation else {
        unreachable!("only calls are grouped")
    };
    let checked = store.class.check_method(method).and_then(|()| parse_arguments(arguments));
    let arguments = match checked.and_then(|arguments| request.responder.claim().map(|()| arguments)) {
        Ok(arguments) => arguments,
        Err(error) => return Some(GroupedResult { result: Err(error), is_replay: false }),
    };
    let fingerprint =
        request.idempotency_key.as_ref().map(|key| Fingerprint::new(key, method, arguments.as_bytes()));
    if let Some(fingerprint) = &fingerprint
        && let Some(result) = fingerprint.find_result(store).ok()?
    {
        return Some(GroupedResult { result, is_replay: true });
    }

    let host = store.slot.get_host();
    let call_id = CallId(host.allocate_id());
    let mut turn = GroupedTurn::new(store, call_id);
    catch_entity_panic(|| entity.handle_event(Event::Call { call_id, method, arguments }, &mut turn)).ok()?;
    let has_written = turn.has_written();
    let result = turn.finish()?;
    host.check_response_size(result.as_ref().map_or_else(|error| error.message.len(), |body| body.len()))
        .ok()?;
    match (&result, fingerprint) {
        (Ok(body), Some(fingerprint)) => fingerprint.insert_row(store, Progress::Succeeded(body)).ok()?,
        _ if !has_written => request.responder.release_claim(),
        (Ok(_), None) => {}
        (Err(_), _) => return None,
    }
    let result = result.map(|body| Response { body, sequence: store.get_sequence() }).map_err(Into::into);
    Some(GroupedResult { result, is_replay: false })
}

impl EntityState {
    /// Whether `request`, which is about to run, should begin a group.
    pub fn should_group(&mut self, slot: &Slot, request: &RequestJob) -> bool {
        let (queued_count, threshold) =
            (slot.load.get_queued_count(), slot.get_host().config.group_commit_queue_length);
        self.grouping = match self.grouping {
            GroupingState::Suspended { remaining_call_count: count @ 1.. } => {
                GroupingState::Suspended { remaining_call_count: count - 1 }
            }
            GroupingState::Active if queued_count > 0 => GroupingState::Active,
            _ if threshold > 0 && queued_count >= threshold => GroupingState::Active,
            _ => GroupingState::Inactive,
        };
        self.grouping == GroupingState::Active
            && matches!(request.operation, Operation::Call { .. })
            && self.deferred_jobs.is_empty()
            && self.web_sockets.is_empty()
            && !slot.partition.is_draining()
            && self.instance.as_ref().zip(self.stored.as_ref()).is_some_and(|(instance, stored)| {
                stored.migration_count == Some(instance.class.definition.migrations.len() as u32)
                    && instance.activity.is_idle()
                    && !instance.is_outdated(slot)
            })
    }

    pub fn run_group(&mut self, slot: &Arc<Slot>, first_request: RequestJob) {
        let (metrics, mut requests) = (&slot.get_host().metrics, vec![first_request]);
        let Some((results, has_committed)) = self.try_run_group(slot, &mut requests) else {
            metrics.failed_commit_groups.increment(1);
            self.instance = None;
            self.grouping = GroupingState::Suspended { remaining_call_count: UNGROUPED_CALLS_AFTER_FAILURE };
            requests.iter().for_each(|request| request.responder.release_claim());
            return self.deferred_jobs.extend(requests.into_iter().map(Job::Request));
        };
        metrics.grouped_calls.increment(requests.len() as u64);
        let sequence = self.get_stored().metadata.sequence;
        for (request, GroupedResult { result, is_replay }) in requests.into_iter().zip(results) {
            let result =
                result.map(|response| if is_replay { response } else { Response { sequence, ..response } });
            slot.send_output(sequence, has_committed, Output::Response(request.responder, result));
        }
    }

    /// Runs the one request in `requests` and adds those that follow it. Also returns whether a record was appended.
    fn try_run_group(
        &mut self,
        slot: &Arc<Slot>,
        requests: &mut Vec<RequestJob>,
    ) -> Option<(Vec<GroupedResult>, bool)> {
        let (instance, stored) = (self.instance.as_deref_mut()?, self.stored.as_mut()?);
        instance.is_recently_used = true;
        let mut store = Store::open(slot, stored, &instance.class, MAX_GROUP_CPU_TIME, None).ok()?;
        let (start_time, mut results) = (Instant::now(), Vec::new());
        while let Some(request) = requests.get(results.len()) {
            results.push(run_call(&mut store, &mut *instance.entity, request)?);
            if start_time.elapsed() < MAX_GROUP_DURATION {
                requests.extend(slot.take_next_call());
            }
        }
        store.commit(|| Ok(())).ok()?;
        Some((results, store.has_committed))
    }
}
