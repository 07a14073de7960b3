//! Bounds on the requests that one entity and one host hold.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use crate::CallError;
use crate::refusals::{create_overload_error, delay_refusal, report_busy_entity, report_refusal};
use crate::slot::Slot;

/// The second half of the host's capacity is reserved for entities with at most this load.
const LIGHT_ENTITY_REQUEST_COUNT: u32 = 16;
const LIGHT_ENTITY_BYTES: u64 = 1 << 20;
const BUSY_ENTITY_REQUEST_COUNT: u32 = 64;
/// The calls that waited for a failover or a move arrive together, and are no sign of overload.
const RESTORE_QUEUE_FACTOR: u32 = 4;
pub(crate) const RETRY_AFTER_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct HostLoad {
    /// Includes `refused_count`.
    pub request_count: AtomicU32,
    /// Refusals that wait for their delay. They have a bound of their own, and take no capacity from other entities.
    refused_count: AtomicU32,
    byte_count: AtomicU64,
}

#[derive(Default)]
pub(crate) struct EntityLoad {
    request_count: AtomicU32,
    queued_count: AtomicU32,
    refused_count: AtomicU32,
    byte_count: AtomicU64,
}

/// One request's share of the bounds, returned on drop.
pub(crate) struct AdmissionPermit {
    slot: Arc<Slot>,
    byte_count: u64,
    is_queued: bool,
    is_refused: bool,
}

impl AdmissionPermit {
    pub async fn acquire(slot: &Arc<Slot>, byte_count: u64, timeout: Duration) -> Result<Self, CallError> {
        let host = slot.get_host();
        let host_refusals = host.load.refused_count.load(Relaxed);
        let host_requests = host.load.request_count.fetch_add(1, Relaxed).saturating_sub(host_refusals);
        let host_bytes = host.load.byte_count.fetch_add(byte_count, Relaxed);
        let entity_requests = slot.load.request_count.fetch_add(1, Relaxed);
        let entity_bytes = slot.load.byte_count.fetch_add(byte_count, Relaxed);
        let queued_count = slot.load.queued_count.fetch_add(1, Relaxed);
        let mut permit = Self { slot: slot.clone(), byte_count, is_queued: true, is_refused: false };

        let is_light = entity_requests < LIGHT_ENTITY_REQUEST_COUNT;
        let request_limit = host.config.max_requests / if is_light { 1 } else { 2 };
        let is_small = entity_bytes + byte_count <= LIGHT_ENTITY_BYTES;
        let byte_limit = (host.config.max_request_mib << 20) / if is_small { 1 } else { 2 };
        let is_host_full = host_requests >= request_limit || host_bytes >= byte_limit;
        let queue_limit = host.config.max_queued_requests_per_entity;
        let has_queue_space = queued_count < queue_limit
            || queued_count / RESTORE_QUEUE_FACTOR < queue_limit
                && slot.partition.owned.source.is_in_bulk_restore();
        if !is_host_full && has_queue_space {
            if entity_requests >= BUSY_ENTITY_REQUEST_COUNT {
                report_busy_entity();
            }
            return Ok(permit);
        }
        host.metrics.refused_requests.increment(1);
        report_refusal();
        if host_bytes < byte_limit && host_refusals < host.config.max_requests / 2 {
            permit.leave_queue();
            permit.is_refused = true;
            host.load.refused_count.fetch_add(1, Relaxed);
            delay_refusal(slot.load.refused_count.fetch_add(1, Relaxed) + 1, timeout).await;
        }
        let message = if is_host_full {
            "the host has too many unanswered requests"
        } else {
            "the entity has too many waiting requests"
        };
        Err(create_overload_error(message))
    }

    pub fn leave_queue(&mut self) {
        if std::mem::take(&mut self.is_queued) {
            self.slot.load.queued_count.fetch_sub(1, Relaxed);
        }
    }

    /// Counts a response that waits at the output gate.
    pub fn add_bytes(&mut self, byte_count: u64) {
        self.byte_count += byte_count;
        self.slot.load.byte_count.fetch_add(byte_count, Relaxed);
        self.slot.get_host().load.byte_count.fetch_add(byte_count, Relaxed);
    }
}

impl Drop for AdmissionPermit {
    fn drop(&mut self) {
        self.leave_queue();
        let host_load = &self.slot.get_host().load;
        host_load.request_count.fetch_sub(1, Relaxed);
        if self.is_refused {
            host_load.refused_count.fetch_sub(1, Relaxed);
            self.slot.load.refused_count.fetch_sub(1, Relaxed);
        }
        host_load.byte_count.fetch_sub(self.byte_count, Relaxed);
        self.slot.load.request_count.fetch_sub(1, Relaxed);
        self.slot.load.byte_count.fetch_sub(self.byte_count, Relaxed);
    }
}
