//! Process-wide SQLite settings, and the limit on one statement's heap memory.
//!
//! SQLite's own heap limit is global and takes a global mutex on every allocation. This one counts per thread.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::{Once, OnceLock};

use rusqlite::ffi;

struct DefaultAllocator {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    get_size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static DEFAULT_ALLOCATOR: OnceLock<DefaultAllocator> = OnceLock::new();

const UNLIMITED_BYTES: i64 = i64::MAX / 2;

thread_local! {
    static REMAINING_BYTES: Cell<i64> = const { Cell::new(UNLIMITED_BYTES) };
    static LIMIT_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Limits SQLite's net allocation on this thread while it exists. Limits that overlap share the first budget.
pub(crate) struct HeapLimit(std::marker::PhantomData<*const ()>);

impl HeapLimit {
    pub fn new(limit_bytes: u64) -> Self {
        if LIMIT_COUNT.replace(LIMIT_COUNT.get() + 1) == 0 {
            REMAINING_BYTES.set(limit_bytes.min(UNLIMITED_BYTES as u64) as i64);
        }
        Self(std::marker::PhantomData)
    }
}

impl Drop for HeapLimit {
    fn drop(&mut self) {
        if LIMIT_COUNT.replace(LIMIT_COUNT.get() - 1) == 1 {
            REMAINING_BYTES.set(UNLIMITED_BYTES);
        }
    }
}

/// Takes effect only before the first connection of the process is opened.
pub(crate) fn configure_library() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        if install_allocator().is_none() {
            tracing::warn!(
                "SQLite was initialized earlier, so it is slower and statements have no memory limit"
            );
        }
    });
}

fn install_allocator() -> Option<()> {
    let check = |code| (code == ffi::SQLITE_OK).then_some(());
    // SAFETY: Each option gets the argument type that its documentation names, and SQLite copies the struct.
    // The new functions only wrap the default ones, so either can free what the other allocated.
    unsafe {
        check(ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int))?;
        let mut methods: ffi::sqlite3_mem_methods = std::mem::zeroed();
        check(ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods))?;
        let allocator = DefaultAllocator {
            allocate: methods.xMalloc.replace(allocate)?,
            reallocate: methods.xRealloc.replace(reallocate)?,
            free: methods.xFree.replace(free)?,
            get_size: methods.xSize?,
        };
        DEFAULT_ALLOCATOR.set(allocator).ok()?;
        check(ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods))
    }
}

fn get_default_allocator() -> &'static DefaultAllocator {
    DEFAULT_ALLOCATOR.get().expect("it is set before the wrappers are installed")
}

fn reserve_bytes(byte_count: c_int) -> bool {
    let remaining_bytes = REMAINING_BYTES.get() - i64::from(byte_count);
    if remaining_bytes >= 0 {
        REMAINING_BYTES.set(remaining_bytes);
    }
    remaining_bytes >= 0
}

unsafe extern "C" fn allocate(byte_count: c_int) -> *mut c_void {
    if !reserve_bytes(byte_count) {
        return std::ptr::null_mut();
    }
    // SAFETY: SQLite's argument is passed on unchanged.
    unsafe { (get_default_allocator().allocate)(byte_count) }
}

unsafe extern "C" fn reallocate(pointer: *mut c_void, byte_count: c_int) -> *mut c_void {
    let allocator = get_default_allocator();
    // SAFETY: SQLite passes a live allocation of the default allocator.
    unsafe {
        if !reserve_bytes(byte_count - (allocator.get_size)(pointer)) {
            return std::ptr::null_mut();
        }
        (allocator.reallocate)(pointer, byte_count)
    }
}

unsafe extern "C" fn free(pointer: *mut c_void) {
    let allocator = get_default_allocator();
    // SAFETY: SQLite passes a live allocation of the default allocator.
    unsafe {
        reserve_bytes(-(allocator.get_size)(pointer));
        (allocator.free)(pointer);
    }
}
