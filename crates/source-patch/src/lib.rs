//! Lets a build script replace one C file of a dependency with a patched copy.
//!
//! The patched object file is linked whole, before the dependency's archive. It defines every symbol of the original
//! object file, so the linker never extracts that one. If it did, the link would fail with duplicate symbols.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::{env, fs};

pub type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Applies the package's `patches/*.patch`, in the order of their names, to a copy of `file_name` in
/// `source_directory`. Returns the build of that copy, to which the caller adds its options.
pub fn create_patched_build(source_directory: &Path, file_name: &str) -> Result<cc::Build> {
    println!("cargo::rerun-if-changed=patches");
    let mut source = fs::read_to_string(source_directory.join(file_name))?;
    let mut patch_paths =
        fs::read_dir("patches")?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    patch_paths.retain(|path| path.extension().is_some_and(|extension| extension == "patch"));
    patch_paths.sort();
    for path in patch_paths {
        source = apply_patch(&source, &path)
            .map_err(|error| format!("cannot apply {} to {file_name}: {error}", path.display()))?;
    }

    let patched_path = PathBuf::from(env::var("OUT_DIR")?).join(file_name);
    fs::write(&patched_path, source)?;
    let mut build = cc::Build::new();
    build.file(patched_path).include(source_directory).warnings(false).link_lib_modifier("+whole-archive");
    Ok(build)
}

fn apply_patch(source: &str, patch_path: &Path) -> Result<String> {
    let text = fs::read_to_string(patch_path)?.replace("\r\n", "\n");
    Ok(diffy::apply(source, &diffy::Patch::from_str(&text)?)?)
}
