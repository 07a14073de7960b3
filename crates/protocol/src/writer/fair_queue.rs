//! Deficit round robin over entities, and each entity's share of the unarchived bytes.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use crate::{BatchBuilder, BatchIndex, EntityKey, LogRecord};

/// An upper bound on the size of an entry's header without its key.
const ENTRY_HEADER_BYTES: usize = 128;
/// A record stays in memory until its last fragment is in a batch, so the part that was sent exists twice. Only
/// `MAX_STARTED_BULK_RECORDS` records above this size are therefore sent at the same time.
const MIN_BULK_RECORD_BYTES: usize = 512 << 10;
const MAX_STARTED_BULK_RECORDS: usize = 8;

/// Exists while its entity has charges. It also holds the records of the entity's key store, so that a recovery
/// yields a prefix of the appends to the two.
#[derive(Clone, Debug)]
struct Account<T> {
    /// Absent while the account is free.
    key: Option<EntityKey>,
    /// Each record with its token and the time of its append.
    records: VecDeque<(LogRecord, T, Duration)>,
    /// How many bytes of the first record's deltas are already in batches.
    sent_bytes: usize,
    deficit_bytes: u64,
    unconfirmed_bytes: u64,
    unarchived_bytes: ByteCounts,
}

/// The bytes that one account has in one batch.
#[derive(Clone, Copy, Debug)]
struct Charge {
    batch_index: BatchIndex,
    account_index: usize,
    bytes: u64,
    is_fragment: bool,
}

/// A number of bytes, and the part of it that belongs to fragments of large commits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ByteCounts {
    pub total: u64,
    pub fragments: u64,
}

/// Holds each record's token `T` from `push_record` until the record is confirmed.
#[derive(Clone, Debug)]
pub(super) struct FairQueue<T> {
    fragment_bytes: usize,
    /// Never iterated, so its random order cannot affect a replay.
    account_indexes: HashMap<EntityKey, usize>,
    accounts: Vec<Account<T>>,
    free_account_indexes: Vec<usize>,
    /// Allocations of emptied record queues, for reuse.
    spare_queues: Vec<VecDeque<(LogRecord, T, Duration)>>,
    /// The accounts whose first record fits in one entry.
    small_round: VecDeque<usize>,
    /// The accounts whose first record is sent as fragments.
    large_round: VecDeque<usize>,
    /// The accounts whose first record is a bulk record that has not joined `large_round` yet.
    waiting_bulk_accounts: VecDeque<usize>,
    started_bulk_count: usize,
    /// The next batch, with the records that were certain to be in it when they arrived.
    builder: BatchBuilder,
    assigned_bytes: u64,
    /// Includes `assigned_bytes`.
    queued_bytes: u64,
    /// Set aside for records that have not been pushed yet.
    pub reserved_bytes: u64,
    unconfirmed_charges: VecDeque<(Charge, Option<T>)>,
    confirmed_charges: VecDeque<Charge>,
    archived_index: BatchIndex,
    /// The earliest append time among the entries of an unarchived batch and of all later ones. Both fields ascend.
    batch_append_times: VecDeque<(BatchIndex, Duration)>,
}

impl<T> FairQueue<T> {
    const MAX_SPARE_QUEUES: usize = 64;

    pub fn new(fragment_bytes: usize) -> Self {
        Self {
            fragment_bytes,
            account_indexes: HashMap::new(),
            accounts: Vec::new(),
            free_account_indexes: Vec::new(),
            spare_queues: Vec::new(),
            small_round: VecDeque::new(),
            large_round: VecDeque::new(),
            waiting_bulk_accounts: VecDeque::new(),
            started_bulk_count: 0,
            builder: BatchBuilder::default(),
            assigned_bytes: 0,
            queued_bytes: 0,
            reserved_bytes: 0,
            unconfirmed_charges: VecDeque::new(),
            confirmed_charges: VecDeque::new(),
            archived_index: BatchIndex(0),
            batch_append_times: VecDeque::new(),
        }
    }

    /// An upper bound on the payload bytes of all of `record`'s entries. The writer counts in this unit.
    pub fn compute_record_bytes(&self, record: &LogRecord) -> u64 {
        self.add_header_bytes(&record.key, record.deltas.len() as u64)
    }

    /// [`Self::compute_record_bytes`] for a record of `key` with `delta_bytes`.
    pub fn add_header_bytes(&self, key: &EntityKey, delta_bytes: u64) -> u64 {
        delta_bytes + delta_bytes.div_ceil(self.fragment_bytes as u64).max(1) * compute_entry_bytes(key, 0)
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64 {
        self.find_account_index(key).map_or(0, |index| self.accounts[index].unconfirmed_bytes)
    }

    /// Includes the archived charges that have not been released yet.
    pub fn get_charged_bytes(&self, key: &EntityKey) -> ByteCounts {
        self.find_account_index(key).map(|index| self.accounts[index].unarchived_bytes).unwrap_or_default()
    }

    /// Estimates the queued bytes that would be sent before the last fragment of `record`.
    pub fn estimate_preceding_bytes(&self, record: &LogRecord) -> u64 {
        if record.deltas.len() >= MIN_BULK_RECORD_BYTES && self.started_bulk_count >= MAX_STARTED_BULK_RECORDS
        {
            return self.queued_bytes;
        }
        let entity_bytes = self.get_unconfirmed_bytes(&record.key) + self.compute_record_bytes(record);
        self.queued_bytes.min(entity_bytes * self.large_round.len() as u64)
    }

    /// When the oldest record was appended that is queued, or has an entry in an unarchived batch.
    pub fn find_oldest_append_time(&self) -> Option<Duration> {
        let scheduled = self.small_round.iter().chain(&self.large_round).chain(&self.waiting_bulk_accounts);
        let queued_times = scheduled.filter_map(|&index| Some(self.accounts[index].records.front()?.2));
        queued_times.chain(self.batch_append_times.front().map(|&(_, time)| time)).min()
    }

    fn record_append_time(&mut self, batch_index: BatchIndex, append_time: Duration) {
        while self.batch_append_times.pop_back_if(|(_, time)| *time >= append_time).is_some() {}
        if self.batch_append_times.back().is_none_or(|&(index, _)| index < batch_index) {
            self.batch_append_times.push_back((batch_index, append_time));
        }
    }

    /// The next batch has `batch_index`, and a budget of at least `budget_bytes`.
    pub fn push_record(
        &mut self,
        now: Duration,
        record: LogRecord,
        token: T,
        batch_index: BatchIndex,
        budget_bytes: u64,
    ) {
        let bytes = self.compute_record_bytes(&record);
        let account_index = self.open_account(&record.key);
        let account = &mut self.accounts[account_index];
        account.unconfirmed_bytes += bytes;
        account.unarchived_bytes.total += bytes;
        if record.deltas.len() > self.fragment_bytes {
            account.unarchived_bytes.fragments += bytes;
        }
        self.queued_bytes += bytes;
        let was_idle = account.records.is_empty();
        // The rest of the budget is for round robin: a quantum of the entity that filled the batch, and then others.
        if was_idle
            && self.small_round.is_empty()
            && record.deltas.len() <= self.fragment_bytes
            && self.assigned_bytes + bytes + 2 * self.fragment_bytes as u64 <= budget_bytes
        {
            self.builder.push_owned_record(record);
            self.assigned_bytes += bytes;
            self.record_append_time(batch_index, now);
            return self
                .unconfirmed_charges
                .push_back((Charge { batch_index, account_index, bytes, is_fragment: false }, Some(token)));
        }
        if was_idle {
            account.records = self.spare_queues.pop().unwrap_or_default();
        }
        account.records.push_back((record, token, now));
        if was_idle {
            self.schedule_account(account_index);
        }
    }

    fn find_account_index(&self, key: &EntityKey) -> Option<usize> {
        match key.is_key_store() {
            true => self.account_indexes.get(&key.to_entity()).copied(),
            false => self.account_indexes.get(key).copied(),
        }
    }

    fn open_account(&mut self, key: &EntityKey) -> usize {
        if let Some(index) = self.find_account_index(key) {
            return index;
        }
        let key = key.to_entity();
        let account = Account {
            key: Some(key.clone()),
            records: VecDeque::new(),
            sent_bytes: 0,
            deficit_bytes: 0,
            unconfirmed_bytes: 0,
            unarchived_bytes: ByteCounts::default(),
        };
        let index = self.free_account_indexes.pop().unwrap_or(self.accounts.len());
        match self.accounts.get_mut(index) {
            Some(free_account) => *free_account = account,
            None => self.accounts.push(account),
        }
        self.account_indexes.insert(key, index);
        index
    }

    fn schedule_account(&mut self, account_index: usize) {
        let account = &mut self.accounts[account_index];
        match account.records.front() {
            Some((record, ..)) if record.deltas.len() <= self.fragment_bytes => {
                return self.small_round.push_back(account_index);
            }
            Some((record, ..)) if account.sent_bytes == 0 && record.deltas.len() >= MIN_BULK_RECORD_BYTES => {
                self.waiting_bulk_accounts.push_back(account_index);
            }
            Some(_) => self.large_round.push_back(account_index),
            None => {
                self.spare_queues.push(std::mem::take(&mut account.records));
                self.spare_queues.truncate(Self::MAX_SPARE_QUEUES);
            }
        }
        account.deficit_bytes = 0;
        if self.started_bulk_count < MAX_STARTED_BULK_RECORDS
            && let Some(waiting_index) = self.waiting_bulk_accounts.pop_front()
        {
            self.started_bulk_count += 1;
            self.large_round.push_back(waiting_index);
        }
    }

    pub fn has_fragments(&self) -> bool {
        !self.large_round.is_empty()
    }

    pub fn has_small_records(&self) -> bool {
        self.assigned_bytes > 0 || !self.small_round.is_empty()
    }

    /// Whether `fill_batch` would add an entry.
    pub fn can_fill_batch(&self, budget: ByteCounts) -> bool {
        budget.total > 0 && (self.has_small_records() || budget.fragments > 0 && self.has_fragments())
    }

    /// Adds entries until `budget` is reached or passed, exchanges them for the empty `builder`, and returns their size.
    pub fn fill_batch(
        &mut self,
        batch_index: BatchIndex,
        budget: ByteCounts,
        builder: &mut BatchBuilder,
    ) -> ByteCounts {
        let mut added = ByteCounts { total: std::mem::take(&mut self.assigned_bytes), fragments: 0 };
        while added.total < budget.total
            && let Some(account_index) = self.small_round.pop_front()
        {
            let mut deficit_bytes = self.accounts[account_index].deficit_bytes + self.fragment_bytes as u64;
            while let Some((record, ..)) = self.accounts[account_index].records.front()
                && record.deltas.len() <= self.fragment_bytes
                && compute_entry_bytes(&record.key, record.deltas.len()) <= deficit_bytes
            {
                let bytes = self.add_entry(batch_index, account_index);
                deficit_bytes -= bytes;
                added.total += bytes;
            }
            self.accounts[account_index].deficit_bytes = deficit_bytes;
            self.schedule_account(account_index);
        }
        // Fragments are exempt from `budget.total`, so that small records cannot starve a large commit.
        while added.fragments < budget.fragments
            && let Some(account_index) = self.large_round.pop_front()
        {
            added.fragments += self.add_entry(batch_index, account_index);
            self.schedule_account(account_index);
        }
        added.total += added.fragments;
        self.queued_bytes -= added.total;
        std::mem::swap(&mut self.builder, builder);
        added
    }

    fn add_entry(&mut self, batch_index: BatchIndex, account_index: usize) -> u64 {
        let account = &mut self.accounts[account_index];
        let &(ref record, _, append_time) =
            account.records.front().expect("a scheduled account has a record");
        let range = account.sent_bytes..record.deltas.len().min(account.sent_bytes + self.fragment_bytes);
        let is_fragment = record.deltas.len() > self.fragment_bytes;
        let is_last = range.end == record.deltas.len();
        let bytes = compute_entry_bytes(&record.key, range.len());
        account.sent_bytes = if is_last { 0 } else { range.end };
        self.started_bulk_count -= usize::from(is_last && record.deltas.len() >= MIN_BULK_RECORD_BYTES);
        self.builder.push_fragment(record, range);
        let token = account.records.pop_front_if(|_| is_last).map(|(_, token, _)| token);
        self.record_append_time(batch_index, append_time);
        self.unconfirmed_charges
            .push_back((Charge { batch_index, account_index, bytes, is_fragment }, token));
        bytes
    }

    /// Returns the token of the next record whose last entry is at or before `commit_index`.
    pub fn pop_confirmed(&mut self, commit_index: BatchIndex) -> Option<T> {
        loop {
            let (charge, token) =
                self.unconfirmed_charges.pop_front_if(|(charge, _)| charge.batch_index <= commit_index)?;
            self.accounts[charge.account_index].unconfirmed_bytes -= charge.bytes;
            match self.confirmed_charges.back_mut() {
                Some(last)
                    if (last.batch_index, last.account_index, last.is_fragment)
                        == (charge.batch_index, charge.account_index, charge.is_fragment) =>
                {
                    last.bytes += charge.bytes;
                }
                _ => self.confirmed_charges.push_back(charge),
            }
            if token.is_some() {
                return token;
            }
        }
    }

    /// The charges up to `archived_index` stay in their accounts until `release_charges`.
    pub fn set_archived_index(&mut self, archived_index: BatchIndex) {
        while self.batch_append_times.pop_front_if(|(index, _)| *index <= archived_index).is_some() {}
        self.archived_index = archived_index;
    }

    /// Takes up to `max_count` archived charges from their accounts. Each misses the CPU cache several times, and a
    /// segment can have over 10,000.
    pub fn release_charges(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let is_archived = |charge: &mut Charge| charge.batch_index <= self.archived_index;
            let Some(charge) = self.confirmed_charges.pop_front_if(is_archived) else { return };
            let account = &mut self.accounts[charge.account_index];
            account.unarchived_bytes.total -= charge.bytes;
            if charge.is_fragment {
                account.unarchived_bytes.fragments -= charge.bytes;
            }
            if account.unarchived_bytes.total == 0 {
                self.account_indexes.remove(&account.key.take().expect("an account with a charge is open"));
                self.free_account_indexes.push(charge.account_index);
            }
        }
    }

    /// Empties the queue, and returns the tokens of all unconfirmed records, each entity's in order. Reservations stay,
    /// since their holders still end them.
    pub fn drain_tokens(&mut self) -> impl Iterator<Item = T> + use<T> {
        let Self { unconfirmed_charges, accounts, batch_append_times, reserved_bytes, .. } =
            std::mem::replace(self, Self::new(self.fragment_bytes));
        (self.batch_append_times, self.reserved_bytes) = (batch_append_times, reserved_bytes);
        let queued = accounts.into_iter().flat_map(|account| account.records).map(|(_, token, _)| token);
        unconfirmed_charges.into_iter().filter_map(|(_, token)| token).chain(queued)
    }
}

fn compute_entry_bytes(key: &EntityKey, data_bytes: usize) -> u64 {
    (ENTRY_HEADER_BYTES + key.class().len() + key.name().len() + data_bytes) as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntityMetadata, Epoch, PartitionId, PlacementGroup};

    #[test]
    fn archived_charges_are_released_in_steps_and_close_their_accounts() {
        let (mut queue, budget) = (FairQueue::new(1024), ByteCounts { total: 1 << 20, fragments: 0 });
        for batch_index in [1, 2].map(BatchIndex) {
            for index in 0..100 {
                let record = LogRecord {
                    key: EntityKey::new("Flight", &format!("{batch_index}-{index}")).unwrap(),
                    partition: PartitionId {
                        group: PlacementGroup::DEFAULT,
                        first_hash: 0,
                        last_hash: u64::MAX,
                    },
                    epoch: Epoch(1),
                    metadata: EntityMetadata::default(),
                    deltas: Default::default(),
                };
                queue.push_record(Duration::ZERO, record, (), batch_index, budget.total);
            }
            queue.fill_batch(batch_index, budget, &mut BatchBuilder::default());
        }
        while queue.pop_confirmed(BatchIndex(2)).is_some() {}
        queue.set_archived_index(BatchIndex(1));
        for (max_count, expected_count) in [(0, 200), (30, 170), (usize::MAX, 100)] {
            queue.release_charges(max_count);
            assert_eq!(queue.account_indexes.len(), expected_count);
        }
    }
}
