# OpenTelemetry's variables kept a node from starting

- **Found by:** a model that tested tracing and had not written it.
- **Symptom:** Another sampler's argument or an endpoint without a scheme stopped the node, and a disabled SDK still exported.
- **Cause:** Four variables became strict settings, and those that give them their meaning were not read.
- **Fix:** Invalid values are logged and ignored. The sampler, the exporter and `OTEL_SDK_DISABLED` apply.
- **Test:** The tests in crates/node/src/tracing_variables.rs.
