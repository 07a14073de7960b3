//! A pindb node: wiring, configuration, HTTP API and forwarding.
