//! The disk cache's directory. Only `list_files` waits for the disk without a timeout.

use std::borrow::Borrow;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pindb_executor::{CachedReader, DiskTimeout};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

use super::{CacheDisk, CacheFile, DiskAccess};

/// A timeout costs a read of the object store or a retry, and no cached data.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct DiskState {
    cached_reader: CachedReader,
    /// Writes often stall while reads work, as on a frozen file system.
    reads: DiskTimeout,
    writes: DiskTimeout,
}

impl DiskState {
    fn new(cached_reader: CachedReader, timeout: Duration) -> Self {
        Self { cached_reader, reads: DiskTimeout::new(timeout), writes: DiskTimeout::new(timeout) }
    }

    /// Reads on the calling thread if that does not block, and otherwise on an I/O thread if `access` allows that.
    fn read_bytes<F: Borrow<File>>(
        &self,
        open: impl Fn(DiskAccess) -> io::Result<F> + Send + 'static,
        buffer: &mut [u8],
        offset: u64,
        access: DiskAccess,
    ) -> io::Result<()> {
        self.reads.check_stall()?;
        let read_cached = |file: F| match self.cached_reader.read_bytes(file.borrow(), buffer, offset) {
            // This file system, such as tmpfs, cannot tell whether a read would block.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                file.borrow().read_exact_at(buffer, offset)
            }
            result => result,
        };
        match open(DiskAccess::NonBlocking).and_then(read_cached) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && access == DiskAccess::Blocking => {}
            result => return result,
        }
        let mut content = vec![0; buffer.len()];
        let read = move || {
            open(DiskAccess::Blocking)?.borrow().read_exact_at(&mut content, offset).map(|()| content)
        };
        buffer.copy_from_slice(&self.reads.run_operation(read)?);
        Ok(())
    }
}

pub struct LocalCacheDisk {
    directory: PathBuf,
    state: DiskState,
}

impl LocalCacheDisk {
    pub fn open(directory: &Path) -> io::Result<Arc<Self>> {
        Self::open_with_timeout(directory, DEFAULT_TIMEOUT)
    }

    pub fn open_with_timeout(directory: &Path, timeout: Duration) -> io::Result<Arc<Self>> {
        std::fs::create_dir_all(directory)?;
        Ok(Arc::new(Self {
            directory: directory.into(),
            state: DiskState::new(CachedReader::new(directory)?, timeout),
        }))
    }

    /// Runs `operation` with the path of the file `name`.
    fn change_file<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.directory.join(name);
        self.state.writes.run_operation(move || operation(&path))
    }
}

fn create_file(path: &Path) -> io::Result<File> {
    // An operator may have deleted the directory to free space.
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

impl CacheDisk for LocalCacheDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in std::fs::read_dir(&self.directory)? {
            let entry = entry?;
            // The file may have been deleted since it was listed.
            files.extend(
                entry.metadata().map(|metadata| (entry.file_name().to_string_lossy().into(), metadata.len())),
            );
        }
        Ok(files)
    }

    fn read_file(&self, name: &str, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        let path = self.directory.join(name);
        self.state.read_bytes(move |access| open_file(&path, access), buffer, offset, access)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        let file = Some(Arc::new(self.change_file(name, create_file)?));
        Ok(Box::new(LocalFile { file, state: self.state.clone(), is_temporary: false }))
    }

    fn create_temporary_file(&self, name: &str, timeout: Option<Duration>) -> io::Result<Box<dyn CacheFile>> {
        let create =
            |path: &Path| create_file(path).and_then(|file| std::fs::remove_file(path).map(|()| file));
        let file = Some(Arc::new(self.change_file(name, create)?));
        let state = timeout
            .map_or_else(|| self.state.clone(), |timeout| DiskState::new(self.state.cached_reader, timeout));
        Ok(Box::new(LocalFile { file, state, is_temporary: true }))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.change_file(name, |path| std::fs::remove_file(path))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let usage = self.change_file("", |path| Ok(rustix::fs::statvfs(path)?))?;
        // A file system without a fixed size reports 0 for all block counts.
        Ok(if usage.f_blocks == 0 { u64::MAX } else { usage.f_bavail * usage.f_frsize })
    }

    fn is_stalled(&self) -> bool {
        self.state.reads.is_stalled() || self.state.writes.is_stalled()
    }
}

fn open_file(path: &Path, access: DiskAccess) -> io::Result<File> {
    if access == DiskAccess::NonBlocking {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
        match openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED) {
            // The kernel is older than 5.12, or a seccomp filter does not know the call.
            Err(Errno::NOSYS | Errno::INVAL | Errno::PERM) => {}
            result => return Ok(result?.into()),
        }
    }
    File::open(path)
}

struct LocalFile {
    /// `None` only during the drop.
    file: Option<Arc<File>>,
    state: DiskState,
    is_temporary: bool,
}

impl LocalFile {
    fn clone_file(&self) -> Arc<File> {
        self.file.clone().expect("the file is open")
    }
}

impl CacheFile for LocalFile {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        let file = self.clone_file();
        self.state.read_bytes(move |_| Ok(file.clone()), buffer, offset, access)
    }

    fn write_slices(&self, slices: Vec<(u64, Bytes)>) -> io::Result<()> {
        let file = self.clone_file();
        self.state.writes.run_operation(move || file.write_slices(slices))
    }
}

impl Drop for LocalFile {
    /// Closing a file without a name frees its blocks, which waits for the disk.
    fn drop(&mut self) {
        if let Some(file) = self.file.take_if(|_| self.is_temporary) {
            _ = std::thread::Builder::new().name("disk-io".into()).spawn(move || drop(file));
        }
    }
}

/// For a command's temporary file, which needs no timeout.
impl CacheFile for File {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, _: DiskAccess) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_slices(&self, slices: Vec<(u64, Bytes)>) -> io::Result<()> {
        slices.iter().try_for_each(|(offset, content)| self.write_all_at(content, *offset))
    }
}
