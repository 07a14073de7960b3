//! The applications that are embedded in the binary.

use std::io::Write;
use std::path::Path;

use crate::{Bundle, BundleError, bundle_application};

macro_rules! include_files {
    ($directory:literal: $($name:literal)*) => {
        &[$(($name, include_str!(concat!($directory, $name)))),*]
    };
}

const EXAMPLE_FILES: &[(&str, &str)] = include_files!(
    "../../../examples/marisol-fares/": "pindb.toml" "index.ts" "fare-bucket.ts" "flight.ts" "itinerary.ts"
    "passenger.ts" "route.ts" "storefront.ts" "validation.ts" "worker/api.ts" "worker/http.ts" "worker/router.ts"
    "worker/tokens.ts" "page/index.html" "page/api.js" "page/main.js" "page/seat-map.js" "page/style.css"
);

const STARTER_FILES: &[(&str, &str)] = &[
    ("pindb.toml", include_str!("../../../examples/starter/pindb.toml")),
    ("index.ts", include_str!("../../../examples/starter/index.ts")),
    ("tsconfig.json", include_str!("../types/tsconfig.application.json")),
    ("pindb.d.ts", include_str!("../types/pindb.d.ts")),
];

const IGNORED_PATHS: [&str; 3] = [".pindb", "node_modules", "secrets.toml"];

/// Bundles the Marisol Fares example.
pub fn bundle_example() -> Result<Bundle, BundleError> {
    let directory = tempfile::tempdir().map_err(BundleError::wrap_io(&std::env::temp_dir()))?;
    write_new_files(directory.path(), EXAMPLE_FILES)?;
    bundle_application(directory.path())
}

/// Writes a new application with one entity class into `directory`. It overwrites nothing, and appends to an
/// existing `.gitignore`.
pub fn create_application(directory: &Path) -> Result<(), BundleError> {
    write_new_files(directory, STARTER_FILES)?;
    let path = directory.join(".gitignore");
    let append_patterns = || {
        let mut file = std::fs::File::options().create(true).append(true).open(&path)?;
        let separator = if file.metadata()?.len() == 0 { "" } else { "\n" };
        writeln!(file, "{separator}{}", IGNORED_PATHS.join("\n"))
    };
    append_patterns().map_err(BundleError::wrap_io(&path))
}

fn write_new_files(directory: &Path, files: &[(&str, &str)]) -> Result<(), BundleError> {
    if let Some(path) = files.iter().map(|(name, _)| directory.join(name)).find(|path| path.exists()) {
        return Err(BundleError::AlreadyExists(path));
    }
    files.iter().try_for_each(|(name, contents)| {
        let path = directory.join(name);
        let parent = path.parent().unwrap_or(directory);
        std::fs::create_dir_all(parent).map_err(BundleError::wrap_io(parent))?;
        std::fs::write(&path, contents).map_err(BundleError::wrap_io(&path))
    })
}
