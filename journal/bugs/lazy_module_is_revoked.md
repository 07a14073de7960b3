# A lazily loaded module was revoked

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** A keyed long poll loaded a module with `import()` or `require`, and its entity moved. Other entities that wrote through the module got 503.
- **Cause:** The module's functions counted as those of the call.
- **Fix:** The tracking of functions pauses while `import()` links a module, while the body of a module runs, also after a top-level `await`, and during `require`.
- **Tried:** Pausing again in each nested `require` lowered the longest chain of modules from about 350 to 180. `chain_of_250_commonjs_modules_loads` guards that.
- **Still open:** A function that an async helper of top-level code creates after its own `await` counts as [a cached function](cached_function_prevents_retry.md).
- **Test:** `functions_of_a_lazily_loaded_module_do_not_belong_to_the_call_that_loads_it`.
