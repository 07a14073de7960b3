# An object that grew past the heap limit crashed its node

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Adding properties until `javascript.max_heap_mib` was reached ended the process with SIGSEGV.
- **Cause:** `resize_properties` unlinks the shape before it reallocates. The allocator refused, and creating the out-of-memory error started a collection, which followed the broken list.
- **Fix:** Patch 46 starts no collection while that error is created. Failing each allocation of sample programs in turn showed more callers that ignored a failure; they now throw. The compiler survives almost no failure, so the allocator grants its request and the compiler throws at its next token.
- **Test:** `no_allocation_failure_crashes_the_engine` in crates/javascript/tests/javascript/allocation_failures.rs; the case `growing_object_crashes_node`.
