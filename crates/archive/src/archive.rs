//! One node's handle on the object store.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use pindb_transport::{Environment, TaskScope};

use crate::ArchiveConfig;
use crate::store::hedging::LatencyEstimate;
use crate::store::manifests::ManifestCache;

/// Cheap to clone. Its methods are defined in the modules that implement them.
#[derive(Clone)]
pub struct Archive {
    pub(crate) shared: Arc<SharedState>,
}

pub(crate) struct SharedState {
    pub store: Arc<dyn ObjectStore>,
    pub config: ArchiveConfig,
    pub environment: Arc<dyn Environment>,
    #[expect(dead_code)]
    pub tasks: TaskScope,
    pub get_latency: LatencyEstimate,
    pub put_latency: LatencyEstimate,
    pub manifests: ManifestCache,
}

impl Archive {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        config: ArchiveConfig,
        environment: Arc<dyn Environment>,
        tasks: TaskScope,
    ) -> Self {
        let shared = SharedState {
            get_latency: LatencyEstimate::default(),
            put_latency: LatencyEstimate::default(),
            manifests: ManifestCache::default(),
            store,
            config,
            environment,
            tasks,
        };
        Self { shared: Arc::new(shared) }
    }

    pub fn config(&self) -> &ArchiveConfig {
        &self.shared.config
    }

    pub(crate) fn get_monotonic_time(&self) -> Duration {
        self.shared.environment.get_monotonic_time()
    }

    pub(crate) fn generate_random(&self) -> u64 {
        self.shared.environment.generate_random()
    }

    /// A random factor from 0.75 to 1.25.
    pub(crate) fn generate_jitter(&self) -> f64 {
        0.75 + (self.generate_random() % 1024) as f64 / 2048.0
    }
}
