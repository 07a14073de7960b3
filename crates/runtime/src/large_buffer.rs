//! Frees the buffers of large commits without stalling other entities.
//!
//! Unmapping 100 MB takes the kernel 25 ms, with the address space locked. The last reference to a commit's deltas
//! is dropped by the log's writer, so every commit of the host would wait that long.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use pindb_executor::{Group, Scheduler, yield_if_long};

const MIN_LARGE_BUFFER_BYTES: usize = 8 << 20;
/// A multiple of every page size.
const RELEASE_STEP_BYTES: usize = 512 << 10;

struct LargeBuffer {
    bytes: Bytes,
    scheduler: Arc<Scheduler>,
}

impl AsRef<[u8]> for LargeBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for LargeBuffer {
    fn drop(&mut self) {
        if let Ok(buffer) = std::mem::take(&mut self.bytes).try_into_mut() {
            self.scheduler.submit_closure(Group::Maintenance, || release_in_steps(buffer));
        }
    }
}

fn release_in_steps(mut buffer: BytesMut) {
    let unaligned_bytes = buffer.as_ptr().align_offset(RELEASE_STEP_BYTES);
    for step in buffer[unaligned_bytes..].chunks_exact_mut(RELEASE_STEP_BYTES) {
        // SAFETY: `step` consists of whole pages that only this function can access. They read as zeros afterwards.
        // If the call fails, the allocator releases them.
        unsafe { libc::madvise(step.as_mut_ptr().cast(), step.len(), libc::MADV_DONTNEED) };
        yield_if_long();
    }
}

/// Returns the same bytes. If they are large, a task of `scheduler` will free them.
pub(crate) fn defer_large_release(bytes: Bytes, scheduler: &Arc<Scheduler>) -> Bytes {
    if bytes.len() < MIN_LARGE_BUFFER_BYTES {
        return bytes;
    }
    Bytes::from_owner(LargeBuffer { bytes, scheduler: scheduler.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_buffer_with_another_reference_keeps_its_content() {
        let (scheduler, original) = (
            Scheduler::start(crate::HostConfig::default().get_scheduler_config(0)).unwrap(),
            Bytes::from(vec![7; MIN_LARGE_BUFFER_BYTES]),
        );
        assert!(defer_large_release(original.clone(), &scheduler) == original);
        scheduler.run_closure(|| ()).await;
        assert!(original.iter().all(|byte| *byte == 7));
        scheduler.stop();
    }
}
