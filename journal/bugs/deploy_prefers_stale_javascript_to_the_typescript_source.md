# A deploy prefers stale JavaScript to the TypeScript source

- **Found by:** a model that tested the JavaScript toolchain and had not written it.
- **Symptom:** `./fares` resolved to an old `fares.js` beside `fares.ts`.
- **Cause:** The resolver tried `.js` first for every importer.
- **Fix:** The application's relative imports try `.ts` first. Packages still prefer `.js`.
- **Test:** `only_the_application_prefers_typescript_to_the_javascript_beside_it`
