# Deep equality accepts different values

- **Found by:** a model that tested the web and Node.js APIs and had not written it.
- **Symptom:** `isDeepStrictEqual` was true for different keys and promises, and matched a hidden property with an enumerable one.
- **Cause:** State outside enumerable properties was compared only for some classes.
- **Fix:** Keys compare their material, errors their `errors`, and typed arrays their named properties. A promise or weak collection equals only itself.
- **Test:** `observeHiddenDifferences` and `observeOpaqueObjects` in `node-apis.test.ts`
