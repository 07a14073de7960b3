# TypeScript programs computed other values than with tsc

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Exported namespace variables were not shared, and class fields ignored `useDefineForClassFields`.
- **Cause:** The transformer ran with default options, and its warnings about unsupported namespaces were dropped.
- **Fix:** The bundler reads the class field settings from tsconfig.json, and rewrites references to namespace members.
- **Test:** `namespace_members_are_shared` and `class_fields_follow_tsconfig` in crates/javascript/tests/javascript/modules.rs; the case `typescript_compiles_to_wrong_values`.
