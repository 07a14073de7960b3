//! Lends each instance an isolate of its own, and keeps those of dropped instances for the next ones.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, ThreadId};

use metrics::{Counter, Gauge};
use parking_lot::Mutex;
use pindb_runtime::{Entity, EntityError, ErrorCode, Event, Turn};

use crate::isolate::{Isolate, Program};

const MAX_SPARE_ISOLATES: usize = 64;

pub(crate) struct IsolatePool {
    program: Program,
    /// Each with the thread that released it, whose core may still have it cached.
    spare_isolates: Mutex<Vec<(ThreadId, Isolate)>>,
    instance_count: AtomicUsize,
    instance_gauge: Gauge,
    creation_counter: Counter,
}

impl IsolatePool {
    pub fn new(program: Program, first_isolate: Isolate) -> Arc<Self> {
        metrics::gauge!("pindb_javascript_isolate_startup_bytes").set(first_isolate.startup_bytes as f64);
        Arc::new(Self {
            program,
            spare_isolates: Mutex::new(vec![(thread::current().id(), first_isolate)]),
            instance_count: AtomicUsize::new(0),
            instance_gauge: metrics::gauge!("pindb_javascript_instances"),
            creation_counter: metrics::counter!("pindb_javascript_isolates_created_total"),
        })
    }

    fn take_spare_isolate(&self) -> Option<Isolate> {
        let (thread_id, mut spare_isolates) = (thread::current().id(), self.spare_isolates.lock());
        let index = spare_isolates.iter().rposition(|(last_thread_id, _)| *last_thread_id == thread_id);
        (!spare_isolates.is_empty()).then(|| spare_isolates.remove(index.unwrap_or(0)).1)
    }

    fn create_isolate(&self) -> Result<Isolate, EntityError> {
        self.creation_counter.increment(1);
        Ok(Isolate::create(&self.program)?.0)
    }

    pub fn create_instance(self: &Arc<Self>) -> Result<Instance, EntityError> {
        let previous_count = self.instance_count.fetch_add(1, Relaxed);
        self.instance_gauge.increment(1);
        // From here on, dropping `instance` undoes the counts.
        let mut instance = Instance { isolate: None, pool: self.clone() };
        let max_count = self.program.config.max_instances;
        if previous_count >= max_count {
            let message = format!("this host has reached javascript.max_instances = {max_count}");
            return Err(EntityError::new(message).with_code(ErrorCode::Overloaded));
        }
        instance.isolate = Some(self.take_spare_isolate().map_or_else(|| self.create_isolate(), Ok)?);
        Ok(instance)
    }
}

pub(crate) struct Instance {
    /// `None` only during construction and drop.
    isolate: Option<Isolate>,
    pool: Arc<IsolatePool>,
}

impl Entity for Instance {
    fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        self.isolate.as_mut().expect("a live instance has an isolate").handle_event(event, turn)
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.pool.instance_count.fetch_sub(1, Relaxed);
        self.pool.instance_gauge.decrement(1);
        if self.isolate.as_mut().is_some_and(Isolate::detach) {
            let mut spare_isolates = self.pool.spare_isolates.lock();
            if spare_isolates.len() < MAX_SPARE_ISOLATES {
                spare_isolates.extend(self.isolate.take().map(|isolate| (thread::current().id(), isolate)));
            }
        }
    }
}
