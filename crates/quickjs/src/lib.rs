//! QuickJS with pindb's patches. Linking this crate replaces the engine beneath `rquickjs`; see `build.rs`.
//!
//! These are the functions that `patches/` adds. Each requires a live `context` whose runtime no other thread is
//! using. Values in arguments are borrowed, and the caller owns a returned value.

use std::ffi::c_int;

use rquickjs_sys::{JSContext, JSValue};

unsafe extern "C" {
    /// Makes the interrupt handler run after at most `max_step_count` further calls and loop iterations.
    pub fn JS_LimitInterruptCounter(context: *mut JSContext, max_step_count: c_int);

    /// Returns whether the allocator must grant a request that it would refuse, because the compiler is running. The
    /// compiler then throws at its next token.
    pub fn JS_DeferAllocationFailure(context: *mut JSContext) -> bool;

    /// Makes cycle collections more frequent as the heap's growth approaches `byte_count`.
    pub fn JS_SetRemainingHeapBytes(context: *mut JSContext, byte_count: usize);

    /// Returns the current async context. It is initially `undefined`, and each job sets it to its own.
    pub fn JS_GetAsyncContext(context: *mut JSContext) -> JSValue;

    /// Sets the async context, which the jobs and promise reactions that are created from now on inherit.
    pub fn JS_SetAsyncContext(context: *mut JSContext, async_context: JSValue);

    /// Returns the async context of the first pending job, or `null` if there is no job.
    pub fn JS_GetNextAsyncContext(context: *mut JSContext) -> JSValue;

    /// Returns the number of jobs that were enqueued since the runtime was created.
    pub fn JS_GetEnqueuedJobCount(context: *mut JSContext) -> u64;

    /// Returns an array with the async contexts of up to `job_count` pending jobs, the most recent first.
    pub fn JS_GetLastAsyncContexts(context: *mut JSContext, job_count: u64) -> JSValue;

    /// Frees the first pending job without running it. Each promise that thereby loses its last resolving function
    /// is rejected with `reason`, and counts as handled.
    pub fn JS_DiscardPendingJob(context: *mut JSContext, reason: JSValue);

    /// Removes the first pending job, and returns a function that runs it in the caller's async context. That
    /// function must be called at most once.
    pub fn JS_TakePendingJob(context: *mut JSContext) -> JSValue;

    /// Makes [`JS_GetUnresolvedPromiseCount`] and [`JS_HasNewFunctions`] ignore the objects that exist now.
    pub fn JS_ResetUnresolvedPromiseCount(context: *mut JSContext);

    /// Returns the number of promises that were created since the last reset and can still be resolved.
    pub fn JS_GetUnresolvedPromiseCount(context: *mut JSContext) -> u32;

    /// Returns whether a function or generator that was created since the last reset may still be alive. If the heap
    /// is smaller than `max_collected_heap_bytes`, it collects reference cycles before it returns true.
    pub fn JS_HasNewFunctions(context: *mut JSContext, max_collected_heap_bytes: usize) -> bool;

    /// Returns an array of the live functions and generators that were created since the last reset. One that was
    /// created while 64 others were alive is *untracked*, and is left out.
    pub fn JS_GetNewFunctions(context: *mut JSContext) -> JSValue;

    /// Returns whether an untracked function was created since the last reset.
    pub fn JS_HasUntrackedFunctions(context: *mut JSContext) -> bool;

    /// Sets `is_reachable[i]` to whether element `i` of the array `targets` is reachable other than through `targets` or
    /// an element of the array `excluded`. One further flag receives the same for any untracked function. It runs a
    /// garbage collection, unless the heap has at least `max_heap_bytes`: it then leaves `is_reachable` unchanged.
    pub fn JS_FindReachable(
        context: *mut JSContext,
        targets: JSValue,
        excluded: JSValue,
        max_heap_bytes: usize,
        is_reachable: *mut bool,
    );

    /// Returns a hash of all that `root` refers to, except module-level variables, and the objects that are in the array
    /// `excluded` or directly inherit from one of those. It is a sum modulo 2^52, with a term for each object and each
    /// property. A property of `root` with the value `undefined` has no term, and only the key order of `root` is ignored.
    /// `hash_native_state` receives each object of a class that the embedder has registered.
    /// Returns NaN if there is an iterator, or more than 16,384 values (65,536 if `is_large`); 64 bytes of a string or buffer
    /// count as a value.
    /// A prototype is covered only if it is *local*: created after the first reset, while function tracking was not paused.
    pub fn JS_HashObjectGraph(
        context: *mut JSContext,
        root: JSValue,
        excluded: JSValue,
        hash_native_state: unsafe extern "C" fn(JSValue) -> u64,
        is_large: bool,
    ) -> f64;

    /// Sets `hash` like [`JS_HashObjectGraph`], and returns a record of the state of the local objects that it covers.
    pub fn JS_SnapshotObjectGraph(
        context: *mut JSContext,
        root: JSValue,
        excluded: JSValue,
        hash_native_state: unsafe extern "C" fn(JSValue) -> u64,
        hash: &mut f64,
    ) -> JSValue;

    /// Restores the properties, elements, `Map` and `Set` entries, closure variables, bytes and dates in `snapshot`, which
    /// must be an unchanged result of [`JS_SnapshotObjectGraph`]. A promise becomes pending again, without its earlier
    /// reactions, if `snapshot` has one of its resolving functions. Only the hash tells whether another change remains.
    /// Returns 1, or -1 if it throws. Returns 0, and changes nothing, if `snapshot` has an element of the array `forbidden`
    /// or an object with an irreversible change, such as a frozen one. It runs no JavaScript.
    pub fn JS_RestoreObjectGraph(context: *mut JSContext, snapshot: JSValue, forbidden: JSValue) -> c_int;

    /// Returns an array of the promises that the fulfillment of the promise `source`, or a call of the function `source`,
    /// can settle directly: through `then`, an `await`, or a resolving function in a closure variable.
    /// `includes_aggregates` adds the results of `Promise.all` and `Promise.allSettled` that wait for `source`.
    pub fn JS_GetDependentPromises(
        context: *mut JSContext,
        source: JSValue,
        includes_aggregates: bool,
    ) -> JSValue;

    /// Empties the list of [`JS_GetFulfilledPromises`], and resets [`JS_GetFulfillmentCount`].
    pub fn JS_ClearFulfilledPromises(context: *mut JSContext);

    /// Returns the number of promises that were added to the list of [`JS_GetFulfilledPromises`].
    pub fn JS_GetFulfillmentCount(context: *mut JSContext) -> u32;

    /// Returns an array of the live, unguarded promises that code with an async context has fulfilled since
    /// [`JS_GetFulfillmentCount`] was `first_index`. It omits a [new](JS_IsNewPromise) one that the same context has created.
    pub fn JS_GetFulfilledPromises(context: *mut JSContext, first_index: u32) -> JSValue;

    /// Returns the async context that has created `promise`, which must be pending or from [`JS_GetFulfilledPromises`].
    pub fn JS_GetPromiseCreator(promise: JSValue) -> JSValue;

    /// Returns the promise of `resolve_function`, or `undefined` if that is no resolve function or would have no effect.
    pub fn JS_GetUnresolvedPromise(resolve_function: JSValue) -> JSValue;

    /// Returns whether `promise` was created since the last [`JS_ResetUnresolvedPromiseCount`].
    pub fn JS_IsNewPromise(context: *mut JSContext, promise: JSValue) -> bool;

    /// From now on, a job that calls `guard` precedes each job for the fulfillment of `promise`, with the same async
    /// context. A promise that [`JS_RestoreObjectGraph`] makes pending again loses its guard.
    pub fn JS_GuardPromise(context: *mut JSContext, promise: JSValue, guard: JSValue);

    /// [`JS_HasNewFunctions`] ignores what is created while `is_paused` is set. Returns the previous setting.
    pub fn JS_PauseFunctionTracking(context: *mut JSContext, is_paused: bool) -> bool;

    /// Gives `owner` to the functions that are created from now on, while function tracking is not paused. 0 means none.
    pub fn JS_SetFunctionOwner(context: *mut JSContext, owner: u32);

    /// Returns, once each, the functions and generators that have run under another owner than their own, and then
    /// `undefined`. Sets `owner` to their own, and `is_untracked` if [`JS_GetNewFunctions`] had no space for them.
    pub fn JS_TakeForeignFunction(
        context: *mut JSContext,
        owner: &mut u32,
        is_untracked: &mut bool,
    ) -> JSValue;

    /// Visits the whole heap, and revokes the functions of `owners` for which [`JS_GetNewFunctions`] had no space.
    pub fn JS_RevokeUntrackedFunctions(context: *mut JSContext, owners: *const u32, owner_count: usize);

    /// Marks a function or generator as revoked. It still runs, and the functions that it creates are revoked too.
    pub fn JS_RevokeFunction(context: *mut JSContext, function: JSValue);

    /// Returns whether a revoked function or generator is running, or a job or promise reaction that descends from one.
    pub fn JS_MayRunRevokedCode(context: *mut JSContext) -> bool;

    /// Does what `then` does with the two `callbacks`, but derives no promise, and so ignores their exceptions. Returns -1
    /// if it throws.
    pub fn JS_AddPromiseReactions(
        context: *mut JSContext,
        promise: JSValue,
        callbacks: &[JSValue; 2],
    ) -> c_int;

    /// Makes `Date` read the Unix time from `get_time_ms`.
    pub fn JS_SetClock(context: *mut JSContext, get_time_ms: extern "C" fn() -> i64);

    /// Returns the characters of `value` and sets `length`, if `value` is a flat string with one byte per character.
    /// Otherwise it returns null.
    pub fn JS_GetLatin1Bytes(value: JSValue, length: &mut usize) -> *const u8;

    /// `object` must be an object.
    pub fn JS_GetReferenceCount(object: JSValue) -> c_int;

    /// Returns whether `value` is an ordinary object that inherits directly from `Object.prototype`.
    pub fn JS_IsPlainObject(context: *mut JSContext, value: JSValue) -> bool;

    /// Writes the key and the value of each enumerable string property of a plain object to `output`, and returns the
    /// number of values written. Returns -1, and writes nothing, if `value` is no plain object, has a getter, an integer
    /// key or `toJSON`, or may need more than `capacity` values.
    pub fn JS_GetJsonProperties(
        context: *mut JSContext,
        value: JSValue,
        output: *mut JSValue,
        capacity: c_int,
    ) -> c_int;
}
