//! Process-wide SQLite settings, and the limit on one statement's heap memory.
//!
//! SQLite's own heap limit is global and takes a global mutex on every allocation. This one counts per thread.
//! The memory comes from the process's allocator, because a second allocator would keep its own unused memory.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Once, OnceLock};

use pindb_flow_control::{MemoryBudget, MemoryCharge};
use pindb_protocol::PAGE_BYTES;
use rusqlite::ffi;

use super::connection::CONNECTION_CACHE_PAGES;
use crate::StorageError;

/// Each allocation starts with its size. SQLite needs no stricter alignment than this.
const HEADER_BYTES: usize = 8;
const UNLIMITED_BYTES: i64 = i64::MAX / 2;
/// A statement's first memory counts against no budget. Each of the hundreds of threads that wait for pages may hold it.
const UNCOUNTED_BYTES: i64 = 128 << 10;
/// An upper bound on a page's allocation in SQLite's page cache, with its headers.
const CACHED_PAGE_BYTES: i64 = PAGE_BYTES as i64 + 512;
/// A statement charges `MEMORY_BUDGET` in steps of at least this size.
const MIN_CHARGE_BYTES: i64 = 64 << 10;
/// This many statements at once get `RESERVED_GRANT_BYTES` outside `MEMORY_BUDGET`, so that they also run while that is full.
const RESERVED_GRANT_COUNT: usize = 16;
const RESERVED_GRANT_BYTES: i64 = 2 << 20;

static MEMORY_BUDGET: OnceLock<Arc<MemoryBudget>> = OnceLock::new();
static USED_RESERVED_GRANTS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The part of the limit that has not been added to `REMAINING_BYTES`.
    static UNGRANTED_BYTES: Cell<i64> = const { Cell::new(0) };
    /// The number of further page reads for which `exempt_cached_page` has an effect.
    static REMAINING_EXEMPT_PAGES: Cell<usize> = const { Cell::new(0) };
    static CHARGE: Cell<Option<MemoryCharge>> = const { Cell::new(None) };
    static HAS_RESERVED_GRANT: Cell<bool> = const { Cell::new(false) };
    static HAS_SHORTAGE: Cell<bool> = const { Cell::new(false) };
    static REMAINING_BYTES: Cell<i64> = const { Cell::new(UNLIMITED_BYTES) };
    static LIMIT_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Makes the large statements of this process share `budget`. Only the first call has an effect.
pub fn set_statement_memory_budget(budget: Arc<MemoryBudget>) {
    _ = MEMORY_BUDGET.set(budget);
}

/// Returns an error if an allocation under the current [`HeapLimit`] has failed only because of other requests.
pub(super) fn get_memory_shortage() -> Option<StorageError> {
    HAS_SHORTAGE.get().then_some(StorageError::MemoryShortage)
}

/// Exempts a page that SQLite reads from `MEMORY_BUDGET`, though not from the [`HeapLimit`]. The connection's page cache
/// has its own bound, so a scan needs no space in the budget.
pub(super) fn exempt_cached_page() {
    if let Some(page_count) = REMAINING_EXEMPT_PAGES.get().checked_sub(1) {
        let byte_count = CACHED_PAGE_BYTES.min(UNGRANTED_BYTES.get());
        REMAINING_EXEMPT_PAGES.set(page_count);
        UNGRANTED_BYTES.set(UNGRANTED_BYTES.get() - byte_count);
        REMAINING_BYTES.set(REMAINING_BYTES.get() + byte_count);
    }
}

/// Limits SQLite's net allocation on this thread while it exists. Limits that overlap share the first budget.
pub(crate) struct HeapLimit(std::marker::PhantomData<*const ()>);

impl HeapLimit {
    pub fn new(limit_bytes: u64) -> Self {
        if LIMIT_COUNT.replace(LIMIT_COUNT.get() + 1) == 0 {
            let limit_bytes = limit_bytes.min(UNLIMITED_BYTES as u64) as i64;
            REMAINING_BYTES.set(limit_bytes.min(UNCOUNTED_BYTES));
            UNGRANTED_BYTES.set(limit_bytes - REMAINING_BYTES.get());
            REMAINING_EXEMPT_PAGES.set(CONNECTION_CACHE_PAGES);
        }
        Self(std::marker::PhantomData)
    }
}

impl Drop for HeapLimit {
    fn drop(&mut self) {
        if LIMIT_COUNT.replace(LIMIT_COUNT.get() - 1) == 1 {
            REMAINING_BYTES.set(UNLIMITED_BYTES);
            REMAINING_EXEMPT_PAGES.set(0);
            CHARGE.take();
            if HAS_RESERVED_GRANT.take() {
                USED_RESERVED_GRANTS.fetch_sub(1, Relaxed);
            }
            HAS_SHORTAGE.set(false);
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
    // It accepts an allocator only before its initialization, so it has allocated nothing with the default one.
    unsafe {
        check(ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int))?;
        // Otherwise each ephemeral table, such as that of a `RETURNING` clause, begins by allocating 20 pages.
        check(ffi::sqlite3_config(
            ffi::SQLITE_CONFIG_PAGECACHE,
            std::ptr::null_mut::<c_void>(),
            0 as c_int,
            0 as c_int,
        ))?;
        let mut methods: ffi::sqlite3_mem_methods = std::mem::zeroed();
        check(ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods))?;
        methods.xMalloc = Some(allocate);
        methods.xRealloc = Some(reallocate);
        methods.xFree = Some(free);
        methods.xSize = Some(get_size);
        check(ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods))
    }
}

fn reserve_bytes(byte_count: c_int) -> bool {
    let remaining_bytes = REMAINING_BYTES.get() - i64::from(byte_count);
    if remaining_bytes >= 0 {
        REMAINING_BYTES.set(remaining_bytes);
    }
    remaining_bytes >= 0 || grant_bytes(-remaining_bytes)
}

/// Returns whether the statement may have `missing_bytes` more than `REMAINING_BYTES`, and if so, takes them.
#[cold]
fn grant_bytes(missing_bytes: i64) -> bool {
    if missing_bytes > UNGRANTED_BYTES.get() {
        return false;
    }
    let budget =
        MEMORY_BUDGET.get().filter(|_| !(missing_bytes <= RESERVED_GRANT_BYTES && try_take_reserved_grant()));
    let step_bytes = if budget.is_some() { MIN_CHARGE_BYTES } else { RESERVED_GRANT_BYTES };
    let byte_count = missing_bytes.max(step_bytes).min(UNGRANTED_BYTES.get());
    if let Some(budget) = budget {
        let mut charge = CHARGE.take().unwrap_or_else(|| budget.charge_bytes(0));
        let has_space = charge.try_add_bytes(byte_count as usize, 0);
        if !has_space && charge.get_byte_count() + byte_count as usize <= budget.get_unreserved_bytes() {
            HAS_SHORTAGE.set(true);
        }
        CHARGE.set(Some(charge));
        if !has_space {
            return false;
        }
    }
    UNGRANTED_BYTES.set(UNGRANTED_BYTES.get() - byte_count);
    REMAINING_BYTES.set(byte_count - missing_bytes);
    true
}

fn try_take_reserved_grant() -> bool {
    let add_grant = |count: usize| (count < RESERVED_GRANT_COUNT).then_some(count + 1);
    let is_taken =
        !HAS_RESERVED_GRANT.get() && USED_RESERVED_GRANTS.fetch_update(Relaxed, Relaxed, add_grant).is_ok();
    HAS_RESERVED_GRANT.set(HAS_RESERVED_GRANT.get() || is_taken);
    is_taken
}

fn create_layout(byte_count: c_int) -> Layout {
    Layout::from_size_align(HEADER_BYTES + byte_count as u32 as usize, HEADER_BYTES)
        .expect("the size has 32 bits")
}

/// # Safety
/// `block` must be null, or have `create_layout(byte_count)`.
unsafe fn write_header(block: *mut u8, byte_count: c_int) -> *mut c_void {
    if block.is_null() {
        return block.cast();
    }
    // SAFETY: The block is aligned and has room for the header.
    unsafe {
        block.cast::<c_int>().write(byte_count);
        block.add(HEADER_BYTES).cast()
    }
}

unsafe extern "C" fn get_size(pointer: *mut c_void) -> c_int {
    // SAFETY: SQLite passes a live allocation, which follows its header.
    unsafe { pointer.byte_sub(HEADER_BYTES).cast::<c_int>().read() }
}

unsafe extern "C" fn allocate(byte_count: c_int) -> *mut c_void {
    if super::stack::is_stack_half_full() || !reserve_bytes(byte_count) {
        return std::ptr::null_mut();
    }
    // SAFETY: The layout's size is not zero.
    unsafe { write_header(alloc::alloc(create_layout(byte_count)), byte_count) }
}

unsafe extern "C" fn reallocate(pointer: *mut c_void, byte_count: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a live allocation, whose header gives its layout.
    unsafe {
        let (block, old_byte_count) = (pointer.byte_sub(HEADER_BYTES).cast(), get_size(pointer));
        if !reserve_bytes(byte_count - old_byte_count) {
            return std::ptr::null_mut();
        }
        write_header(
            alloc::realloc(block, create_layout(old_byte_count), create_layout(byte_count).size()),
            byte_count,
        )
    }
}

unsafe extern "C" fn free(pointer: *mut c_void) {
    // SAFETY: SQLite passes a live allocation, whose header gives its layout.
    unsafe {
        let byte_count = get_size(pointer);
        reserve_bytes(-byte_count);
        alloc::dealloc(pointer.byte_sub(HEADER_BYTES).cast(), create_layout(byte_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// SQLite updates this statistic under a process-wide mutex, on which all turns would queue.
    #[test]
    fn page_allocations_update_no_global_statistics() {
        configure_library();
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        connection.execute_batch("CREATE TABLE blobs AS SELECT zeroblob(200000)").unwrap();
        let (mut current_bytes, mut peak_bytes) = (0, 0);
        // SAFETY: Both pointers are valid during the call.
        let code = unsafe {
            ffi::sqlite3_status64(
                ffi::SQLITE_STATUS_PAGECACHE_OVERFLOW,
                &mut current_bytes,
                &mut peak_bytes,
                0,
            )
        };
        assert_eq!((code, peak_bytes), (ffi::SQLITE_OK, 0));
    }
}
