//! Collects the modules that an application's main module reaches.

mod analysis;
mod constructors;
mod decorators;
mod experimental_decorators;
mod initializers;
mod interop;
mod literal_keys;
mod manifest;
mod moved_initializers;
mod namespaces;
mod private_methods;
mod raw_templates;
mod transpile;
mod tsconfig;
mod unsupported_syntax;
mod wrangler;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use oxc_resolver::{ModuleType, ResolveError, ResolveOptions, Resolver};

use self::analysis::ImportKind;
use self::manifest::Manifest;
pub use self::manifest::load_development_secrets;
pub(crate) use self::transpile::{ClassFields, parse_script, strip_types};
use crate::builtins::{find_public_builtin, list_node_modules};
use crate::{Bundle, BundleModule, ModuleFormat};

/// The module for an import that a package's `browser` field maps to `false`.
const EMPTY_MODULE_NAME: &str = "(empty)";

/// Compiled decorators import their helpers from the bundle, so they depend on nothing in the node.
const DECORATORS_SPECIFIER: &str = "pindb:decorators";
const DECORATORS_MODULE_NAME: &str = "(decorators)";
const DECORATORS_SOURCE: &str = include_str!("../../builtins/bundled/decorators.ts");

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error("cannot access {}: {error}", path.display())]
    Io { path: PathBuf, error: std::io::Error },
    #[error("{}: {message}", path.display())]
    Manifest { path: PathBuf, message: String },
    #[error("{} already exists; nothing was written", .0.display())]
    AlreadyExists(PathBuf),
    /// `location` is a module name, followed by a line and a column if they are known.
    #[error("{location}: {message}")]
    Module { location: String, message: String },
}

impl BundleError {
    pub(crate) fn wrap_io(path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        move |error| Self::Io { path: path.to_owned(), error }
    }

    pub(crate) fn at_offset(module_name: &str, source: &str, offset: u32, message: String) -> Self {
        let preceding = source.get(..offset as usize).unwrap_or(source);
        let line = preceding.matches('\n').count() + 1;
        let column = preceding.chars().rev().take_while(|character| *character != '\n').count() + 1;
        Self::Module { location: format!("{module_name}:{line}:{column}"), message }
    }
}

/// Bundles the application whose `pindb.toml`, or else Wrangler's configuration, is in `directory`.
pub fn bundle_application(directory: &Path) -> Result<Bundle, BundleError> {
    bundle_application_with_inputs(directory, &mut Vec::new())
}

/// Like [`bundle_application`], and appends to `input_paths` each file that it tried to read.
pub fn bundle_application_with_inputs(
    directory: &Path,
    input_paths: &mut Vec<PathBuf>,
) -> Result<Bundle, BundleError> {
    let root = directory.canonicalize().map_err(BundleError::wrap_io(directory))?;
    let manifest = Manifest::load(&root, input_paths)?;
    let main_path = root.join(&manifest.main);
    let main_path = main_path.canonicalize().map_err(BundleError::wrap_io(&main_path))?;
    let import_resolver = Resolver::new(build_resolve_options("import", &["browser", "module", "main"]));
    let require_resolver =
        import_resolver.clone_with_options(build_resolve_options("require", &["browser", "main"]));
    // The compiler's output may lie beside the application's TypeScript, and be older.
    let source_resolver = import_resolver.clone_with_options(ResolveOptions {
        extensions: [".ts", ".js", ".mts", ".mjs", ".cjs", ".json"].map(str::to_owned).into(),
        ..import_resolver.options().clone()
    });

    let main = format_module_name(&root, &main_path);
    let mut modules = BTreeMap::new();
    let mut node_importers = Vec::new();
    let mut pending_paths = vec![main_path];
    while let Some(path) = pending_paths.pop() {
        let name = format_module_name(&root, &path);
        if modules.contains_key(&name) {
            continue;
        }
        let text = read_text_file(&path, input_paths)?;
        let (mut module, imports) = match manifest.is_text_module(&name) {
            true => transpile::convert_text(&text),
            false => transpile::convert_file(&name, &text, || {
                tsconfig::read_compiler_options(&import_resolver, &path, input_paths)
            })?,
        };
        if is_node_module(&import_resolver, &path) {
            node_importers.push(name.clone());
        }
        for import in imports {
            let resolver = match import.kind {
                ImportKind::Require => &require_resolver,
                _ if import.specifier.starts_with('.') && !name.contains("node_modules/") => &source_resolver,
                _ => &import_resolver,
            };
            let is_builtin = find_public_builtin(&import.specifier).is_some();
            // The application may have installed a package under the name of a Node.js module. A package means the module.
            if is_builtin && (import.specifier.contains(':') || name.contains("node_modules/")) {
                continue;
            }
            if import.specifier == DECORATORS_SPECIFIER {
                module.imports.insert(import.specifier, DECORATORS_MODULE_NAME.to_owned());
                if !modules.contains_key(DECORATORS_MODULE_NAME) {
                    let helpers =
                        strip_types(DECORATORS_MODULE_NAME, DECORATORS_SOURCE, ClassFields::Define)?;
                    modules.insert(DECORATORS_MODULE_NAME.to_owned(), helpers);
                }
                continue;
            }
            match resolver.resolve(path.parent().unwrap_or(&root), &import.specifier) {
                Ok(resolution) => {
                    let target = format_module_name(&root, resolution.path());
                    if target.ends_with(".wasm") {
                        let message = format!("{target} is WebAssembly, and pindb runs only JavaScript");
                        return Err(BundleError::at_offset(&name, &text, import.offset, message));
                    }
                    let is_text =
                        import.module_type.as_deref() == Some("text") && manifest.is_text_module(&target);
                    if !is_text && let Err(message) = unsupported_syntax::check_import_type(&import, &target)
                    {
                        return Err(BundleError::at_offset(&name, &text, import.offset, message));
                    }
                    if import.kind == ImportKind::Dynamic && module.format == ModuleFormat::CommonJs {
                        interop::add_dynamic_import(&mut modules, &target);
                    }
                    module.imports.insert(import.specifier, target);
                    pending_paths.push(resolution.into_path_buf());
                }
                Err(ResolveError::Ignored(_)) => {
                    module.imports.insert(import.specifier, EMPTY_MODULE_NAME.to_owned());
                    let empty_module =
                        BundleModule { format: ModuleFormat::CommonJs, ..BundleModule::default() };
                    modules.insert(EMPTY_MODULE_NAME.to_owned(), empty_module);
                }
                Err(_) if is_builtin => {}
                // Packages probe for optional dependencies inside `try`, so these fail only when they run.
                Err(_) if import.kind != ImportKind::Static && name.contains("node_modules/") => {}
                Err(error) => {
                    let message = describe_resolve_error(&import.specifier, &error);
                    return Err(BundleError::at_offset(&name, &text, import.offset, message));
                }
            }
        }
        modules.insert(name, module);
    }
    for importer in node_importers {
        interop::apply_node_interop(&mut modules, &importer);
    }
    Ok(Bundle {
        format_version: Bundle::UPLOAD_FORMAT_VERSION,
        main,
        modules,
        bindings: manifest.bindings,
        variables: manifest.vars,
        crons: manifest.triggers.crons,
    })
}

fn build_resolve_options(condition: &str, main_fields: &[&str]) -> ResolveOptions {
    let convert = |names: &[&str]| names.iter().map(|name| (*name).to_owned()).collect::<Vec<_>>();
    ResolveOptions {
        alias_fields: vec![convert(&["browser"])],
        condition_names: convert(&["pindb", "workerd", "worker", "browser", condition]),
        extension_alias: vec![
            (".js".to_owned(), convert(&[".js", ".ts"])),
            (".mjs".to_owned(), convert(&[".mjs", ".mts"])),
        ],
        extensions: convert(&[".js", ".ts", ".mjs", ".mts", ".cjs", ".json"]),
        main_fields: convert(main_fields),
        module_type: true,
        ..ResolveOptions::default()
    }
}

/// Whether Node.js runs the file as an ES module, because of its extension or its package's `type`.
fn is_node_module(resolver: &Resolver, path: &Path) -> bool {
    let resolution = resolver.resolve(path.parent().unwrap_or(path), &path.to_string_lossy());
    path.extension().is_some_and(|extension| extension != "ts")
        && resolution.is_ok_and(|resolution| resolution.module_type() == Some(ModuleType::Module))
}

fn describe_resolve_error(specifier: &str, error: &ResolveError) -> String {
    // An installed package or a `browser` field can replace a Node.js module that is absent.
    let node_resolver = Resolver::new(ResolveOptions { builtin_modules: true, ..ResolveOptions::default() });
    match error {
        _ if matches!(node_resolver.resolve("/", specifier), Err(ResolveError::Builtin { .. })) => {
            let names = list_node_modules().join(", ");
            format!("{specifier:?} is a Node.js module that pindb lacks; it has {names}")
        }
        ResolveError::NotFound(_) if !specifier.starts_with(['.', '/']) => {
            format!("cannot find the package {specifier:?}; install it with npm")
        }
        _ => format!("cannot resolve {specifier:?}: {error}"),
    }
}

/// Returns `path` relative to `root`. Both are canonical.
fn format_module_name(root: &Path, path: &Path) -> String {
    let format_from = |(depth, ancestor)| {
        Some("../".repeat(depth) + &path.strip_prefix::<&Path>(ancestor).ok()?.to_string_lossy())
    };
    root.ancestors().enumerate().find_map(format_from).unwrap_or_else(|| path.display().to_string())
}

fn read_text_file(path: &Path, input_paths: &mut Vec<PathBuf>) -> Result<String, BundleError> {
    input_paths.push(path.to_owned());
    let text = std::fs::read_to_string(path).map_err(BundleError::wrap_io(path))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
