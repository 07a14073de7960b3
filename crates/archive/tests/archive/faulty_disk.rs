//! A disk cache on real files, with unlimited space and injected faults.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_archive::{CacheDisk, CacheFile, DiskAccess, LocalCacheDisk};
use rand::RngExt;
use rand::rngs::StdRng;

#[derive(Default)]
pub struct DiskFaults {
    /// Whether reads return wrong bytes.
    pub is_corrupt: AtomicBool,
    /// The fraction of operations that time out, with the generator that selects them.
    pub timeouts: Mutex<Option<(f64, StdRng)>>,
}

impl DiskFaults {
    /// Half of the operations that time out take effect.
    fn run_operation<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let select_timeout = |(fraction, random): &mut (f64, StdRng)| {
            random.random_bool(*fraction).then(|| random.random_bool(0.5))
        };
        let Some(is_applied) = self.timeouts.lock().as_mut().and_then(select_timeout) else {
            return operation();
        };
        _ = is_applied.then(operation);
        Err(io::ErrorKind::TimedOut.into())
    }

    fn corrupt_buffer(&self, buffer: &mut [u8]) {
        buffer[buffer.len() / 2] ^= u8::from(self.is_corrupt.load(Relaxed));
    }
}

pub struct FaultyDisk {
    inner: Arc<LocalCacheDisk>,
    pub faults: Arc<DiskFaults>,
}

struct FaultyFile {
    inner: Box<dyn CacheFile>,
    faults: Arc<DiskFaults>,
}

impl FaultyDisk {
    /// No real operation times out, however busy the machine is.
    pub fn open(directory: &Path) -> Arc<Self> {
        let inner = LocalCacheDisk::open_with_timeout(directory, Duration::from_secs(600)).unwrap();
        Arc::new(Self { inner, faults: Arc::default() })
    }

    fn wrap_file(&self, inner: Box<dyn CacheFile>) -> Box<dyn CacheFile> {
        Box::new(FaultyFile { inner, faults: self.faults.clone() })
    }
}

impl CacheDisk for FaultyDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list_files()
    }

    fn read_file(&self, name: &str, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        self.faults.run_operation(|| self.inner.read_file(name, buffer, offset, access))?;
        self.faults.corrupt_buffer(buffer);
        Ok(())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(self.wrap_file(self.faults.run_operation(|| self.inner.create_file(name))?))
    }

    fn create_temporary_file(&self, name: &str, timeout: Option<Duration>) -> io::Result<Box<dyn CacheFile>> {
        Ok(self.wrap_file(self.faults.run_operation(|| self.inner.create_temporary_file(name, timeout))?))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.faults.run_operation(|| self.inner.remove_file(name))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn is_stalled(&self) -> bool {
        self.inner.is_stalled()
    }
}

impl CacheFile for FaultyFile {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        self.faults.run_operation(|| self.inner.read_bytes(buffer, offset, access))?;
        self.faults.corrupt_buffer(buffer);
        Ok(())
    }

    fn write_slices(&self, slices: Vec<(u64, Bytes)>) -> io::Result<()> {
        self.faults.run_operation(|| self.inner.write_slices(slices))
    }
}
