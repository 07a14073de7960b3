//! Keeps spare files ready for the flusher, and is the only writer of the catalog.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pindb_executor::Environment;
use pindb_protocol::BootId;

use crate::catalog::{
    CATALOG_BYTES, Catalog, CatalogStore, DATA_FILE_PREFIX, FileDescription, format_file_name,
};
use crate::mirror::{MarkerState, read_marker, write_marker};
use crate::state::{DataFile, MAX_FILE_BYTES, MIN_FILE_BYTES};
use crate::{Disk, DiskFile, DiskLimits, DiskLog};

/// Unreferenced files beyond this much spare space are removed instead of recycled.
const MAX_SPARE_BYTES: u64 = 256 << 20;
/// Zeros are synced in pieces this small so that they do not delay the flusher's fdatasync.
const ZERO_CHUNK_BYTES: usize = 256 << 10;
/// Linux caches a write in one folio, and each later write to it or sync of it visits all of its blocks.
const ZERO_WRITE_BYTES: usize = 16 << 10;

async fn write_zeros(file: &dyn DiskFile, offset: u64) -> io::Result<()> {
    for offset in (offset..offset + ZERO_CHUNK_BYTES as u64).step_by(ZERO_WRITE_BYTES) {
        file.write_at(offset, &[0; ZERO_WRITE_BYTES])?;
    }
    file.sync_data().await
}

pub(crate) struct Allocator {
    pub disk: Arc<dyn Disk>,
    pub environment: Arc<dyn Environment>,
    pub limits: DiskLimits,
    pub catalog_store: CatalogStore,
    pub boot_ids: Vec<BootId>,
}

impl Allocator {
    /// Records this run and the replayed files, then removes the data files that the catalog does not list.
    pub async fn record_boot(&self, log: &DiskLog) -> io::Result<()> {
        self.publish_files(log, Vec::new()).await?;
        let listed_names: Vec<_> =
            log.state.lock().iterate_files().map(|file| format_file_name(file.description.number)).collect();
        for name in self.disk.list_files()? {
            if name.starts_with(DATA_FILE_PREFIX) && !listed_names.contains(&name) {
                self.disk.remove_file(&name)?;
            }
        }
        self.measure_free_space(log)
    }

    pub async fn run(&self, log: &DiskLog) -> io::Result<()> {
        loop {
            self.recycle_files(log).await?;
            self.measure_free_space(log)?;
            if !self.add_file(log).await? {
                log.allocator_signal.notified().await;
            }
        }
    }

    fn measure_free_space(&self, log: &DiskLog) -> io::Result<()> {
        let free_bytes = self.disk.get_free_bytes()?;
        log.state.lock().update_growth_bytes(self.limits, free_bytes);
        Ok(())
    }

    async fn recycle_files(&self, log: &DiskLog) -> io::Result<()> {
        let (mut recycled_files, mut surplus_files) = (Vec::new(), Vec::new());
        let tick = log.tick_count.load(Ordering::Relaxed);
        let archived_indexes = {
            let state = &mut *log.state.lock();
            let mut spare_bytes = state.get_writable_bytes();
            recycled_files.extend(state.take_overdue_spare_files(tick));
            let is_unreferenced =
                |file: &mut DataFile| !state.locations.is_file_referenced(file.description.number);
            for file in state.full_files.extract_if(.., is_unreferenced) {
                // Both happen only after the limit was lowered.
                let exceeds_limit = state.allocated_bytes + CATALOG_BYTES > self.limits.max_disk_bytes
                    || file.description.size_bytes as u64
                        > MIN_FILE_BYTES.max(self.limits.max_disk_bytes / 4);
                if spare_bytes < MAX_SPARE_BYTES && !exceeds_limit {
                    spare_bytes += file.description.size_bytes as u64;
                    recycled_files.push(file);
                } else {
                    state.allocated_bytes -= file.description.size_bytes as u64;
                    surplus_files.push(file);
                }
            }
            let has_files = !recycled_files.is_empty() || !surplus_files.is_empty();
            (std::mem::take(&mut state.has_unrecorded_index) || has_files)
                .then(|| state.archived_indexes.clone())
        };
        let has_files = !recycled_files.is_empty() || !surplus_files.is_empty();
        if let Some(indexes) = archived_indexes {
            log.watermarks.record_archived_indexes(&indexes, has_files).await?;
        }
        if !has_files {
            return Ok(());
        }
        let (mut ready_files, mut outdated_files) = (Vec::new(), Vec::new());
        for file in recycled_files {
            let needs_marker = match file.description.has_mirrors {
                true => read_marker(&file)? != MarkerState::Original,
                false => log.is_mirroring_enabled(),
            };
            match needs_marker || file.has_older_frame(tick, self.limits.erasure_tick_count) {
                true => outdated_files.push(file),
                false => ready_files.push(file),
            }
        }
        self.publish_files(log, ready_files).await?;
        for file in surplus_files {
            self.disk.remove_file(&format_file_name(file.description.number))?;
        }
        for file in outdated_files {
            self.erase_file(log, file).await?;
        }
        Ok(())
    }

    /// Overwrites `file`, which the catalog must not list, with zeros and a marker, and makes it a spare file.
    async fn erase_file(&self, log: &DiskLog, mut file: DataFile) -> io::Result<()> {
        for offset in (0..file.description.size_bytes as u64).step_by(ZERO_CHUNK_BYTES) {
            write_zeros(&*file.handle, offset).await?;
        }
        file.first_write_tick = None;
        file.description.has_mirrors |= log.is_mirroring_enabled();
        if file.description.has_mirrors {
            write_marker(&file).await?;
        }
        self.publish_files(log, vec![file]).await
    }

    /// Creates a file if the spare space is low and the limits allow one. Returns whether it did.
    /// Sizes grow with the total, so that an idle relay takes one MiB and a busy one has few files.
    async fn add_file(&self, log: &DiskLog) -> io::Result<bool> {
        let (number, size_bytes) = {
            let state = log.state.lock();
            let preferred_bytes = (state.allocated_bytes / 8)
                .min(self.limits.max_disk_bytes / 32)
                .clamp(MIN_FILE_BYTES, MAX_FILE_BYTES);
            if state.growth_bytes == 0
                || state.get_writable_bytes() >= state.queued_bytes + preferred_bytes * 3 / 4
            {
                return Ok(false);
            }
            let is_unused =
                |number: &u16| state.iterate_files().all(|file| file.description.number != *number);
            let number = (0..u16::MAX).find(is_unused).expect("the file count is bounded");
            (number, (preferred_bytes - preferred_bytes % MIN_FILE_BYTES).min(state.growth_bytes))
        };
        let handle = match self.disk.create_file(&format_file_name(number), size_bytes) {
            Ok(handle) => handle,
            // No batch depends on this file. The disk may be full, or the process out of file descriptors.
            Err(error) => {
                tracing::warn!(%error, size_bytes, "cannot create a relay data file");
                log.state.lock().growth_bytes = 0;
                return Ok(false);
            }
        };
        // The first write to a reserved block changes file system metadata, which fdatasync must then commit.
        // Writing zeros moves that cost here, for as long as the flusher has other space to use.
        for offset in (0..size_bytes).step_by(ZERO_CHUNK_BYTES) {
            let is_urgent = {
                let state = log.state.lock();
                state.get_used_bytes() > 0 && state.get_writable_bytes() < state.queued_bytes + size_bytes / 4
            };
            if is_urgent {
                break;
            }
            write_zeros(&*handle, offset).await?;
        }
        let has_mirrors = log.is_mirroring_enabled();
        let description = FileDescription {
            number,
            size_bytes: size_bytes as usize,
            salt: 0,
            end_offset: None,
            has_mirrors,
        };
        let file = DataFile { description, handle, first_write_tick: None };
        if has_mirrors {
            write_marker(&file).await?;
        }
        {
            let mut state = log.state.lock();
            state.allocated_bytes += size_bytes;
            state.growth_bytes -= size_bytes;
        }
        self.publish_files(log, vec![file]).await?;
        Ok(true)
    }

    /// Gives `spare_files` new salts, writes the catalog, and only then lets the flusher use them.
    async fn publish_files(&self, log: &DiskLog, mut spare_files: Vec<DataFile>) -> io::Result<()> {
        for file in &mut spare_files {
            file.description.salt = self.environment.generate_random();
            file.description.end_offset = None;
        }
        let files =
            log.state.lock().iterate_files().chain(&spare_files).map(|file| file.description).collect();
        let catalog = Catalog { boot_ids: self.boot_ids.clone(), files };
        self.catalog_store.write_catalog(&catalog, &log.watermarks.fingerprints.catalog).await?;
        log.state.lock().writable_files.extend(spare_files);
        log.flusher_signal.notify_one();
        Ok(())
    }
}
