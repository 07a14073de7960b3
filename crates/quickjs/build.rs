//! Compiles a patched copy of the `quickjs.c` in `rquickjs-sys`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use pindb_source_patch::{Result, create_patched_build};

const SOURCE_PACKAGE: &str = "rquickjs-sys";

/// The engine's other files. The workspace's profiles build `SOURCE_PACKAGE` without optimization, so that
/// `quickjs.c` is optimized only once, and none of its object files may be linked.
const UNPATCHED_FILES: [&str; 3] = ["dtoa.c", "libregexp.c", "libunicode.c"];

fn main() -> Result<()> {
    let scratch_directory = PathBuf::from(env::var("OUT_DIR")?).join("locator");
    let source_directory = locate_package(&scratch_directory)?.join("quickjs");
    create_patched_build(&source_directory, "quickjs.c")?
        .files(UNPATCHED_FILES.map(|file_name| source_directory.join(file_name)))
        .define("_GNU_SOURCE", None)
        .define("NDEBUG", None)
        // Without this, GCC inlines no exported function, not even the one that drops a reference.
        .flag_if_supported("-fno-semantic-interposition")
        .try_compile("quickjs_patched")?;
    Ok(())
}

/// Returns the directory into which Cargo has unpacked `SOURCE_PACKAGE`.
///
/// The workspace's own metadata would need packages that a build does not download, such as development
/// dependencies. So this queries a package in `scratch_directory` that has no other dependency.
fn locate_package(scratch_directory: &Path) -> Result<PathBuf> {
    let dependency = (include_str!("Cargo.toml").lines())
        .find(|line| line.starts_with(SOURCE_PACKAGE))
        .ok_or(format!("Cargo.toml does not list {SOURCE_PACKAGE}"))?;
    let manifest_path = scratch_directory.join("Cargo.toml");
    // An earlier build's lock file may name versions that are no longer in Cargo's cache.
    if scratch_directory.exists() {
        fs::remove_dir_all(scratch_directory)?;
    }
    fs::create_dir_all(scratch_directory.join("src"))?;
    fs::write(scratch_directory.join("src/lib.rs"), "")?;
    fs::write(
        &manifest_path,
        format!(
            "[package]\nname = \"locator\"\nedition = \"2024\"\n[workspace]\n[dependencies]\n{dependency}\n"
        ),
    )?;
    let output = Command::new(env::var("CARGO")?)
        .args(["metadata", "--format-version=1", "--offline", "--filter-platform", &env::var("TARGET")?])
        .arg("--manifest-path")
        .arg(manifest_path)
        .output()?;
    if !output.status.success() {
        return Err(format!("cargo metadata failed: {}", String::from_utf8_lossy(&output.stderr)).into());
    }
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let directory = (metadata["packages"].as_array().into_iter().flatten())
        .find(|package| package["name"] == SOURCE_PACKAGE)
        .and_then(|package| Path::new(package["manifest_path"].as_str()?).parent());
    Ok(directory.ok_or(format!("cargo metadata does not list {SOURCE_PACKAGE}"))?.to_owned())
}
