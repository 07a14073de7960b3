# zlib refused tuning options

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** `memLevel: 9`, `strategy: 3` and a `level` of `null` or `NaN` threw after the upgrade.
- **Cause:** [An earlier fix](zlib-ignores-options.md) refused each option that it could not apply.
- **Fix:** `memLevel` and `strategy` are ignored, since the output is valid without them. `null` and `NaN` select the default.
- **Test:** `tuning` in tests/applications/node-programs/apis/streams.ts.
