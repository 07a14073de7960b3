//! The memory of cached pages: a process-wide pool of page-sized frames.
//!
//! Workers fill frames and the eviction thread frees them. A general allocator keeps partly used blocks per thread
//! under that pattern, and returns memory that the next commit faults in again. The pool grows only when it has no
//! free frame, and shrinks only when sparse pages need its part of the cache's budget (journal/memory-budget.md).

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use parking_lot::Mutex;
use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::Page;

/// Threads exchange frames with the pool in batches of this size, and keep at most two batches.
const BATCH_FRAMES: usize = 16;
const SLAB_BYTES: usize = 64 << 20;

type FreeFrame = &'static mut Page;

struct FramePool {
    free_frames: Vec<FreeFrame>,
    /// Frames whose memory the kernel has taken back.
    released_frames: Vec<FreeFrame>,
    /// The rest of the latest slab. It takes no memory until it is written.
    unused_frames: &'static mut [Page],
}

static POOL: Mutex<FramePool> =
    Mutex::new(FramePool { free_frames: Vec::new(), released_frames: Vec::new(), unused_frames: &mut [] });

/// The last frame is the one that was freed last, and so is likely to be in this core's cache.
struct ThreadFrames(Vec<FreeFrame>);

thread_local! {
    static THREAD_FRAMES: RefCell<ThreadFrames> = const { RefCell::new(ThreadFrames(Vec::new())) };
}

fn map_slab() -> &'static mut [Page] {
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: A new anonymous mapping is zeroed and aliases nothing, and this one is never unmapped.
    unsafe {
        let address = libc::mmap(std::ptr::null_mut(), SLAB_BYTES, protection, flags, -1, 0);
        if address == libc::MAP_FAILED {
            std::alloc::handle_alloc_error(std::alloc::Layout::new::<[u8; SLAB_BYTES]>());
        }
        std::slice::from_raw_parts_mut(address.cast(), SLAB_BYTES / PAGE_BYTES)
    }
}

/// Returns `BATCH_FRAMES` frames that took no memory, and makes them resident.
fn create_batch() -> Vec<FreeFrame> {
    let mut pool = POOL.lock();
    if let Some(kept_count) = pool.released_frames.len().checked_sub(BATCH_FRAMES) {
        let mut frames = pool.released_frames.split_off(kept_count);
        drop(pool);
        frames.iter_mut().for_each(|frame| frame[0] = 0);
        return frames;
    }
    if pool.unused_frames.is_empty() {
        pool.unused_frames = map_slab();
    }
    let frames = pool.unused_frames.split_off_mut(..BATCH_FRAMES).expect("a slab holds whole batches");
    drop(pool);
    // One system call costs less than a page fault for each frame. After a failure, they fault as usual.
    // SAFETY: The range is mapped, and this advice changes no content.
    unsafe { libc::madvise(frames.as_mut_ptr().cast(), size_of_val(frames), libc::MADV_POPULATE_WRITE) };
    frames.iter_mut().collect()
}

pub(super) fn count_free_frames() -> usize {
    POOL.lock().free_frames.len()
}

/// Returns the memory of up to `frame_count` free frames to the kernel.
pub(super) fn release_frames(frame_count: usize) {
    for _ in 0..frame_count {
        let Some(frame) = POOL.lock().free_frames.pop() else { return };
        // The kernel rounds a length up to its page size, so with larger pages the call would zero other frames.
        // SAFETY: The range is one whole page of a private mapping, whose content nothing needs.
        unsafe {
            if libc::sysconf(libc::_SC_PAGESIZE) == PAGE_BYTES as libc::c_long {
                libc::madvise(frame.as_mut_ptr().cast(), PAGE_BYTES, libc::MADV_DONTNEED);
            }
        }
        POOL.lock().released_frames.push(frame);
    }
}

/// Grows the pool until it has `free_count` free frames.
pub(super) fn prefault_frames(free_count: usize) {
    let missing_count = free_count.saturating_sub(POOL.lock().free_frames.len());
    for _ in 0..missing_count / BATCH_FRAMES {
        let frames = create_batch();
        POOL.lock().free_frames.extend(frames);
    }
}

impl ThreadFrames {
    fn pop_frame(&mut self) -> FreeFrame {
        if self.0.is_empty() {
            self.take_batch();
        }
        self.0.pop().expect("a batch is not empty")
    }

    #[cold]
    fn take_batch(&mut self) {
        let mut pool = POOL.lock();
        let kept_count = pool.free_frames.len().saturating_sub(BATCH_FRAMES);
        self.0.extend(pool.free_frames.drain(kept_count..));
        drop(pool);
        if self.0.is_empty() {
            self.0.extend(create_batch());
        }
    }

    fn push_frame(&mut self, frame: FreeFrame) {
        if self.0.len() == 2 * BATCH_FRAMES {
            POOL.lock().free_frames.extend(self.0.drain(..BATCH_FRAMES));
        }
        self.0.push(frame);
    }
}

impl Drop for ThreadFrames {
    fn drop(&mut self) {
        POOL.lock().free_frames.append(&mut self.0);
    }
}

/// One page of memory, which returns to the pool when it is dropped.
pub(crate) struct Frame(ManuallyDrop<FreeFrame>);

impl Frame {
    /// The frame may hold a page of any database, so the caller must overwrite all of it.
    pub(super) fn allocate() -> Self {
        Self(ManuallyDrop::new(THREAD_FRAMES.with_borrow_mut(ThreadFrames::pop_frame)))
    }

    pub(super) fn into_raw(self) -> NonNull<Page> {
        // SAFETY: The destructor does not run, so the field is not used again.
        NonNull::from(unsafe { ManuallyDrop::take(&mut ManuallyDrop::new(self).0) })
    }

    /// # Safety
    /// `page` must come from [`Self::into_raw`], and must not be used again.
    pub(super) unsafe fn from_raw(mut page: NonNull<Page>) -> Self {
        // SAFETY: Frames are never unmapped, and the caller gives up the only pointer.
        Self(ManuallyDrop::new(unsafe { page.as_mut() }))
    }
}

pub(crate) fn copy_to_frame(page: &Page) -> Frame {
    let mut frame = Frame::allocate();
    frame.copy_from_slice(page);
    frame
}

impl Deref for Frame {
    type Target = Page;

    fn deref(&self) -> &Page {
        &self.0
    }
}

impl DerefMut for Frame {
    fn deref_mut(&mut self) -> &mut Page {
        &mut self.0
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        // SAFETY: The field is not used again.
        let mut frame = Some(unsafe { ManuallyDrop::take(&mut self.0) });
        _ = THREAD_FRAMES.try_with(|frames| frame.take().map(|frame| frames.borrow_mut().push_frame(frame)));
        // The frame remains only while the thread is ending.
        if let Some(frame) = frame {
            POOL.lock().free_frames.push(frame);
        }
    }
}
