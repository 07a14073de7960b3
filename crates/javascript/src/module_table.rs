//! One application's modules: resolution, bytecode that all its isolates share, and source maps.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;
use std::sync::{Arc, OnceLock};

use oxc_sourcemap::{SourceMap, Token};
use rquickjs::loader::{ImportAttributes, Loader, Resolver};
use rquickjs::module::WriteOptions;
use rquickjs::{Ctx, Exception, Module};
use serde_json::Value;

use crate::builtins::{
    BUILTIN_PREFIX, COMMONJS_MODULE, find_builtin, find_node_module, find_public_builtin,
    resolve_builtin_import,
};
use crate::nesting::check_compilation;
use crate::{Bundle, BundleError, ModuleFormat};

/// Marks the ES module through which `import` reaches a CommonJS module.
const FACADE_PREFIX: &str = "pindb:facade/";
/// Marks a specifier that is a module's name, and so is neither resolved nor replaced by a facade.
pub(crate) const EXACT_NAME_PREFIX: &str = "pindb:exact/";

#[derive(Default)]
struct ModuleEntry {
    /// A facade's source is set once the names that it exports are known.
    source: OnceLock<String>,
    bytecode: OnceLock<Vec<u8>>,
    format: ModuleFormat,
    imports: BTreeMap<String, String>,
    /// Ordered by generated position.
    source_map_tokens: Vec<Token>,
}

#[derive(Clone)]
pub(crate) struct ModuleTable {
    entries: Arc<HashMap<String, ModuleEntry>>,
    /// Whether the application's modules are compiled even if they have bytecode, which lacks their source text.
    pub keeps_source_text: bool,
}

impl ModuleTable {
    pub fn new(bundle: &Bundle) -> Self {
        let mut entries = HashMap::new();
        for (name, module) in &bundle.modules {
            let source = match module.format {
                ModuleFormat::Module => module.source.clone(),
                ModuleFormat::CommonJs => {
                    entries.insert(format!("{FACADE_PREFIX}{name}"), ModuleEntry::default());
                    format!("export default function (exports, require, module) {{{}\n}}", module.source)
                }
            };
            let source_map =
                module.source_map.as_deref().and_then(|json| SourceMap::from_json_string(json).ok());
            let entry = ModuleEntry {
                source: source.into(),
                bytecode: OnceLock::new(),
                format: module.format,
                imports: module.imports.clone(),
                source_map_tokens: source_map.iter().flat_map(SourceMap::get_tokens).collect(),
            };
            entries.insert(name.clone(), entry);
        }
        Self { entries: Arc::new(entries), keeps_source_text: false }
    }

    /// Explains a failed load. QuickJS's own error does not tell deep nesting from a syntax error.
    pub fn find_compilation_error(&self) -> Option<BundleError> {
        let mut uncompiled = self.entries.iter().filter(|(_, entry)| entry.bytecode.get().is_none());
        uncompiled.find_map(|(name, entry)| check_compilation(name, entry.source.get()?).err())
    }

    pub fn is_commonjs(&self, name: &str) -> bool {
        self.entries.get(name).is_some_and(|entry| entry.format == ModuleFormat::CommonJs)
    }

    /// Lists the CommonJS modules that ES modules import.
    pub fn list_facade_targets(&self) -> BTreeSet<&str> {
        let importers = self.entries.values().filter(|entry| entry.format == ModuleFormat::Module);
        importers
            .flat_map(|entry| entry.imports.values())
            .map(String::as_str)
            .filter(|name| self.is_commonjs(name))
            .collect()
    }

    pub fn list_application_modules(&self) -> BTreeSet<&str> {
        self.entries.keys().map(String::as_str).filter(|name| !name.starts_with("pindb:")).collect()
    }

    /// Lists the application's ES modules.
    pub fn list_es_modules(&self) -> BTreeSet<&str> {
        self.list_application_modules().into_iter().filter(|name| !self.is_commonjs(name)).collect()
    }

    /// Returns the text that QuickJS compiles.
    pub fn get_source(&self, name: &str) -> Option<&str> {
        self.entries.get(name)?.source.get().map(String::as_str)
    }

    pub fn is_compilable(&self, name: &str) -> bool {
        self.entries.get(name).is_some_and(|entry| entry.bytecode.get().is_some())
            || self.get_source(name).is_some_and(|source| check_compilation(name, source).is_ok())
    }

    /// With `ignores_getter_errors`, an export whose getter throws is `undefined`, as in Node.js.
    pub fn define_facade(&self, name: &str, export_names: &[String], ignores_getter_errors: bool) {
        let mut source = format!(
            "import {{ getDefaultExport, requireModule }} from \"{EXACT_NAME_PREFIX}{COMMONJS_MODULE}\";\n\
             const exports = requireModule({});\n\
             export default getDefaultExport(exports);\n",
            Value::from(name)
        );
        let handler = if ignores_getter_errors { "catch {}" } else { "finally {}" };
        for (index, export_name) in export_names.iter().enumerate() {
            let literal = Value::from(export_name.as_str());
            writeln!(
                source,
                "let value{index}; try {{ value{index} = exports[{literal}]; }} {handler} export {{ value{index} as {literal} }};"
            )
            .expect("writing to a string succeeds");
        }
        self.entries[&format!("{FACADE_PREFIX}{name}")].source.get_or_init(|| source);
    }

    /// Makes each import of `name` throw, unless it has a facade. Its exports are unknown, so it must not succeed later.
    pub fn define_failing_facade(&self, name: &str) {
        let source = format!(
            "import {{ requireModule }} from \"{EXACT_NAME_PREFIX}{COMMONJS_MODULE}\";\n\
             requireModule({0});\n\
             throw new Error({0} + ' cannot be imported, because it threw when the application was loaded');\n\
             export default undefined;\n",
            Value::from(name)
        );
        self.entries[&format!("{FACADE_PREFIX}{name}")].source.get_or_init(|| source);
    }

    pub fn find_bundled_import(&self, importer: &str, specifier: &str) -> Option<&str> {
        self.entries.get(importer)?.imports.get(specifier).map(String::as_str)
    }

    pub fn resolve_import(&self, ctx: &Ctx<'_>, importer: &str, specifier: &str) -> rquickjs::Result<String> {
        if importer.starts_with(BUILTIN_PREFIX) {
            return Ok(resolve_builtin_import(importer, specifier));
        }
        // A bundle can have a package under the name of a Node.js module, but replaces no other built-in one.
        let builtin_name = find_public_builtin(specifier);
        let bundled_name = self
            .find_bundled_import(importer, specifier)
            .filter(|_| builtin_name.is_none() || find_node_module(specifier).is_some());
        bundled_name.or(builtin_name).map(str::to_owned).ok_or_else(|| {
            Exception::throw_message(
                ctx,
                &format!("cannot find the module {specifier:?}, which {importer} imports"),
            )
        })
    }

    /// Formats the source position of a byte offset in the result of `get_source`.
    pub fn map_offset(&self, name: &str, offset: usize) -> String {
        let preceding = self.get_source(name).and_then(|source| source.get(..offset)).unwrap_or_default();
        let column = preceding.chars().rev().take_while(|character| *character != '\n').count() + 1;
        self.map_position(name, preceding.matches('\n').count() as u32 + 1, column as u32)
    }

    /// Formats the source position of a generated one. Lines and columns start at 1.
    pub fn map_position(&self, name: &str, line: u32, column: u32) -> String {
        let Some(entry) = self.entries.get(name) else { return format!("{name}:{line}:{column}") };
        let (tokens, line_index) = (&entry.source_map_tokens, line.saturating_sub(1));
        let column_index = column.saturating_sub(1);
        let tokens = &tokens[tokens.partition_point(|token| token.get_dst_line() < line_index)..];
        let preceding_count = tokens.partition_point(|token| {
            (token.get_dst_line(), token.get_dst_col()) <= (line_index, column_index)
        });
        match tokens.get(preceding_count.saturating_sub(1)) {
            Some(token) => format!(
                "{name}:{}:{}",
                token.get_src_line().saturating_add(1),
                token.get_src_col().saturating_add(1)
            ),
            None => format!("{name}:{line}:{}", column_index + 1),
        }
    }
}

impl Resolver for ModuleTable {
    fn resolve<'js>(
        &mut self,
        ctx: &Ctx<'js>,
        importer: &str,
        specifier: &str,
        _attributes: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<String> {
        if let Some(name) =
            specifier.strip_prefix(EXACT_NAME_PREFIX).filter(|_| importer.starts_with("pindb:"))
        {
            return Ok(name.to_owned());
        }
        let name = self.resolve_import(ctx, importer, specifier)?;
        Ok(if self.is_commonjs(&name) { format!("{FACADE_PREFIX}{name}") } else { name })
    }
}

impl Loader for ModuleTable {
    fn load<'js>(
        &mut self,
        ctx: &Ctx<'js>,
        name: &str,
        _attributes: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<Module<'js>> {
        if let Some(builtin) = find_builtin(name) {
            return load_module(ctx, name, &builtin.bytecode, false, || Some(builtin.transpile()));
        }
        let entry = self.entries.get(name).ok_or_else(|| rquickjs::Error::new_loading(name))?;
        let needs_source_text = self.keeps_source_text && !name.starts_with("pindb:");
        load_module(ctx, name, &entry.bytecode, needs_source_text, || entry.source.get().map(Cow::from))
    }
}

/// Loads the module from `bytecode`, or else compiles it and sets `bytecode`.
fn load_module<'js, 'a>(
    ctx: &Ctx<'js>,
    name: &str,
    bytecode: &OnceLock<Vec<u8>>,
    needs_source_text: bool,
    get_source: impl FnOnce() -> Option<Cow<'a, str>>,
) -> rquickjs::Result<Module<'js>> {
    if let Some(bytecode) = bytecode.get().filter(|_| !needs_source_text) {
        // SAFETY: this process's QuickJS wrote the bytecode below. It is static, or the runtime's loader keeps it alive.
        return unsafe { Module::load(ctx.clone(), bytecode) };
    }
    let source = get_source().ok_or_else(|| rquickjs::Error::new_loading(name))?;
    let module = Module::declare(ctx.clone(), name, &*source)?;
    let compiled = module.write(WriteOptions { strip_source: true, ..WriteOptions::default() })?;
    bytecode.get_or_init(|| compiled);
    Ok(module)
}
