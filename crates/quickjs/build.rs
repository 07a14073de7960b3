//! Applies `patches/*.patch`, in the order of their names, to a copy of the `quickjs.c` in `rquickjs-sys`, and
//! compiles the result.
//!
//! The object file is linked whole, before the archive of `rquickjs-sys`. It defines every symbol of that archive's
//! `quickjs.o`, so the linker never extracts the unpatched one. If it did, the link would fail with duplicate symbols.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

const SOURCE_PACKAGE: &str = "rquickjs-sys";

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed=patches");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let source_directory = locate_package(&output_directory.join("locator"))?.join("quickjs");
    let mut source = fs::read_to_string(source_directory.join("quickjs.c"))?;

    let mut patch_paths =
        fs::read_dir("patches")?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    patch_paths.retain(|path| path.extension().is_some_and(|extension| extension == "patch"));
    patch_paths.sort();
    for path in patch_paths {
        source = apply_patch(&source, &path)
            .map_err(|error| format!("cannot apply {} to quickjs.c: {error}", path.display()))?;
    }

    let patched_path = output_directory.join("quickjs.c");
    fs::write(&patched_path, source)?;
    cc::Build::new()
        .file(patched_path)
        .include(source_directory)
        .define("_GNU_SOURCE", None)
        .define("NDEBUG", None)
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .try_compile("quickjs_patched")?;
    Ok(())
}

fn apply_patch(source: &str, patch_path: &Path) -> Result<String> {
    let text = fs::read_to_string(patch_path)?.replace("\r\n", "\n");
    Ok(diffy::apply(source, &diffy::Patch::from_str(&text)?)?)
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
