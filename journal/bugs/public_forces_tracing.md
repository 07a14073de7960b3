# The public can force tracing

- **Found by:** a model that listed the open bugs from the manual.
- **Symptom:** Every request to the Worker with a sampled `traceparent` was traced, whatever `tracing.sample_fraction` was.
- **Cause:** The Worker trusted the header like the API does.
- **Fix:** A node follows 100 such headers a second, and applies the fraction to the rest. Applying it to all would have multiplied it with a trusted proxy's own fraction.
- **Test:** `the public can force at most 100 traces a second` in tracing.test.ts.
