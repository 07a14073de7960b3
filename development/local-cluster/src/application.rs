//! The application that a local cluster runs, and the detection of changes to its files.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pindb_javascript::{
    Bundle, BundleError, bundle_application_with_inputs, bundle_example, load_development_secrets,
};

/// The inputs are known exactly, so polling them is cheap. It also works on file systems without notifications.
const POLL_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Clone, PartialEq)]
pub struct LocalApplication {
    pub bundle: Bundle,
    pub secrets: BTreeMap<String, String>,
}

/// The inode, the size and the change time of a file, if it exists.
type FileVersion = Option<(u64, u64, i64, i64)>;

pub struct ApplicationSource {
    /// `None` selects the built-in example.
    directory: Option<PathBuf>,
    /// They replace the secrets of the directory.
    secret_overrides: BTreeMap<String, String>,
    input_paths: Vec<PathBuf>,
    last_result: Option<Result<LocalApplication, String>>,
}

impl ApplicationSource {
    pub fn new(directory: Option<PathBuf>) -> Self {
        Self { directory, secret_overrides: BTreeMap::new(), input_paths: Vec::new(), last_result: None }
    }

    pub fn with_secrets(self, secret_overrides: BTreeMap<String, String>) -> Self {
        Self { secret_overrides, ..self }
    }

    pub fn load_application(&mut self) -> Result<LocalApplication, BundleError> {
        let result = self.read_files();
        self.last_result = Some(result.as_ref().cloned().map_err(BundleError::to_string));
        result
    }

    /// Waits until `load_application` would return something other than it last did.
    pub async fn wait_for_change(&mut self) {
        // The files are compared once in any case, because one may have changed since it was read.
        let mut compared_versions = Vec::new();
        let mut previous_versions = Vec::new();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let versions: Vec<FileVersion> = self.input_paths.iter().map(|path| read_version(path)).collect();
            // An editor may still be writing.
            if std::mem::replace(&mut previous_versions, versions.clone()) != versions {
                continue;
            }
            // After an error, the fix may be a file that is not yet an input.
            if versions != compared_versions || matches!(self.last_result, Some(Err(_))) {
                compared_versions = versions;
                if Some(self.read_files().map_err(|error| error.to_string())) != self.last_result {
                    return;
                }
            }
        }
    }

    fn read_files(&mut self) -> Result<LocalApplication, BundleError> {
        self.input_paths.clear();
        let mut application = match &self.directory {
            None => LocalApplication { bundle: bundle_example()?, secrets: BTreeMap::new() },
            Some(directory) => LocalApplication {
                bundle: bundle_application_with_inputs(directory, &mut self.input_paths)?,
                secrets: load_development_secrets(directory, &mut self.input_paths)?,
            },
        };
        application.secrets.extend(self.secret_overrides.clone());
        Ok(application)
    }
}

fn read_version(path: &Path) -> FileVersion {
    path.metadata()
        .ok()
        .map(|metadata| (metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec()))
}
