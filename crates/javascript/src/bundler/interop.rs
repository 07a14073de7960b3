//! Generated modules through which `import` reaches CommonJS modules.

use std::collections::BTreeMap;

use crate::{BundleModule, ModuleFormat};

/// Nothing imports this module. It makes a node prepare its imports for `import()` from CommonJS modules.
const DYNAMIC_IMPORTS_MODULE_NAME: &str = "(dynamic imports)";

/// The named exports are the target's own bindings, so two `export *` paths to one of them are not ambiguous.
const NODE_WRAPPER_SOURCE: &str = "export * from 'target'; export { value as default } from 'exports';";
const EXPORTS_SOURCE: &str = "exports.value = require('target');";

/// Records that a CommonJS module has an `import()` of the module `target`.
pub(super) fn add_dynamic_import(modules: &mut BTreeMap<String, BundleModule>, target: &str) {
    let module = modules.entry(DYNAMIC_IMPORTS_MODULE_NAME.to_owned()).or_default();
    module.imports.insert(target.to_owned(), target.to_owned());
}

/// Gives `importer` the rule of Node.js: a default import is `module.exports`, also if that has `__esModule`.
pub(super) fn apply_node_interop(modules: &mut BTreeMap<String, BundleModule>, importer: &str) {
    let mut imports = modules[importer].imports.clone();
    for target in imports.values_mut() {
        if modules[target].format == ModuleFormat::CommonJs {
            let create_module = |source: &str, format| BundleModule {
                source: source.to_owned(),
                format,
                imports: [("target".to_owned(), target.clone())].into(),
                source_map: None,
            };
            let exports_name = format!("{target} (exports)");
            modules.insert(exports_name.clone(), create_module(EXPORTS_SOURCE, ModuleFormat::CommonJs));
            let mut wrapper = create_module(NODE_WRAPPER_SOURCE, ModuleFormat::Module);
            wrapper.imports.insert("exports".to_owned(), exports_name);
            target.push_str(" (wrapper)");
            modules.insert(target.clone(), wrapper);
        }
    }
    modules.entry(importer.to_owned()).and_modify(|module| module.imports = imports);
}
