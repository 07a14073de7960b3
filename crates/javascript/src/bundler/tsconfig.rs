//! Reads the options of tsconfig.json that affect the generated code.

use std::path::{Path, PathBuf};

use oxc_resolver::{ResolveOptions, Resolver};
use serde_json::{Map, Value};

use super::{BundleError, ClassFields, read_text_file};

const MAX_EXTENDS_DEPTH: usize = 32;

/// The options that a file's configuration sets before any file of it turns out to be unreadable.
#[derive(Default)]
pub(super) struct CompilerOptions {
    values: Map<String, Value>,
    /// It matters only to a module whose code depends on an option that is not in `values`.
    pub error: Option<BundleError>,
}

impl CompilerOptions {
    pub fn get_flag(&self, name: &str) -> Option<bool> {
        self.values.get(name)?.as_bool()
    }

    /// Follows `useDefineForClassFields`, or its default for the `target`.
    pub fn get_class_fields(&self) -> ClassFields {
        let edition = (self.values.get("target").and_then(Value::as_str))
            .and_then(|target| target.to_lowercase().strip_prefix("es")?.parse::<u32>().ok());
        let has_native_fields = edition.is_none_or(|edition| edition >= 2022);
        match (self.get_flag("useDefineForClassFields").unwrap_or(has_native_fields), has_native_fields) {
            (true, _) => ClassFields::Define,
            (false, true) => ClassFields::Assign,
            (false, false) => ClassFields::AssignAll,
        }
    }

    /// Whether an import stays, with the effects of its module, although none of its names is used as a value.
    pub fn keeps_unused_imports(&self) -> bool {
        ["verbatimModuleSyntax", "preserveValueImports"].iter().any(|name| self.get_flag(name) == Some(true))
    }
}

/// Reads the nearest tsconfig.json above `path`.
pub(super) fn read_compiler_options(
    resolver: &Resolver,
    path: &Path,
    input_paths: &mut Vec<PathBuf>,
) -> CompilerOptions {
    let directories = path.ancestors().skip(1).take_while(|directory| !directory.ends_with("node_modules"));
    let Some(config_path) =
        directories.map(|directory| directory.join("tsconfig.json")).find(|path| path.is_file())
    else {
        return CompilerOptions::default();
    };
    let resolver = resolver.clone_with_options(ResolveOptions {
        condition_names: ["node", "require", "types"].map(str::to_owned).into(),
        extensions: vec![".json".to_owned()],
        main_fields: vec!["tsconfig".to_owned()],
        main_files: vec!["tsconfig".to_owned()],
        ..ResolveOptions::default()
    });
    let mut values = Map::new();
    let error = add_compiler_options(&resolver, &config_path, 0, &mut values, input_paths).err();
    CompilerOptions { values, error }
}

/// Adds the options that `options` lacks from the file at `path`, and then from the files that it extends.
fn add_compiler_options(
    resolver: &Resolver,
    path: &Path,
    depth: usize,
    options: &mut Map<String, Value>,
    input_paths: &mut Vec<PathBuf>,
) -> Result<(), BundleError> {
    let reject = |message: String| BundleError::Manifest { path: path.to_owned(), message };
    if depth > MAX_EXTENDS_DEPTH {
        return Err(reject(format!("`extends` is circular, or more than {MAX_EXTENDS_DEPTH} files deep")));
    }
    let mut text = read_text_file(path, input_paths)?;
    json_strip_comments::strip(&mut text).map_err(|error| reject(error.to_string()))?;
    if text.trim().is_empty() {
        return Ok(());
    }
    // As in TypeScript, the last of two equal keys applies.
    let config: Value = serde_json::from_str(&text).map_err(|error| reject(error.to_string()))?;
    for (name, value) in config["compilerOptions"].as_object().into_iter().flatten() {
        options.entry(name).or_insert_with(|| value.clone());
    }
    let bases = config["extends"].as_array().map_or(std::slice::from_ref(&config["extends"]), Vec::as_slice);
    for specifier in bases.iter().rev().filter_map(Value::as_str) {
        let base = (resolver.resolve(path.parent().unwrap_or(path), specifier))
            .map_err(|error| reject(format!("cannot resolve {specifier:?} in `extends`: {error}")))?;
        add_compiler_options(resolver, base.path(), depth + 1, options, input_paths)?;
    }
    Ok(())
}
