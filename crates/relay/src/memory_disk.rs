//! A [`Disk`] in memory with injectable faults, for tests and simulations.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_executor::TaskScope;

use crate::{Disk, DiskFile, SECTOR_BYTES};

type Sector = Arc<[u8; SECTOR_BYTES]>;

#[derive(Clone, Default)]
struct FileContents {
    size_bytes: u64,
    /// The sectors that are not all zero, by index.
    sectors: BTreeMap<u64, Sector>,
    /// The durable contents of each sector that was written since the last sync.
    unsynced_sectors: BTreeMap<u64, Option<Sector>>,
}

impl FileContents {
    fn replace_sector(&mut self, index: u64, sector: Option<Sector>) -> Option<Sector> {
        match sector {
            Some(sector) => self.sectors.insert(index, sector),
            None => self.sectors.remove(&index),
        }
    }
}

#[derive(Clone, Default)]
struct DiskState {
    files: BTreeMap<String, FileContents>,
    capacity_bytes: u64,
    sync_delay: Duration,
    is_sync_failing: bool,
}

impl DiskState {
    fn get_file(&mut self, name: &str) -> io::Result<&mut FileContents> {
        self.files.get_mut(name).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.size_bytes).sum()
    }
}

pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

impl MemoryDisk {
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        Self::from_state(DiskState { capacity_bytes, ..DiskState::default() })
    }

    fn from_state(state: DiskState) -> Arc<Self> {
        Arc::new(Self { state: Arc::new(Mutex::new(state)) })
    }

    /// Returns an independent disk with the same contents and faults.
    pub fn copy_disk(&self) -> Arc<Self> {
        Self::from_state(self.state.lock().clone())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Existing files keep their space if `capacity_bytes` is less than they use.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    pub fn set_sync_delay(&self, delay: Duration) {
        self.state.lock().sync_delay = delay;
    }

    pub fn set_sync_failing(&self, is_sync_failing: bool) {
        self.state.lock().is_sync_failing = is_sync_failing;
    }

    /// Keeps, reverts or tears each unsynced sector at random. Cancel the disk's workers first.
    pub fn lose_power(&self, mut generate_random: impl FnMut() -> u64) {
        for file in self.state.lock().files.values_mut() {
            for (index, durable_sector) in std::mem::take(&mut file.unsynced_sectors) {
                match (generate_random() % 4, file.sectors.get_mut(&index)) {
                    (0, _) => drop(file.replace_sector(index, durable_sector)),
                    (1, Some(sector)) => {
                        Arc::make_mut(sector)[generate_random() as usize % SECTOR_BYTES..].fill(0xA5);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Inverts one byte in a random sector that is not all zero.
    pub fn corrupt_random_byte(&self, generate_random: impl FnMut() -> u64) {
        self.corrupt_sector(generate_random, |_| true);
    }

    /// Like [`Self::corrupt_random_byte`], but never inverts padding, which is zero up to the end of its sector.
    pub fn corrupt_random_data_byte(&self, generate_random: impl FnMut() -> u64) {
        self.corrupt_sector(generate_random, |sector| sector[SECTOR_BYTES - 1] != 0);
    }

    /// In each file whose name starts with `prefix`, reverts the last `sector_count` sectors that differ from `earlier`.
    pub fn revert_last_sectors(&self, prefix: &str, earlier: &Self, sector_count: usize) {
        let (mut state, earlier) = (self.state.lock(), earlier.state.lock());
        for (name, file) in state.files.iter_mut().filter(|(name, _)| name.starts_with(prefix)) {
            let get_earlier_sector = |index: &u64| earlier.files.get(name)?.sectors.get(index);
            let changes =
                file.sectors.iter().filter(|(index, sector)| get_earlier_sector(index) != Some(sector));
            for index in Vec::from_iter(changes.rev().take(sector_count).map(|(index, _)| *index)) {
                file.replace_sector(index, get_earlier_sector(&index).cloned());
            }
        }
    }

    fn corrupt_sector(
        &self,
        mut generate_random: impl FnMut() -> u64,
        is_candidate: impl Fn(&Sector) -> bool,
    ) {
        let mut state = self.state.lock();
        let mut sectors: Vec<_> =
            state.files.values_mut().flat_map(|file| file.sectors.values_mut()).collect();
        sectors.retain(|sector| is_candidate(sector));
        if let Some(index) = (generate_random() as usize).checked_rem(sectors.len()) {
            Arc::make_mut(sectors[index])[generate_random() as usize % SECTOR_BYTES] ^= 0xFF;
        }
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().files.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.state.lock().get_file(name)?.unsynced_sectors.clear();
        Ok(Arc::new(MemoryFile { name: name.into(), state: self.state.clone() }))
    }

    fn create_file(&self, name: &str, size_bytes: u64) -> io::Result<Arc<dyn DiskFile>> {
        self.state.lock().files.remove(name);
        if self.get_free_bytes()? < size_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.state.lock().files.insert(name.into(), FileContents { size_bytes, ..FileContents::default() });
        self.open_file(name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.state.lock().files.remove(name).map(drop).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let state = self.state.lock();
        Ok(state.capacity_bytes.saturating_sub(state.get_used_bytes()))
    }

    fn spawn_worker(&self, _name: &str, tasks: &TaskScope, worker: BoxFuture<'static, ()>) -> io::Result<()> {
        tasks.spawn(worker);
        Ok(())
    }
}

struct MemoryFile {
    name: String,
    state: Arc<Mutex<DiskState>>,
}

impl DiskFile for MemoryFile {
    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state.lock();
        let file = state.get_file(&self.name)?;
        let end_offset = offset + byte_count as u64;
        if end_offset > file.size_bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let indexes = offset / SECTOR_BYTES as u64..end_offset.div_ceil(SECTOR_BYTES as u64);
        let mut data = vec![0; (indexes.end - indexes.start) as usize * SECTOR_BYTES];
        for (index, sector) in file.sectors.range(indexes.clone()) {
            data.as_chunks_mut().0[(index - indexes.start) as usize] = **sector;
        }
        data.drain(..offset as usize % SECTOR_BYTES);
        data.truncate(byte_count);
        Ok(data)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.state.lock();
        let file = state.get_file(&self.name)?;
        let (sectors, remainder) = data.as_chunks::<SECTOR_BYTES>();
        assert!(remainder.is_empty() && offset.is_multiple_of(SECTOR_BYTES as u64), "unaligned write");
        assert!(offset + data.len() as u64 <= file.size_bytes, "write past the end of {}", self.name);
        for (index, sector) in (offset / SECTOR_BYTES as u64..).zip(sectors) {
            let is_zero = *sector == [0; SECTOR_BYTES];
            let previous = file.replace_sector(index, (!is_zero).then(|| Arc::new(*sector)));
            if previous.is_some() || !is_zero {
                file.unsynced_sectors.entry(index).or_insert(previous);
            }
        }
        Ok(())
    }

    fn sync_data(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async {
            let delay = self.state.lock().sync_delay;
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let mut state = self.state.lock();
            if state.is_sync_failing {
                return Err(io::Error::other("injected fdatasync failure"));
            }
            state.get_file(&self.name)?.unsynced_sectors.clear();
            Ok(())
        })
    }
}
