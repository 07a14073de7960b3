# `import()` hung after a top-level await

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** The import of a module whose dependencies had all been evaluated never resolved.
- **Cause:** A module that had waited for a dependency kept its `async_evaluation` flag after it had run.
- **Fix:** Patch 44 clears the flag.
- **Test:** `valid_imports_load` in crates/javascript/tests/javascript/modules.rs; the case `dynamic_import_hangs_after_top_level_await`.
