//! The pool's record of its isolates, and the choice of one for a new instance.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::task::Waker;
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use pindb_runtime::EntityError;

use crate::isolate::Isolate;

/// An isolate in which an instance handled another event this recently may belong to a hot entity.
const HOT_DURATION: Duration = Duration::from_millis(10);

/// The isolate in which a thread last placed an instance.
#[derive(Clone, Copy)]
struct Placement {
    isolate_id: u64,
    thread_id: ThreadId,
    /// The isolate's instances before that one.
    instance_count: usize,
}

thread_local! {
    static LAST_PLACEMENT: Cell<Option<Placement>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
pub(super) enum Priority {
    Normal,
    /// For code that may well keep its isolate for long.
    Low,
}

/// Instances that wait for an isolate, in order of priority and then of arrival.
#[derive(Default)]
pub(super) struct WaitQueue {
    /// Indexed by `Priority`. They may also have the ids of instances that no longer wait.
    instance_ids: [VecDeque<u64>; 2],
    wakers: HashMap<u64, Waker>,
}

impl WaitQueue {
    /// An instance that `was_woken` in vain stays first.
    pub fn insert(&mut self, instance_id: u64, waker: &Waker, priority: Priority, was_woken: bool) {
        let instance_ids = &mut self.instance_ids[priority as usize];
        match self.wakers.insert(instance_id, waker.clone()) {
            None if was_woken => instance_ids.push_front(instance_id),
            None => instance_ids.push_back(instance_id),
            Some(_) => {}
        }
    }

    pub fn remove(&mut self, instance_id: u64) {
        self.wakers.remove(&instance_id);
    }

    #[inline]
    pub fn wake_next(&mut self, wakers: &mut Vec<Waker>) {
        if self.instance_ids.iter().any(|instance_ids| !instance_ids.is_empty()) {
            wakers.extend(self.pop_waker());
        }
    }

    #[cold]
    fn pop_waker(&mut self) -> Option<Waker> {
        std::iter::from_fn(|| self.instance_ids.iter_mut().find_map(VecDeque::pop_front))
            .find_map(|id| self.wakers.remove(&id))
    }
}

pub(super) struct InstanceEntry {
    pub waker: Waker,
    /// Whether the isolate has promise jobs for the instance.
    pub needs_turn: bool,
}

pub(super) struct IsolateEntry {
    /// `None` while an instance has reserved it.
    pub isolate: Option<Box<Isolate>>,
    pub instances: BTreeMap<u64, InstanceEntry>,
    /// The number of `instances` with work in progress, which would be lost with the isolate.
    pub busy_count: usize,
    /// The instances that were dropped since the isolate was last reserved.
    pub closed_instance_ids: Vec<u64>,
    pub waiters: WaitQueue,
    /// How much the heap has grown since start-up, and how much of that is attributed to `instances`.
    pub growth_bytes: usize,
    pub instance_bytes: usize,
    pub creation_time: Instant,
    pub reservation_time: Instant,
    /// When an idle instance last got another event.
    pub reuse_time: Option<Instant>,
    /// The thread that last placed an instance here, whose core may still have the isolate cached.
    pub thread_id: Option<ThreadId>,
    /// Whether code was discarded between two awaits, so that a module-level variable may wait for it forever.
    pub has_discarded_code: bool,
    /// A retired isolate only finishes the work in progress.
    pub is_retired: bool,
}

impl IsolateEntry {
    fn is_available(&self) -> bool {
        self.isolate.is_some() && !self.is_retired
    }

    pub fn request_turn(&mut self, instance_id: u64) -> Option<Waker> {
        let instance = self.instances.get_mut(&instance_id)?;
        instance.needs_turn = true;
        Some(instance.waker.clone())
    }
}

/// The isolates that a new instance may join.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sharing {
    None,
    WithIdleInstances,
    WithBusyInstances,
}

#[derive(Default)]
pub(super) struct IsolateTable {
    pub entries: BTreeMap<u64, IsolateEntry>,
    last_isolate_id: u64,
    /// The instances that have no isolate yet.
    pub waiters: WaitQueue,
    pub is_creating: bool,
    /// Why the latest creation failed, until an instance has been told.
    pub creation_error: Option<EntityError>,
    /// By a hash of the class and handler names: whether a first turn has ever left work in progress. A handler that
    /// has never finished a turn is absent.
    pub has_awaited_by_handler: BTreeMap<u64, bool>,
    /// The key hashes of entities whose code had to be interrupted.
    pub interrupted_entities: HashSet<u64>,
    pub sweep_time: Option<Instant>,
}

impl IsolateTable {
    pub fn insert_isolate(&mut self, isolate: Isolate) {
        let now = Instant::now();
        let entry = IsolateEntry {
            isolate: Some(Box::new(isolate)),
            instances: BTreeMap::new(),
            busy_count: 0,
            closed_instance_ids: Vec::new(),
            waiters: WaitQueue::default(),
            growth_bytes: 0,
            instance_bytes: 0,
            creation_time: now,
            reservation_time: now,
            reuse_time: None,
            thread_id: None,
            has_discarded_code: false,
            is_retired: false,
        };
        self.last_isolate_id += 1;
        self.entries.insert(self.last_isolate_id, entry);
    }

    /// Counts the isolates that are not retired and have at least `min_busy_count` busy instances.
    pub fn count_open_isolates(&self, min_busy_count: usize) -> usize {
        self.entries.values().filter(|entry| !entry.is_retired && entry.busy_count >= min_busy_count).count()
    }

    /// Returns the id of the isolate that this thread chose last, if that choice is still as good as it was. Calls
    /// whose instances are dropped at once then stay in one isolate per thread, which its core has cached.
    pub fn find_last_choice(&self, now: Instant) -> Option<u64> {
        let Placement { isolate_id, thread_id, instance_count } = LAST_PLACEMENT.get()?;
        let entry = self.entries.get(&isolate_id)?;
        let is_unchanged = entry.thread_id == Some(thread_id) && entry.instances.len() <= instance_count;
        (is_unchanged
            && entry.is_available()
            && entry.busy_count == 0
            && entry.reuse_time <= now.checked_sub(HOT_DURATION))
        .then_some(isolate_id)
    }

    /// Returns the id of the best free isolate that `sharing` permits.
    pub fn choose_isolate(&mut self, sharing: Sharing, now: Instant) -> Option<u64> {
        let thread_id = std::thread::current().id();
        let is_permitted = |entry: &IsolateEntry| match sharing {
            Sharing::None => entry.instances.is_empty(),
            Sharing::WithIdleInstances => entry.busy_count == 0,
            Sharing::WithBusyInstances => true,
        };
        let hot_since = now.checked_sub(HOT_DURATION);
        let (&isolate_id, entry) = (self.entries.iter_mut())
            .filter(|(_, entry)| entry.is_available() && is_permitted(entry))
            .min_by_key(|(_, entry)| {
                let has_other_thread = entry.thread_id.is_some_and(|other_id| other_id != thread_id);
                let is_hot = entry.reuse_time > hot_since
                    || (has_other_thread && Some(entry.reservation_time) > hot_since);
                // Busy instances are spread evenly over the isolates that have some, and leave the others alone.
                let load = (entry.busy_count == 0, is_hot, entry.busy_count);
                (load, entry.instances.len(), has_other_thread, Reverse(entry.reservation_time))
            })?;
        entry.thread_id = Some(thread_id);
        LAST_PLACEMENT.set(Some(Placement { isolate_id, thread_id, instance_count: entry.instances.len() }));
        Some(isolate_id)
    }
}
