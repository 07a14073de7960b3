//! Links the functions in `src/hot-functions.txt` next to each other, in optimized builds.
//!
//! A call runs about 2,000 functions, mostly once. Scattered over the binary, they cost TLB misses that take a tenth of
//! a turn with cold caches (journal/call-cost.md). A listed function that no longer exists is ignored.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const FUNCTION_LIST_PATH: &str = "src/hot-functions.txt";

/// Links an empty program with the build's linker, since some linkers reject `INSERT` in a linker script.
fn can_link_with(link_argument: &str, output_directory: &Path) -> Result<bool> {
    let source_path = output_directory.join("linker_probe.rs");
    fs::write(&source_path, "fn main() {}")?;
    let output = Command::new(env::var("RUSTC")?)
        .args(env::var("CARGO_ENCODED_RUSTFLAGS")?.split_terminator('\x1f'))
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .args([&format!("-Clink-arg={link_argument}"), "--target", &env::var("TARGET")?, "--out-dir"])
        .args([output_directory, &source_path])
        .output()?;
    Ok(output.status.success())
}

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed={FUNCTION_LIST_PATH}");
    if env::var("PROFILE")? != "release" {
        return Ok(());
    }
    let function_list = fs::read_to_string(FUNCTION_LIST_PATH)?;
    let patterns: Vec<_> = function_list.lines().filter(|line| !line.starts_with('#')).collect();
    let sections = patterns.join(" .text.");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let script_path = output_directory.join("hot-functions.ld");
    fs::write(
        &script_path,
        format!("SECTIONS {{ .text.hot : {{ *(.text.{sections}) }} }} INSERT BEFORE .text;\n"),
    )?;
    let link_argument = format!("-T{}", script_path.display());
    if can_link_with(&link_argument, &output_directory)? {
        println!("cargo::rustc-link-arg-bins={link_argument}");
    }
    Ok(())
}
