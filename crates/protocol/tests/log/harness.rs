//! One log with its relays and an object store, stepped in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use pindb_protocol::*;

pub const LOG_ID: LogId = LogId(7);
pub const ONE_WAY_DELAY: Duration = Duration::from_millis(5);
pub const SYNC_DELAY: Duration = Duration::from_micros(300);
const OBJECT_STORE_DELAY: Duration = Duration::from_millis(40);

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn create_instance(name: &str, boot_id: u64) -> NodeInstance {
    NodeInstance { node_id: name.into(), boot_id: BootId(boot_id) }
}

pub fn create_record(name: &str, sequence: u64, byte_count: usize) -> LogRecord {
    LogRecord {
        key: EntityKey::new("Flight", name).unwrap(),
        partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX },
        epoch: Epoch(1),
        metadata: EntityMetadata { sequence: Sequence(sequence), ..EntityMetadata::default() },
        deltas: (0..byte_count as u64).map(|offset| ((offset + sequence) % 251) as u8).collect(),
    }
}

pub struct Relay {
    pub instance: NodeInstance,
    pub core: RelayCore,
    pub disk: BTreeMap<BatchIndex, Batch>,
    unsynced: Vec<Batch>,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub is_up: bool,
    pub is_cut_from_writer: bool,
    pub is_disk_stalled: bool,
    pub delay: Duration,
}

pub struct Append {
    pub record: LogRecord,
    pub start_time: Duration,
    pub outcome: Option<(Duration, Result<(), LogEnded>)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Token {
    Append(usize),
    Request,
}

type Event = Box<dyn FnOnce(&mut Harness)>;

pub struct Harness {
    pub now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    pub writer: LogWriter<Token>,
    /// A paused writer loses its messages.
    pub is_writer_paused: bool,
    pub writer_end: Option<bool>,
    pub relays: Vec<Relay>,
    /// The order in which relays are selected. Without it, the members are kept and others are added by index.
    pub preferred_relays: Option<Vec<usize>>,
    pub manifest: LogManifest,
    segments: Vec<Vec<Batch>>,
    pub is_object_store_up: bool,
    pub recoveries: Vec<Recovery>,
    pub blocked: Option<RecoveryBlocked>,
    pub close_time: Option<Duration>,
    pub appends: Vec<Append>,
    pub request_results: Vec<Result<(), LogEnded>>,
    pub sent_message_count: u64,
    pub heartbeat_count: u64,
    pub sync_delay: Duration,
    /// Every n-th message between the writer and a relay is lost.
    pub loss_period: u64,
}

impl Harness {
    pub fn start(relay_count: usize) -> Self {
        Self::start_with_config(relay_count, LogWriterConfig::default())
    }

    pub fn start_with_config(relay_count: usize, config: LogWriterConfig) -> Self {
        let create_relay = |index: usize| {
            let instance = create_instance(&format!("relay-{index}"), 100 + index as u64);
            Relay {
                core: RelayCore::new(
                    RelayCoreConfig::default(),
                    instance.clone(),
                    DiskContents::default(),
                    ms(0),
                ),
                instance,
                disk: BTreeMap::new(),
                unsynced: Vec::new(),
                capacity_bytes: 1 << 32,
                used_bytes: 0,
                is_up: true,
                is_cut_from_writer: false,
                is_disk_stalled: false,
                delay: ONE_WAY_DELAY,
            }
        };
        let relays: Vec<_> = (0..relay_count).map(create_relay).collect();
        let members = relays.iter().take(ENSEMBLE_SIZE).map(|relay| relay.instance.clone()).collect();
        let manifest =
            LogManifest::new(LOG_ID, create_instance("writer", 1), members, config.get_failure_timeout_ms());
        let mut harness = Self {
            now: ms(0),
            events: BTreeMap::new(),
            event_count: 0,
            writer: LogWriter::new(config, &manifest, ms(0)),
            is_writer_paused: false,
            writer_end: None,
            relays,
            preferred_relays: None,
            manifest,
            segments: Vec::new(),
            is_object_store_up: true,
            recoveries: Vec::new(),
            blocked: None,
            close_time: None,
            appends: Vec::new(),
            request_results: Vec::new(),
            sent_message_count: 0,
            heartbeat_count: 0,
            sync_delay: SYNC_DELAY,
            loss_period: u64::MAX,
        };
        harness.run_for(ms(1000));
        harness
    }

    pub fn try_append(&mut self, name: &str, byte_count: usize) -> Result<usize, AppendRefusal> {
        self.try_append_after(Duration::ZERO, name, byte_count)
    }

    pub fn try_append_after(
        &mut self,
        queue_time: Duration,
        name: &str,
        byte_count: usize,
    ) -> Result<usize, AppendRefusal> {
        self.try_append_record(create_record(name, self.appends.len() as u64 + 1, byte_count), queue_time)
    }

    pub fn try_append_record(
        &mut self,
        record: LogRecord,
        queue_time: Duration,
    ) -> Result<usize, AppendRefusal> {
        let index = self.appends.len();
        self.writer.try_append(self.now, record.clone(), queue_time, Token::Append(index))?;
        self.appends.push(Append { record, start_time: self.now, outcome: None });
        Ok(index)
    }

    /// Appends one small record per millisecond.
    pub fn run_load(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() {
            self.try_append("load", 100).unwrap();
            self.run_for(ms(1));
        }
    }

    /// The highest latency of `name`'s appends, all of which must be confirmed.
    pub fn get_max_latency(&self, name: &str) -> Duration {
        let appends = self.appends.iter().filter(|append| append.record.key.name() == name);
        let get_latency = |append: &Append| match append.outcome {
            Some((time, Ok(()))) => time - append.start_time,
            outcome => panic!("the append at {:?} has the outcome {outcome:?}", append.start_time),
        };
        appends.map(get_latency).max().unwrap()
    }

    pub fn get_member_indexes(&self) -> Vec<usize> {
        let members = &self.manifest.ensemble.members;
        (0..self.relays.len()).filter(|&index| members.contains(&self.relays[index].instance)).collect()
    }

    /// Asserts that the log is closed, and that its segments hold every confirmed record exactly once.
    pub fn assert_closed_without_loss(&self) {
        assert!(self.manifest.is_closed());
        let mut assembler = RecordAssembler::default();
        let mut archived = BTreeMap::new();
        for batch in self.manifest.segments.iter().flat_map(|segment| &self.segments[segment.id as usize]) {
            for entry in batch.decode_entries() {
                if let Some(record) = assembler.push_entry(entry.unwrap()).unwrap() {
                    assert!(archived.insert(record.metadata.sequence, record).is_none());
                }
            }
        }
        for append in self.appends.iter().filter(|append| matches!(append.outcome, Some((_, Ok(()))))) {
            assert!(archived.get(&append.record.metadata.sequence) == Some(&append.record));
        }
    }

    pub fn restart_relay(&mut self, index: usize, keeps_disk: bool) {
        let relay = &mut self.relays[index];
        let mut contents = DiskContents::default();
        if keeps_disk {
            contents.boot_ids.push(relay.instance.boot_id);
            contents.logs.extend(relay.disk.keys().last().map(|last_index| (LOG_ID, *last_index)));
        } else {
            relay.disk.clear();
            relay.used_bytes = 0;
        }
        relay.instance.boot_id.0 += 100;
        relay.unsynced.clear();
        relay.is_up = true;
        relay.core = RelayCore::new(RelayCoreConfig::default(), relay.instance.clone(), contents, self.now);
    }

    pub fn start_recovery(&mut self, options: RecoveryOptions) {
        self.recoveries.push(Recovery::new(RecoveryConfig::default(), LOG_ID, options));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        loop {
            self.execute_actions();
            let timeouts =
                (self.relays.iter().filter(|relay| relay.is_up).map(|relay| relay.core.poll_timeout()))
                    .chain(self.recoveries.iter().map(Recovery::poll_timeout))
                    .chain([self.writer.poll_timeout().filter(|_| !self.is_writer_paused)]);
            let timeout = timeouts.flatten().min().unwrap_or(Duration::MAX);
            assert!(timeout > self.now, "a timeout at {timeout:?} would cause a busy loop");
            match self.events.first_entry().filter(|event| event.key().0 <= timeout.min(end_time)) {
                Some(event) => {
                    self.now = event.key().0;
                    event.remove()(self);
                }
                None if self.now == end_time => return,
                None => self.now = timeout.min(end_time),
            }
        }
    }

    fn schedule(&mut self, delay: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), Box::new(event));
    }

    fn schedule_on_link(&mut self, relay_index: usize, event: impl FnOnce(&mut Self) + 'static) {
        self.sent_message_count += 1;
        let relay = &self.relays[relay_index];
        if !relay.is_cut_from_writer && !self.sent_message_count.is_multiple_of(self.loss_period) {
            self.schedule(relay.delay, event);
        }
    }

    fn schedule_on_object_store(&mut self, event: impl FnOnce(&mut Self) + 'static) {
        fn retry(harness: &mut Harness, event: Event) {
            harness.schedule(OBJECT_STORE_DELAY, |harness| {
                if harness.is_object_store_up { event(harness) } else { retry(harness, event) }
            });
        }
        retry(self, Box::new(event));
    }

    fn find_relay(&self, node_id: &NodeId) -> usize {
        self.relays.iter().position(|relay| relay.instance.node_id == *node_id).unwrap()
    }

    fn deliver_to_relay(&mut self, index: usize, sender: &NodeInstance, message: &RelayMessage) {
        if self.relays[index].is_up {
            self.relays[index].core.handle_message(self.now, sender, message.clone());
        }
    }

    fn send_to_relays(&mut self, sender: &NodeInstance, recipients: &[NodeId], message: &RelayMessage) {
        for recipient in recipients {
            let (index, sender, message) = (self.find_relay(recipient), sender.clone(), message.clone());
            let is_from_writer = sender == self.manifest.writer;
            let deliver = move |harness: &mut Self| harness.deliver_to_relay(index, &sender, &message);
            if is_from_writer {
                self.schedule_on_link(index, deliver)
            } else {
                self.schedule(ONE_WAY_DELAY, deliver)
            }
        }
    }

    fn store_segment(&mut self, batches: Vec<Batch>) -> SegmentReference {
        let (first_batch, last_batch) = (batches[0].index, batches[batches.len() - 1].index);
        self.segments.push(batches);
        SegmentReference { id: self.segments.len() as u64 - 1, first_batch, last_batch, ..Default::default() }
    }

    fn change_manifest(&mut self, change: &LogChange) -> Result<LogManifest, LogRejection> {
        self.manifest = change.apply(&self.manifest)?;
        assert_eq!(change.apply(&self.manifest).as_ref(), Ok(&self.manifest), "a change must be idempotent");
        if self.manifest.is_closed() {
            self.close_time.get_or_insert(self.now);
        }
        Ok(self.manifest.clone())
    }

    fn execute_actions(&mut self) {
        while !self.is_writer_paused
            && let Some(action) = self.writer.poll_action(self.now)
        {
            self.execute_writer_action(action);
        }
        assert!(
            !self.manifest.is_closed() || self.writer.get_lease_end() <= self.now,
            "a closed log has a lease"
        );
        for index in 0..self.relays.len() {
            let relay = &mut self.relays[index];
            if relay.is_up {
                relay.core.set_free_bytes(relay.capacity_bytes - relay.used_bytes);
                relay.core.handle_timeout(self.now);
            }
            while let Some(action) = self.relays[index].core.poll_action() {
                self.execute_relay_action(index, action);
            }
        }
        for index in 0..self.recoveries.len() {
            while let Some(action) = self.recoveries[index].poll_action(self.now) {
                self.execute_recovery_action(index, action);
            }
        }
    }

    fn execute_writer_action(&mut self, action: WriterAction<Token>) {
        match action {
            WriterAction::Send { recipients, message } => {
                self.heartbeat_count += u64::from(matches!(message, RelayMessage::Heartbeat { .. }));
                self.send_to_relays(&self.manifest.writer.clone(), &recipients, &message);
            }
            WriterAction::Complete { token: Token::Request, result } => self.request_results.push(result),
            WriterAction::Complete { token: Token::Append(index), result } => {
                assert_eq!(self.appends[index].outcome.replace((self.now, result)), None);
            }
            WriterAction::UploadSegment { batches, .. } => self.schedule_on_object_store(|harness| {
                let segment = harness.store_segment(batches);
                harness.writer.handle_segment_uploaded(segment);
            }),
            WriterAction::ChangeManifest(change) => self.schedule_on_object_store(move |harness| {
                let result = harness.change_manifest(&change);
                harness.writer.handle_manifest_changed(result.map(drop));
            }),
            WriterAction::SelectRelays { members, excluded } => {
                let indexes =
                    self.preferred_relays.clone().unwrap_or_else(|| (0..self.relays.len()).collect());
                let mut selected: Vec<_> =
                    indexes.iter().map(|&index| self.relays[index].instance.clone()).collect();
                selected.retain(|instance| !excluded.contains(instance));
                selected
                    .sort_by_key(|instance| self.preferred_relays.is_none() && !members.contains(instance));
                self.writer.propose_ensemble(self.now, selected);
            }
            WriterAction::Ended { is_closed } => assert_eq!(self.writer_end.replace(is_closed), None),
        }
    }

    fn execute_relay_action(&mut self, index: usize, action: RelayAction) {
        let relay = &mut self.relays[index];
        let sender = relay.instance.clone();
        match action {
            RelayAction::Store { batch, .. } => {
                let last_index = batch.index;
                relay.unsynced.push(batch);
                self.schedule(self.sync_delay, move |harness| harness.relays[index].sync_batches(last_index));
            }
            RelayAction::Trim { archived_index, .. } => relay.trim_disk(archived_index, &self.manifest),
            RelayAction::DropLog { .. } => relay.trim_disk(BatchIndex(u64::MAX), &self.manifest),
            RelayAction::Reply { message, .. } => self.schedule_on_link(index, move |harness| {
                if !harness.is_writer_paused {
                    harness.writer.handle_message(harness.now, &sender, message);
                }
            }),
            RelayAction::Send { recipients, message } => self.send_to_relays(&sender, &recipients, &message),
            RelayAction::ReadManifest { log_id } => self.schedule(OBJECT_STORE_DELAY, move |harness| {
                let manifest = harness.is_object_store_up.then_some(&harness.manifest);
                harness.relays[index].core.handle_manifest(harness.now, log_id, manifest);
            }),
            RelayAction::Recover { .. } => self.start_recovery(RecoveryOptions::default()),
            RelayAction::PrepareRecovery { .. }
            | RelayAction::Suspected { .. }
            | RelayAction::Closed { .. } => {}
        }
    }

    fn execute_recovery_action(&mut self, index: usize, action: RecoveryAction) {
        match action {
            RecoveryAction::ReadManifest => self.schedule_on_object_store(move |harness| {
                harness.recoveries[index].handle_manifest(harness.now, harness.manifest.clone());
            }),
            RecoveryAction::Request { id, recipient, request, timeout } => {
                self.schedule(ONE_WAY_DELAY, move |harness| {
                    let relay_index = harness.find_relay(&recipient);
                    let reply = harness.relays[relay_index].answer_request(harness.now, request);
                    harness.schedule(if reply.is_some() { ONE_WAY_DELAY } else { timeout }, move |harness| {
                        harness.recoveries[index].handle_reply(harness.now, id, reply);
                    });
                })
            }
            RecoveryAction::UploadSegment { id, batches } => self.schedule_on_object_store(move |harness| {
                let segment = harness.store_segment(batches);
                harness.recoveries[index].handle_segment_uploaded(harness.now, id, segment);
            }),
            RecoveryAction::ChangeManifest(change) => self.schedule_on_object_store(move |harness| {
                let result = harness.change_manifest(&change);
                harness.recoveries[index].handle_manifest_changed(harness.now, result);
            }),
            RecoveryAction::Send { recipients, message } => {
                self.send_to_relays(&create_instance("recoverer", 2), &recipients, &message);
            }
            RecoveryAction::Blocked(blocked) => self.blocked = Some(blocked),
            RecoveryAction::Finished(manifest) => assert_eq!(manifest, self.manifest),
        }
    }
}

fn get_stored_bytes(batch: &Batch) -> u64 {
    batch.payload.len() as u64 + STORED_BATCH_OVERHEAD_BYTES
}

impl Relay {
    pub fn sync_disk(&mut self) {
        self.sync_batches(BatchIndex(u64::MAX));
    }

    fn sync_batches(&mut self, last_index: BatchIndex) {
        if self.is_up && !self.is_disk_stalled {
            let count = self.unsynced.partition_point(|batch| batch.index <= last_index);
            self.used_bytes += self.unsynced[..count].iter().map(get_stored_bytes).sum::<u64>();
            assert!(self.used_bytes <= self.capacity_bytes, "the disk is overfull");
            self.core.set_free_bytes(self.capacity_bytes - self.used_bytes);
            self.core.handle_synced(count);
            self.disk.extend(self.unsynced.drain(..count).map(|batch| (batch.index, batch)));
        }
    }

    fn trim_disk(&mut self, last_index: BatchIndex, manifest: &LogManifest) {
        for (index, batch) in self.disk.extract_if(..=last_index, |_, _| true) {
            assert!(
                manifest.is_closed() || index <= manifest.archived_index,
                "batch {index} is not archived"
            );
            self.used_bytes -= get_stored_bytes(&batch);
        }
    }

    fn answer_request(&mut self, now: Duration, request: RecoveryRequest) -> Option<RecoveryReply> {
        match request {
            _ if !self.is_up => None,
            RecoveryRequest::Seal { log_id, member } => {
                self.core.seal(now, log_id, &member).map(RecoveryReply::Sealed)
            }
            RecoveryRequest::Read { .. } if self.is_disk_stalled => None,
            RecoveryRequest::Read { first_index, last_index, .. } => {
                let batches =
                    (first_index.0..=last_index.0).map_while(|index| self.disk.get(&BatchIndex(index)));
                Some(RecoveryReply::Batches(batches.cloned().collect()))
            }
        }
    }
}
