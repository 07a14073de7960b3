# Values changed between CommonJS and ES modules

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** An .mjs file's default import was `exports.default` instead of `module.exports`, and `require` of an ES module saw stale values.
- **Cause:** `default` was unwrapped for every importer, and the namespace was copied once.
- **Fix:** The default import follows the importer's type, as in esbuild, and a required ES module has live bindings.
- **Test:** `default_import_of_commonjs_follows_the_importer_type` and `required_es_module_has_live_bindings` in crates/javascript/tests/javascript/modules.rs; the case `commonjs_interop_gives_wrong_values`.
