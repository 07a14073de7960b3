//! Writes queued batches, one frame at a time.

use std::io;
use std::sync::atomic::Ordering;

use pindb_protocol::Mutation;

use crate::disk::CACHE_PAGE_BYTES;
use crate::frame::encode_frame;
use crate::mirror::MirrorWriter;
use crate::watermarks::{FileEnd, RunProgress, SyncedEnd};
use crate::{DiskLog, DiskLogListener};

/// At least one whole tick passes between a frame and the tick that is this much later.
const DELAY_TICK_COUNT: u64 = 2;

/// The end of the last frame with batches, while the catalog has no synced record of it.
#[derive(Clone, Copy)]
struct UnrecordedEnd {
    file_end: FileEnd,
    due_tick: u64,
}

/// Returns only with the error of a failed write or fdatasync, which must not be retried (R2).
pub(crate) async fn run_flusher(log: &DiskLog, listener: &dyn DiskLogListener) -> io::Result<()> {
    let sync_counter = metrics::counter!("pindb_relay_syncs_total");
    let byte_counter = metrics::counter!("pindb_relay_written_bytes_total");
    let (mut buffer, mut mirror_writer) = (Vec::new(), MirrorWriter::default());
    // An empty frame after a whole tick without batches tells damage to the frame before it from a torn write,
    // even if its mirror or the record of its end is damaged too.
    let mut empty_frame_tick = None;
    let mut unrecorded_end: Option<UnrecordedEnd> = None;
    loop {
        let tick = log.tick_count.load(Ordering::Relaxed);
        if let Some(end) = unrecorded_end.take_if(|end| tick >= end.due_tick) {
            record_synced_end(log, end).await?;
            sync_counter.increment(1);
        }
        let frame = {
            let mut state = log.state.lock();
            let is_due = state.queued_bytes > 0 || empty_frame_tick.is_some_and(|due_tick| tick >= due_tick);
            let file_count = state.writable_files.len();
            state.release_trimmed_file();
            state.release_overdue_file(tick);
            let frame = if is_due && !state.has_failed { state.begin_frame(tick) } else { None };
            if state.writable_files.len() < file_count {
                log.allocator_signal.notify_one();
            }
            frame
        };
        let Some(frame) = frame else {
            log.flusher_signal.notified().await;
            continue;
        };
        let (file, position) = (&frame.file, frame.position);
        let entries = encode_frame(position, &frame.batches, &mut buffer);
        let end_offset = position.offset + buffer.len();
        let mirror_bytes = match file.description.has_mirrors && !entries.is_empty() {
            true if Mutation::R2SkipMirror.is_active() => Some(0),
            true => mirror_writer.write_mirror(file, position.offset, &buffer)?,
            false => None,
        };
        buffer.resize(end_offset.next_multiple_of(CACHE_PAGE_BYTES) - position.offset, 0);
        file.handle.write_at((file.description.get_frames_offset() + position.offset) as u64, &buffer)?;
        file.handle.sync_data().await?;
        if !entries.is_empty() {
            let due_tick = unrecorded_end.map_or(tick + DELAY_TICK_COUNT, |end| end.due_tick);
            let file_end = FileEnd { salt: position.salt, end_offset };
            unrecorded_end = Some(UnrecordedEnd { file_end, due_tick });
            // Without a mirror or a record, damage to an acknowledged frame would look like a torn write.
            if let Some(end) = unrecorded_end.take_if(|_| mirror_bytes.is_none()) {
                record_synced_end(log, end).await?;
                sync_counter.increment(1);
            }
            if !Mutation::R2SkipAcknowledgedEnd.is_active() {
                log.watermarks.record_acknowledged_end(file_end)?;
            }
        }
        log.state.lock().finish_frame(file.description.number, entries);
        listener.handle_synced(&frame.batches);
        empty_frame_tick = (!frame.batches.is_empty()).then_some(tick + DELAY_TICK_COUNT);
        sync_counter.increment(1);
        byte_counter.increment((buffer.len() + mirror_bytes.unwrap_or(0)) as u64);
    }
}

/// The frame must be synced, or its record would make a torn write look like damage.
async fn record_synced_end(log: &DiskLog, end: UnrecordedEnd) -> io::Result<()> {
    let previous = log.get_progress();
    let progress = RunProgress { frame_count: previous.frame_count + 1, ..previous };
    log.watermarks.record_synced_end(SyncedEnd { file_end: end.file_end, progress }).await?;
    *log.progress.lock() = progress;
    Ok(())
}
