//! Hashing for a table whose keys clients choose, and whose order a simulation must be able to replay.

use std::hash::{BuildHasher, DefaultHasher, Hasher};

use pindb_executor::Environment;

/// The standard hasher, with a secret from the [`Environment`] instead of the operating system.
#[derive(Clone)]
pub(crate) struct SeededHasher(DefaultHasher);

impl SeededHasher {
    pub fn new(environment: &dyn Environment) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(environment.generate_random());
        hasher.write_u64(environment.generate_random());
        Self(hasher)
    }
}

impl BuildHasher for SeededHasher {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        self.0.clone()
    }
}
