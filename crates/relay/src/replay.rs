//! Rebuilds the disk log's state at start-up, and tells corruption from a torn last write.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use pindb_protocol::{BatchIndex, BootId, LogId};

use crate::catalog::{Catalog, DATA_FILE_PREFIX, format_file_name, read_whole_file};
use crate::mirror::{MarkerState, read_marker, restore_frames};
use crate::state::{DataFile, State};
use crate::watermarks::FileEnd;
use crate::{Disk, scan_file};

/// What earlier runs left on a disk. All of it is synced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskContents {
    /// The earlier runs whose batches are intact. A corrupt disk has none, which makes it *lost* (R7).
    pub boot_ids: Vec<BootId>,
    /// Those of `boot_ids` whose files were copied, possibly before their last write.
    pub copied_boot_ids: Vec<BootId>,
    /// Those of `boot_ids` that had ended on these files, which therefore hold all that they acknowledged.
    pub exited_boot_ids: Vec<BootId>,
    /// The stored batches of each log, possibly with some that were trimmed. A corrupt disk keeps those that
    /// were written before the damaged frame.
    pub logs: BTreeMap<LogId, RangeInclusive<BatchIndex>>,
    /// Lower bounds for the logs that were trimmed last.
    pub archived_indexes: BTreeMap<LogId, BatchIndex>,
}

pub(crate) struct Replay {
    pub state: State,
    pub contents: DiskContents,
    /// Whether a file whose end the catalog lacks was replaced by a copy.
    pub has_copied_data_file: bool,
}

/// Reads the files of `catalog`. All of them are full in the returned state, so that this run never writes
/// behind a torn frame.
pub(crate) async fn replay_files(
    disk: &dyn Disk,
    catalog: Option<Catalog>,
    recorded_ends: &[FileEnd],
) -> io::Result<Replay> {
    let mut state = State::default();
    let (mut corruption, mut has_copied_data_file) = (None, false);
    // The first catalog is durable before the first data file is created.
    if catalog.is_none() && disk.list_files()?.iter().any(|name| name.starts_with(DATA_FILE_PREFIX)) {
        corruption = Some("both copies of the catalog are missing or damaged".to_owned());
    }
    let catalog = catalog.unwrap_or_default();
    // The end of the previous file, if the catalog did not confirm it.
    let mut unconfirmed_end_offset = None;
    for description in catalog.files {
        let name = format_file_name(description.number);
        let Some((handle, mut data)) = read_whole_file(disk, &name, description.size_bytes)? else {
            corruption.get_or_insert(format!("{name} is missing or truncated"));
            continue;
        };
        let mut file = DataFile { description, handle, first_write_tick: Some(0) };
        if description.has_mirrors {
            let frame_count = restore_frames(&file, &mut data).await?;
            if frame_count > 0 {
                tracing::info!(
                    file = name,
                    frame_count,
                    "restored torn or damaged frames from their mirrors"
                );
            }
            if description.end_offset.is_none() {
                let marker_state = read_marker(&file)?;
                has_copied_data_file |= marker_state == MarkerState::Copied;
                if marker_state == MarkerState::Damaged {
                    corruption.get_or_insert(format!("the marker of {name} is damaged"));
                }
            }
        }
        let scanned = scan_file(description.salt, &data[description.get_frames_offset()..]);
        if let (Some(found), Some(expected)) = (unconfirmed_end_offset, scanned.previous_file_end_offset)
            && found != expected
        {
            corruption
                .get_or_insert(format!("the file before {name} ends at offset {found}, not {expected}"));
        }
        if corruption.is_some() {
            continue;
        }
        let is_intact = match description.end_offset {
            Some(expected) => scanned.end_offset == expected,
            None => {
                !scanned.has_later_frame
                    && recorded_ends
                        .iter()
                        .all(|end| end.salt != description.salt || end.end_offset <= scanned.end_offset)
            }
        };
        if !is_intact {
            corruption = Some(format!("{name} is damaged at offset {}", scanned.end_offset));
        }
        unconfirmed_end_offset = description.end_offset.is_none().then_some(scanned.end_offset);
        scanned.entries.into_iter().for_each(|entry| state.locations.insert_entry(description.number, entry));
        state.allocated_bytes += description.size_bytes as u64;
        file.description.end_offset = Some(scanned.end_offset);
        state.full_files.push(file);
    }

    let mut contents = DiskContents {
        boot_ids: catalog.boot_ids,
        copied_boot_ids: Vec::new(),
        exited_boot_ids: Vec::new(),
        archived_indexes: BTreeMap::new(),
        logs: state.locations.get_last_ranges(),
    };
    for (&log_id, range) in &contents.logs {
        state.trim_log(log_id, BatchIndex(range.start().0.saturating_sub(1)));
    }
    if let Some(cause) = corruption {
        tracing::error!(cause, "the relay's disk is corrupt; recovery counts its earlier runs as lost");
        metrics::counter!("pindb_relay_corruptions_total").increment(1);
        contents.boot_ids.clear();
    }
    Ok(Replay { state, contents, has_copied_data_file })
}
