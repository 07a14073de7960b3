//! Keeps SQLite from overflowing the native stack.
//!
//! SQLite limits each kind of nesting separately, so the limits multiply: 1,000 common table expressions can each
//! nest 1,000 operators. Compiling allocates at each level, so the allocator ends such a recursion by failing.

thread_local! {
    static STACK_MIDPOINT_ADDRESS: usize = find_stack_midpoint().unwrap_or(0);
}

/// The other half is for the recursions that do not allocate, such as freeing a syntax tree.
pub(super) fn is_stack_half_full() -> bool {
    let local_variable = 0_u8;
    STACK_MIDPOINT_ADDRESS.with(|midpoint| (&raw const local_variable).addr() < *midpoint)
}

fn find_stack_midpoint() -> Option<usize> {
    let mut attributes = std::mem::MaybeUninit::uninit();
    let (mut lowest_address, mut byte_count) = (std::ptr::null_mut(), 0);
    // SAFETY: `attributes` is used only after `pthread_getattr_np` has initialized it.
    unsafe {
        (libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) == 0).then_some(())?;
        libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut lowest_address, &raw mut byte_count);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
    }
    Some(lowest_address.addr() + byte_count / 2)
}
