# The TypeScript client misencoded the result of `toJSON`

- **Found by:** the model that examined a tester's lead, that an object with the property `isLosslessNumber` is misencoded. That lead is wrong for
  lossless-json 4.3.4, the oldest version that the client accepts, which marks its numbers with a symbol.
- **Symptom:** If an argument's `toJSON` returned an infinity or NaN, the method received `null`. A `Uint8Array` became an object with index keys, and a `Map` became `{}`.
- **Cause:** Unlike `JSON.stringify`, lossless-json calls `toJSON` after the replacer.
- **Fix:** The replacer calls `toJSON`, and encodes the result.
- **Test:** `clients/typescript/test/json.test.ts`, which also covers the lead.
- **Regression:** The first fix also called `toJSON` on the result, which never ended for an array that returns its own class (`array_subclass_overflows_to_json`, by a model that had not written it). It is now called once.
