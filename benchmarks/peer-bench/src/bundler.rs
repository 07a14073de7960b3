//! Bundles a peer's JavaScript program with the example's code.

use std::path::Path;
use std::process::Command;

use crate::Options;
use crate::processes::run_to_completion;

/// `entry_path` is relative to this crate. The runtime.js beside it replaces "pindb:runtime".
pub fn bundle_program(
    options: &Options,
    entry_path: &str,
    external_module: &str,
    output_path: &Path,
) -> anyhow::Result<()> {
    let entry_path = Path::new(env!("CARGO_MANIFEST_DIR")).join(entry_path);
    run_to_completion(Command::new(options.npm_bin.join("esbuild")).arg(&entry_path).args([
        &format!("--alias:pindb:runtime={}", entry_path.with_file_name("runtime.js").display()),
        &format!("--outfile={}", output_path.display()),
        &format!("--external:{external_module}"),
        "--bundle",
        "--format=esm",
    ]))
}
