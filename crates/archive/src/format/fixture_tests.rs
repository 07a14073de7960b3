//! A segment that the binary of version 0.4.0 wrote, with each flag that its metadata implies.

use bytes::Bytes;
use pindb_protocol::{CommitFlags, MetadataFormat};

use super::segment::decode_entries;

#[test]
fn the_implied_flags_of_version_0_4_0_are_decoded() {
    let entries = decode_entries(&Bytes::from_static(include_bytes!("fixtures/segment-0.4.0"))).unwrap();
    assert!(entries.iter().all(|entry| entry.metadata.format == MetadataFormat::V1));
    let list_commits = |name: &str| {
        let commits = entries.iter().filter(|entry| entry.is_last && entry.key.name() == name);
        Vec::from_iter(
            commits.map(|entry| (entry.metadata.flags - CommitFlags::PURGE, entry.metadata.alarm_time_ms)),
        )
    };
    let (no_flags, alarm) = (CommitFlags::empty(), Some(4_000_000_000_000));

    // The entity set its alarm, and then ran a durable call.
    let mut commits = list_commits("durable");
    commits.dedup();
    assert_eq!(commits, [(no_flags, alarm), (CommitFlags::HAS_DURABLE_CALLS, alarm), (no_flags, alarm)]);

    // A keyed call read a name without a database.
    assert_eq!(list_commits("unwritten"), [(CommitFlags::CREATES_KEY_STORE, Some(u64::MAX))]);

    // A file of two chunks was imported to a new name, and then again.
    let flags = [CommitFlags::HAS_ONLY_STAGED_PAGES, no_flags, CommitFlags::HAS_STAGED_PAGES, no_flags];
    assert_eq!(list_commits("imported"), flags.map(|flags| (flags, None)));
}
