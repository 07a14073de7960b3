//! Lets an entity's commits within one batch share their page deltas. A batch is durable as a whole or not at all, so only
//! a restore to one of these commits can tell the difference.

use crate::commit_events::{EventListBuilder, iterate_commit_events, prepend_events, split_events};
use crate::page_delta::merge_deltas;
use crate::{CommitFlags, EntityMetadata, Entry, Mutation};

/// A deletion stays alone, because the state before it must be restorable.
fn is_mergeable(entry: &Entry) -> bool {
    let is_permitted = entry.metadata.flags.contains(CommitFlags::IS_MERGEABLE) && entry.metadata.exists();
    (is_permitted || Mutation::MergeEveryCommit.is_active())
        && entry.permits_compact_encoding()
        && !entry.key.is_key_store()
}

fn can_merge(earlier: &Entry, later: &Entry) -> bool {
    (&earlier.key, earlier.partition, earlier.epoch) == (&later.key, later.partition, later.epoch)
        && later.metadata.can_follow(&later.key, earlier.metadata.sequence)
        && is_mergeable(earlier)
        && is_mergeable(later)
}

/// Merges the entries of one batch. Each entity's entries, and those of its key store, keep their order.
pub(crate) fn merge_records(entries: &mut Vec<Entry>) {
    if entries.len() < 2 {
        return;
    }
    // The sort is stable, and an entity has the hash of its key store.
    entries.sort_by_key(|entry| entry.key.partition_hash());
    let (mut start_index, mut kept_count) = (0, 0);
    while let Some(run) = entries[start_index..].chunk_by(can_merge).next() {
        let end_index = start_index + run.len();
        if let Some(entry) = merge_run(run) {
            start_index = end_index - 1;
            entries[start_index] = entry;
        }
        for index in start_index..end_index {
            entries.swap(kept_count, index);
            kept_count += 1;
        }
        start_index = end_index;
    }
    entries.truncate(kept_count);
}

/// Returns `None` unless the result is smaller than `run`, whose size the writer has reserved.
fn merge_run(run: &[Entry]) -> Option<Entry> {
    let [first, .., last] = run else { return None };
    let mut events = EventListBuilder::default();
    for entry in run {
        iterate_commit_events(split_events(&entry.data).ok()?.0, entry.metadata.merged_count)
            .for_each(|commit_events| events.add_commit(commit_events));
    }
    let mut data = merge_deltas(run.iter().map(|entry| &entry.data[..]), last.metadata.page_count).ok()?;
    if !events.as_bytes().is_empty() {
        data = prepend_events(events.as_bytes(), &data);
    }
    let merged_count =
        u32::try_from(last.metadata.sequence.0 - first.metadata.get_first_sequence().0).ok()?;
    let metadata = EntityMetadata { merged_count, ..last.metadata };
    (data.len() < run.iter().map(|entry| entry.data.len()).sum()).then(|| Entry {
        key: last.key.clone(),
        metadata,
        data,
        ..*last
    })
}
