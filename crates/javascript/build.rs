//! Lists the modules under `builtins/` for `src/builtins.rs`.

use std::error::Error;
use std::fmt::Write;
use std::path::Path;
use std::{env, fs};

fn main() -> Result<(), Box<dyn Error>> {
    let directory = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("builtins");
    println!("cargo::rerun-if-changed=builtins");
    let mut entries = String::new();
    for entry in walkdir::WalkDir::new(&directory).sort_by_file_name() {
        let entry = entry?;
        let name = entry.path().strip_prefix(&directory)?.to_str().ok_or("a path is not UTF-8")?;
        if (name.ends_with(".ts") || name.ends_with(".js")) && !name.ends_with(".d.ts") {
            let path = format!("concat!(env!(\"CARGO_MANIFEST_DIR\"), \"/builtins/{name}\")");
            writeln!(entries, "(\"pindb:builtins/{name}\", include_str!({path})),")?;
        }
    }
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("builtins.rs"), format!("&[{entries}]"))?)
}
