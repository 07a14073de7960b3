//! `pindb init`: creates an application with one test.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use include_dir::{Dir, include_dir};
use serde_json::{Value, json};

/// The test's fixture must match this binary, so the application gets a copy of the client's package.
static CLIENT_SOURCES: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/clients/typescript/src");
static TEST_FILES: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/examples/starter/test");
const CLIENT_MANIFEST: &str = include_str!("../clients/typescript/package.json");
const CLIENT_DIRECTORY: &str = "pindb-client";
const TEST_COMMAND: &str = "node --import tsx --test test/*.test.mts";

#[derive(clap::Args)]
pub struct Arguments {
    /// The application's directory, which is created if it does not exist
    #[arg(default_value = ".")]
    directory: PathBuf,
}

fn extract_files(files: &Dir<'_>, directory: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    files.extract(directory)
}

/// Returns whether it has written the application's `package.json`, which an existing one prevents.
fn write_test_files(directory: &Path) -> anyhow::Result<bool> {
    // The copy exports its sources, which a test runner compiles.
    let source_manifest = CLIENT_MANIFEST.replace("./dist/", "./src/").replace(".d.ts\"", ".ts\"");
    let mut manifest: Value = serde_json::from_str(&source_manifest.replace(".js\"", ".ts\""))?;
    let versions = manifest["devDependencies"].take();
    if let Some(fields) = manifest.as_object_mut() {
        fields.retain(|name, _| !["devDependencies", "files", "scripts"].contains(&name.as_str()));
    }
    let client_directory = directory.join(CLIENT_DIRECTORY);
    extract_files(&CLIENT_SOURCES, &client_directory.join("src"))?;
    std::fs::write(client_directory.join("package.json"), format!("{manifest:#}\n"))?;
    extract_files(&TEST_FILES, &directory.join("test"))?;

    let manifest_path = directory.join("package.json");
    if manifest_path.exists() {
        return Ok(false);
    }
    let manifest = json!({
        "private": true,
        "scripts": { "test": TEST_COMMAND },
        "devDependencies": {
            "@pindb/client": format!("file:{CLIENT_DIRECTORY}"),
            "@types/node": versions["@types/node"],
            "tsx": versions["tsx"],
        },
    });
    std::fs::write(manifest_path, format!("{manifest:#}\n"))?;
    Ok(true)
}

pub async fn run(Arguments { directory }: Arguments) -> anyhow::Result<()> {
    let test_paths = TEST_FILES.files().map(|file| directory.join("test").join(file.path()));
    for path in test_paths.chain([directory.join(CLIENT_DIRECTORY)]) {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    pindb_javascript::create_application(&directory)?;
    let has_written_manifest = write_test_files(&directory)
        .with_context(|| format!("cannot write the test's files into {}", directory.display()))?;
    println!("Created an application. In its directory, run\n");
    println!("  pindb dev .\n");
    println!("and in a second terminal\n");
    println!("  pindb call Counter visits increment\n");
    println!("To run its test, with Node.js 20 or later:\n");
    match has_written_manifest {
        true => println!("  npm install && npm test"),
        false => println!("  npm install --save-dev ./{CLIENT_DIRECTORY} @types/node tsx && {TEST_COMMAND}"),
    }
    Ok(())
}
