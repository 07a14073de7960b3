# Valid imports did not load

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Packages named like Node.js modules, JSON imported from CommonJS, and two `export *` paths to one binding were refused, and CommonJS modules ran out of order.
- **Cause:** The resolver checked built-in names first, the module table omitted CommonJS importers, and the engine compared re-exports without resolving them.
- **Fix:** Each is corrected where it arose; patch 44 has the engine's part.
- **Test:** `valid_imports_load` in crates/javascript/tests/javascript/modules.rs; the case `valid_imports_are_refused`.
