//! Writes queued batches, one frame at a time.

use std::io;
use std::sync::atomic::Ordering;

use crate::frame::encode_frame;
use crate::watermarks::{RunProgress, SyncedEnd};
use crate::{DiskLog, DiskLogListener};

const CACHE_PAGE_BYTES: usize = 4096;

/// Returns only with the error of a failed write or fdatasync, which must not be retried (R2).
pub(crate) async fn run_flusher(log: &DiskLog, listener: &dyn DiskLogListener) -> io::Result<()> {
    let sync_counter = metrics::counter!("pindb_relay_syncs_total");
    let byte_counter = metrics::counter!("pindb_relay_written_bytes_total");
    let mut buffer = Vec::new();
    // An empty frame after a whole tick without batches tells damage to the frame before it from a torn write,
    // even if the record of the synced end is damaged too.
    let mut empty_frame_tick = None;
    loop {
        let tick = log.tick_count.load(Ordering::Relaxed);
        let frame = {
            let mut state = log.state.lock();
            let is_due = state.queued_bytes > 0 || empty_frame_tick.is_some_and(|due_tick| tick >= due_tick);
            let file_count = state.writable_files.len();
            state.release_trimmed_file();
            let frame = if is_due && !state.has_failed { state.begin_frame() } else { None };
            if state.writable_files.len() < file_count {
                log.allocator_signal.notify_one();
            }
            frame
        };
        let Some(frame) = frame else {
            log.flusher_signal.notified().await;
            continue;
        };
        let entries = encode_frame(frame.position, &frame.batches, &mut buffer);
        let end_offset = frame.position.offset + buffer.len();
        // A write that ends inside a page which is not cached would first have to read that page.
        buffer.resize(end_offset.next_multiple_of(CACHE_PAGE_BYTES) - frame.position.offset, 0);
        frame.file.handle.write_at(frame.position.offset as u64, &buffer)?;
        frame.file.handle.sync_data().await?;
        if !frame.batches.is_empty() {
            // The record follows the frame's sync, or a torn frame would look like damage. It precedes the
            // acknowledgement, or damage would look like a torn frame.
            let previous = log.get_progress();
            let progress = RunProgress { frame_count: previous.frame_count + 1, ..previous };
            log.watermarks
                .record_synced_end(SyncedEnd { salt: frame.position.salt, end_offset, progress })
                .await?;
            *log.progress.lock() = progress;
            sync_counter.increment(1);
        }
        log.state.lock().finish_frame(frame.file.description.number, entries);
        listener.handle_synced(&frame.batches);
        empty_frame_tick = (!frame.batches.is_empty()).then_some(tick + 2);
        sync_counter.increment(1);
        byte_counter.increment(buffer.len() as u64);
    }
}
