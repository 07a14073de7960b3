//! The engine survives the failure of each allocation of sample programs.

use std::cell::Cell;
use std::ptr::null_mut;
use std::rc::Rc;

use rquickjs::allocator::{Allocator, RustAllocator};
use rquickjs::{Context, Function, Promise, Runtime, qjs};

#[derive(Default)]
struct FailurePlan {
    /// Null while every allocation succeeds.
    context: Cell<*mut qjs::JSContext>,
    /// The allocation that makes this -1 fails.
    remaining_count: Cell<i64>,
}

struct FailingAllocator(Rc<FailurePlan>);

impl FailingAllocator {
    fn try_allocate(&self, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
        let (context, remaining_count) = (self.0.context.get(), &self.0.remaining_count);
        if context.is_null() || remaining_count.replace(remaining_count.get() - 1) != 0 {
            return allocate();
        }
        // SAFETY: the context is alive while the plan has it.
        unsafe {
            // The next object, which is the error, is then due for a collection.
            qjs::JS_SetGCThreshold(qjs::JS_GetRuntime(context), 0);
            if pindb_quickjs::JS_DeferAllocationFailure(context) { allocate() } else { null_mut() }
        }
    }
}

// SAFETY: every block comes from `RustAllocator` and goes back to it unchanged.
unsafe impl Allocator for FailingAllocator {
    fn alloc(&mut self, size: usize) -> *mut u8 {
        self.try_allocate(|| RustAllocator.alloc(size))
    }

    fn calloc(&mut self, count: usize, size: usize) -> *mut u8 {
        self.try_allocate(|| RustAllocator.calloc(count, size))
    }

    unsafe fn dealloc(&mut self, block: *mut u8) {
        // SAFETY: the caller passes a live block of this allocator.
        unsafe { RustAllocator.dealloc(block) }
    }

    unsafe fn realloc(&mut self, block: *mut u8, new_size: usize) -> *mut u8 {
        // SAFETY: the caller passes a live block of this allocator.
        self.try_allocate(|| unsafe { RustAllocator.realloc(block, new_size) })
    }

    unsafe fn usable_size(block: *mut u8) -> usize {
        // SAFETY: the caller passes a live block of this allocator.
        unsafe { RustAllocator::usable_size(block) }
    }
}

/// Runs `body`, and fails its allocation `failure_index`. Returns whether it made that allocation.
fn run_with_failure(body: &str, failure_index: i64) -> bool {
    let plan = Rc::new(FailurePlan { remaining_count: failure_index.into(), ..FailurePlan::default() });
    let runtime = Runtime::new_with_alloc(FailingAllocator(plan.clone())).unwrap();
    Context::full(&runtime).unwrap().with(|ctx| {
        // Small blocks come from arenas. Retained results make different statements allocate an arena.
        let source = format!(
            "async () => {{ const results = []; while (results.length < 8) results.push(await (async () => {{ {body} }})()); }}"
        );
        let function: Function<'_> = ctx.eval(source).unwrap();
        plan.context.set(ctx.as_raw().as_ptr());
        let result = function.call::<_, Promise<'_>>(()).and_then(|promise| promise.finish::<()>());
        plan.context.set(null_mut());
        let has_failed = plan.remaining_count.get() < 0;
        assert!(has_failed || result.is_ok(), "{body}: {:?}", ctx.catch());
        ctx.catch();
        ctx.run_gc();
        assert_eq!(ctx.eval::<i32, _>("[1, 2].length").unwrap(), 2);
        has_failed
    })
}

#[test]
fn no_allocation_failure_crashes_the_engine() {
    let failure_count: usize = (include_str!("../programs/allocations.txt").lines())
        .map(|body| (0..).take_while(|&failure_index| run_with_failure(body, failure_index)).count())
        .sum();
    assert!(failure_count > 1000, "only {failure_count} allocations failed");
}
