//! Manifests, segments, checkpoints, restore and garbage collection in the object store.
