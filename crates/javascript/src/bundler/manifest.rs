//! `pindb.toml` and `secrets.toml`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::{BundleError, read_text_file};

const MANIFEST_FILE_NAME: &str = "pindb.toml";
const SECRETS_FILE_NAME: &str = "secrets.toml";
const FORMAT_VERSION: u32 = 1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Manifest {
    format_version: Option<u32>,
    pub main: PathBuf,
    #[serde(default)]
    pub vars: BTreeMap<String, serde_json::Value>,
    #[serde(default)]
    pub bindings: BTreeMap<String, String>,
}

impl Manifest {
    pub fn load(root: &Path, input_paths: &mut Vec<PathBuf>) -> Result<Self, BundleError> {
        let path = root.join(MANIFEST_FILE_NAME);
        let reject = |message: String| BundleError::Manifest { path: path.clone(), message };
        let manifest: Self = toml::from_str(&read_text_file(&path, input_paths)?)
            .map_err(|error| reject(error.to_string()))?;
        if let Some(version) = manifest.format_version.filter(|version| *version > FORMAT_VERSION) {
            return Err(reject(format!("format_version {version} is newer than this program")));
        }
        Ok(manifest)
    }
}

/// Reads the secrets for a local cluster from `secrets.toml` in `directory`, if there is one, and appends its path
/// to `input_paths`. They are never part of a bundle.
pub fn load_development_secrets(
    directory: &Path,
    input_paths: &mut Vec<PathBuf>,
) -> Result<BTreeMap<String, String>, BundleError> {
    let text = match read_text_file(&directory.join(SECRETS_FILE_NAME), input_paths) {
        Err(BundleError::Io { error, .. }) if error.kind() == std::io::ErrorKind::NotFound => {
            return Ok(BTreeMap::new());
        }
        result => result?,
    };
    // The parser's own message would quote the secret.
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start as u32);
        BundleError::at_offset(
            SECRETS_FILE_NAME,
            &text,
            offset,
            "expected a line of the form NAME = \"value\"".to_owned(),
        )
    })
}
