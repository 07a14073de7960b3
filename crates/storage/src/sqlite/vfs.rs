//! SQLite's VFS interface over a `FileSet`.
//!
//! Each connection has a VFS object of its own, so every file that SQLite opens belongs to that connection's
//! `FileSet`. File names are ignored: no SQL can reach the file system or another connection's database.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags, ffi};

use super::journal::SECTOR_BYTES;
use super::virtual_file::{FileSet, OpenFile};
use super::{MAX_VALUE_BYTES, MainFile, TemporaryFile, VirtualFile};
use crate::cache::Cache;
use crate::error::Result;

pub(crate) struct VfsConnection {
    /// Declared first, so that it closes before `vfs` is freed.
    pub sqlite: Connection,
    vfs: VfsAllocation,
}

#[repr(C)]
struct Vfs {
    base: ffi::sqlite3_vfs,
    name: CString,
    files: FileSet,
}

/// A `Box` would claim unique access to memory that SQLite also points to.
struct VfsAllocation(NonNull<Vfs>);

impl Drop for VfsAllocation {
    fn drop(&mut self) {
        // SAFETY: The pointer came from `Box::leak`, the VFS is unregistered and its connection is closed.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

#[repr(C)]
struct FileHandle {
    base: ffi::sqlite3_file,
    files: *const FileSet,
    file: OpenFile,
}

impl VfsConnection {
    /// Opens a connection on `file`, with the settings for untrusted SQL and untrusted files.
    pub fn open(cache: &Arc<Cache>, file: TemporaryFile) -> Result<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let name = format!("pindb-{}", NEXT_ID.fetch_add(1, Ordering::Relaxed));
        let files = FileSet {
            cache: cache.clone(),
            main: RefCell::new(MainFile::Temporary(file)),
            journal: RefCell::default(),
            failure: Default::default(),
        };
        let vfs =
            Vfs { base: create_base_vfs(), name: CString::new(name.as_str()).expect("it has no NUL"), files };
        let vfs = VfsAllocation(NonNull::from(Box::leak(Box::new(vfs))));
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        // SAFETY: The VFS outlives the connection. Registration only serves the lookup by name during the open
        // call, after which the connection keeps its own pointer.
        let result = unsafe {
            let pointer = vfs.0.as_ptr();
            (*pointer).base.zName = (*pointer).name.as_ptr();
            ffi::sqlite3_vfs_register(pointer.cast(), 0);
            let result = Connection::open_with_flags_and_vfs("entity", flags, name.as_str());
            ffi::sqlite3_vfs_unregister(pointer.cast());
            result
        };
        let connection = Self { sqlite: result?, vfs };
        connection.sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
        connection.sqlite.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
        connection.sqlite.set_limit(Limit::SQLITE_LIMIT_WORKER_THREADS, 0)?;
        connection.sqlite.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES as i32)?;
        Ok(connection)
    }

    pub fn get_files(&self) -> &FileSet {
        // SAFETY: The allocation lives as long as `self`, and `files` is only ever borrowed immutably.
        unsafe { &(*self.vfs.0.as_ptr()).files }
    }
}

thread_local! {
    static NONDETERMINISTIC_VALUE_COUNT: Cell<u64> = const { Cell::new(0) };
}

pub(super) fn count_nondeterministic_value() {
    NONDETERMINISTIC_VALUE_COUNT.set(NONDETERMINISTIC_VALUE_COUNT.get() + 1);
}

/// How often SQL on this thread has asked for the current time or a random value.
pub fn get_nondeterministic_value_count() -> u64 {
    NONDETERMINISTIC_VALUE_COUNT.get()
}

unsafe extern "C" fn read_clock(
    vfs: *mut ffi::sqlite3_vfs,
    julian_time_ms: *mut ffi::sqlite3_int64,
) -> c_int {
    const UNIX_EPOCH_JULIAN_TIME_MS: i64 = 210_866_760_000_000;
    count_nondeterministic_value();
    // SAFETY: `vfs` is the first field of a `Vfs`, which outlives its connection.
    let files = unsafe { &(*vfs.cast::<Vfs>()).files };
    let unix_time_ms = (files.cache.config.wall_clock)() as i64;
    // SAFETY: SQLite passes a pointer that is valid for a write.
    unsafe { julian_time_ms.write(UNIX_EPOCH_JULIAN_TIME_MS + unix_time_ms) };
    ffi::SQLITE_OK
}

fn create_base_vfs() -> ffi::sqlite3_vfs {
    // SAFETY: The default VFS is static and its function pointers never change. Those copied here ignore their
    // VFS argument. All-zero is a valid `sqlite3_vfs`.
    unsafe {
        let default = ffi::sqlite3_vfs_find(ptr::null());
        assert!(!default.is_null(), "SQLite failed to initialize");
        ffi::sqlite3_vfs {
            iVersion: 2,
            szOsFile: size_of::<FileHandle>() as c_int,
            mxPathname: 64,
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(get_full_path),
            xRandomness: (*default).xRandomness,
            xSleep: (*default).xSleep,
            xCurrentTimeInt64: Some(read_clock),
            ..std::mem::zeroed()
        }
    }
}

static IO_METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(ignore_request),
    xFileSize: Some(get_file_size),
    xLock: Some(ignore_request),
    xUnlock: Some(ignore_request),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    _name: *const c_char,
    handle: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the first field of a `Vfs`, and `handle` has `szOsFile` bytes with 8-byte alignment.
    unsafe {
        let files = &(*vfs.cast::<Vfs>()).files;
        let file = if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            OpenFile::Main
        } else if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 {
            OpenFile::Journal
        } else {
            OpenFile::Temporary(TemporaryFile::new(&files.cache))
        };
        handle.cast::<FileHandle>().write(FileHandle {
            base: ffi::sqlite3_file { pMethods: &IO_METHODS },
            files,
            file,
        });
        if !output_flags.is_null() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

/// SQLite deletes only the rollback journal by name.
unsafe extern "C" fn delete_file(vfs: *mut ffi::sqlite3_vfs, _name: *const c_char, _sync: c_int) -> c_int {
    // SAFETY: `vfs` is the first field of a `Vfs`.
    unsafe { &(*vfs.cast::<Vfs>()).files }.journal.borrow_mut().clear();
    ffi::SQLITE_OK
}

/// No hot journal or write-ahead log ever exists.
unsafe extern "C" fn check_access(
    _vfs: *mut ffi::sqlite3_vfs,
    _name: *const c_char,
    _flags: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *exists = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_full_path(
    _vfs: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    output_bytes: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is NUL-terminated, and `output` has `output_bytes` bytes.
    unsafe {
        let name_bytes = CStr::from_ptr(name).count_bytes() + 1;
        if name_bytes > output_bytes as usize {
            return ffi::SQLITE_CANTOPEN;
        }
        ptr::copy_nonoverlapping(name, output, name_bytes);
    }
    ffi::SQLITE_OK
}

/// Runs `operation` and returns its result code, or records its error and returns `SQLITE_IOERR`.
///
/// # Safety
/// `handle` must have been initialized by `open_file` and not be closed.
unsafe fn access_file(
    handle: *mut ffi::sqlite3_file,
    operation: impl FnOnce(&mut dyn VirtualFile) -> Result<c_int>,
) -> c_int {
    // SAFETY: One thread at a time uses a connection, and its `FileSet` outlives its files.
    let (files, file) = unsafe {
        let handle = handle.cast::<FileHandle>();
        (&*(*handle).files, &mut (*handle).file)
    };
    files.access_file(file, operation).unwrap_or_else(|error| {
        files.failure.get_or_init(|| error);
        ffi::SQLITE_IOERR
    })
}

unsafe extern "C" fn close_file(handle: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: SQLite closes each open file once.
    unsafe { handle.cast::<FileHandle>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    handle: *mut ffi::sqlite3_file,
    output: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    if length as usize == pindb_protocol::PAGE_BYTES {
        super::heap::exempt_cached_page();
    }
    // SAFETY: SQLite passes an open file and a buffer of `length` bytes, which is only written to.
    unsafe {
        let output = std::slice::from_raw_parts_mut(output.cast::<u8>(), length as usize);
        access_file(handle, |file| {
            let available_bytes = file.get_size_bytes().saturating_sub(offset as u64).min(length as u64);
            let (inside, outside) = output.split_at_mut(available_bytes as usize);
            if !inside.is_empty() {
                file.read(offset as u64, inside)?;
            }
            outside.fill(0);
            Ok(if outside.is_empty() { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ })
        })
    }
}

unsafe extern "C" fn write_file(
    handle: *mut ffi::sqlite3_file,
    input: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file and a buffer of `length` bytes.
    unsafe {
        let input = std::slice::from_raw_parts(input.cast::<u8>(), length as usize);
        access_file(handle, |file| file.write(offset as u64, input).map(|()| ffi::SQLITE_OK))
    }
}

unsafe extern "C" fn truncate_file(handle: *mut ffi::sqlite3_file, size_bytes: i64) -> c_int {
    // SAFETY: SQLite passes an open file.
    unsafe { access_file(handle, |file| file.truncate(size_bytes as u64).map(|()| ffi::SQLITE_OK)) }
}

unsafe extern "C" fn get_file_size(handle: *mut ffi::sqlite3_file, size_bytes: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and a valid output pointer.
    unsafe {
        access_file(handle, |file| {
            *size_bytes = file.get_size_bytes() as i64;
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn check_reserved_lock(_handle: *mut ffi::sqlite3_file, is_locked: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *is_locked = 0 };
    ffi::SQLITE_OK
}

/// The log provides durability, and a session has exclusive access, so syncs and locks have nothing to do.
extern "C" fn ignore_request(_handle: *mut ffi::sqlite3_file, _argument: c_int) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn control_file(
    _handle: *mut ffi::sqlite3_file,
    _operation: c_int,
    _argument: *mut c_void,
) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn get_sector_size(_handle: *mut ffi::sqlite3_file) -> c_int {
    SECTOR_BYTES as c_int
}

extern "C" fn get_device_characteristics(_handle: *mut ffi::sqlite3_file) -> c_int {
    // `SQLITE_IOCAP_POWERSAFE_OVERWRITE` would only override `SECTOR_BYTES`.
    ffi::SQLITE_IOCAP_SAFE_APPEND | ffi::SQLITE_IOCAP_SUBPAGE_READ | pindb_sqlite::SQLITE_IOCAP_PRIVATE
}
