//! A [`Disk`] on the operating system's file system.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::future::{BoxFuture, select};
use pindb_executor::TaskScope;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatvfs};
use rustix::io::Errno;

use crate::{Disk, DiskFile};

/// How often an injected delay is read again, so that clearing a long one ends it.
const SYNC_DELAY_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct LocalDisk {
    path: PathBuf,
    /// Holds an exclusive lock.
    directory: File,
    sync_delay_us: Arc<AtomicU64>,
}

impl LocalDisk {
    /// Creates the directory at `path` if it is missing, and locks it against other processes.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        let directory = File::open(&path)?;
        directory.try_lock().map_err(|error| {
            io::Error::other(format!("cannot lock {}; another process may use it: {error}", path.display()))
        })?;
        if directory.metadata()?.created().is_err() {
            tracing::warn!(
                path = %path.display(),
                "the file system has no creation times, so the relay cannot tell its files from copies of them"
            );
        }
        Ok(Arc::new(Self { path, directory, sync_delay_us: Arc::default() }))
    }

    /// Delays every fdatasync, for fault injection.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.sync_delay_us.store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    fn wrap_file(&self, file: File) -> Arc<dyn DiskFile> {
        Arc::new(LocalFile { file, sync_delay_us: self.sync_delay_us.clone() })
    }
}

impl Disk for LocalDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = File::options().read(true).write(true).open(self.path.join(name))?;
        file.sync_data()?;
        // After a failed fsync, Linux keeps the unwritten pages in its cache and marks them clean.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        Ok(self.wrap_file(file))
    }

    fn create_file(&self, name: &str, size_bytes: u64) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        let mut file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        let reservation = match fallocate(&file, FallocateFlags::empty(), 0, size_bytes) {
            Err(Errno::OPNOTSUPP) => {
                io::copy(&mut io::Read::take(io::repeat(0), size_bytes), &mut file).map(drop)
            }
            result => result.map_err(io::Error::from),
        };
        if let Err(error) = reservation {
            fs::remove_file(path)?;
            return Err(error);
        }
        file.sync_all()?;
        self.directory.sync_all()?;
        Ok(self.wrap_file(file))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn spawn_worker(&self, name: &str, tasks: &TaskScope, worker: BoxFuture<'static, ()>) -> io::Result<()> {
        let tasks = tasks.clone();
        let run_worker = move || {
            futures::executor::block_on(select(pin!(tasks.wait_until_cancelled()), worker));
        };
        std::thread::Builder::new().name(name.into()).spawn(run_worker).map(drop)
    }
}

struct LocalFile {
    file: File,
    sync_delay_us: Arc<AtomicU64>,
}

impl LocalFile {
    fn wait_for_injected_delay(&self) {
        let start_time = Instant::now();
        loop {
            let delay = Duration::from_micros(self.sync_delay_us.load(Ordering::Relaxed));
            match delay.saturating_sub(start_time.elapsed()) {
                Duration::ZERO => return,
                remaining => std::thread::sleep(remaining.min(SYNC_DELAY_POLL_INTERVAL)),
            }
        }
    }
}

impl DiskFile for LocalFile {
    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut data = vec![0; byte_count];
        self.file.read_exact_at(&mut data, offset)?;
        Ok(data)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn get_descriptor(&self) -> Option<RawFd> {
        Some(self.file.as_raw_fd())
    }

    fn get_creation_time_ns(&self) -> Option<u64> {
        let creation_time = self.file.metadata().ok()?.created().ok()?;
        Some(creation_time.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64)
    }

    fn sync_data(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async {
            self.wait_for_injected_delay();
            self.file.sync_data()
        })
    }
}
