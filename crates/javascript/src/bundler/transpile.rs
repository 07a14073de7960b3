//! Converts one file to JavaScript.

use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast_visit::Visit;
use oxc::codegen::{Codegen, CodegenOptions};
use oxc::diagnostics::Diagnostics;
use oxc::parser::{ParseOptions, Parser, ParserReturn};
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{TransformOptions, Transformer};

use super::BundleError;
use super::analysis::{Import, ImportKind, ModuleAnalysis};
use super::constructors::move_assignments_after_super;
use super::initializers::{add_placeholders, remove_placeholders};
use super::namespaces::qualify_members;
use crate::nesting::{check_bracket_depth, check_tree_depth, run_on_stack_for_source};
use crate::{BundleModule, ModuleFormat};

/// How TypeScript initializes class fields: its option `useDefineForClassFields`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ClassFields {
    Define,
    /// Private fields are assigned in the constructor only if a public one is.
    Assign,
    /// The target precedes ES2022, so private fields are always assigned in the constructor too.
    AssignAll,
}

/// Returns the module for the file `name` with the contents `text`, and its unresolved imports.
pub(super) fn convert_file(
    name: &str,
    text: &str,
    read_class_fields: impl FnOnce() -> Result<ClassFields, BundleError>,
) -> Result<(BundleModule, Vec<Import>), BundleError> {
    let reject = |message: String| BundleError::Module { location: name.to_owned(), message };
    let export_value = |expression: String| {
        let source = format!("module.exports = {expression};");
        Ok((BundleModule { source, format: ModuleFormat::CommonJs, ..BundleModule::default() }, Vec::new()))
    };
    match Path::new(name)
        .extension()
        .and_then(|extension| extension.to_str())
        .unwrap_or("js")
        .to_lowercase()
        .as_str()
    {
        "js" | "mjs" | "cjs" => {
            run_on_stack_for_source(name, text, || convert_script(name, text, SourceType::unambiguous()))
        }
        "ts" | "mts" => {
            let convert = |class_fields| {
                run_on_stack_for_source(name, text, || convert_typescript(name, text, class_fields))
            };
            read_class_fields().map(convert).unwrap_or_else(|config_error| {
                // An unreadable configuration matters only if the generated code depends on it.
                let converted = convert(ClassFields::Define)?;
                if converted.0.source == convert(ClassFields::Assign)?.0.source {
                    Ok(converted)
                } else {
                    Err(config_error)
                }
            })
        }
        "json" => {
            serde_json::from_str::<serde::de::IgnoredAny>(text).map_err(|error| reject(error.to_string()))?;
            export_value(format!("JSON.parse({})", serde_json::Value::from(text)))
        }
        // Line endings depend on the checkout, and must not make a migration look changed.
        "sql" | "txt" | "html" => {
            export_value(serde_json::Value::from(text.replace("\r\n", "\n")).to_string())
        }
        extension => Err(reject(format!(
            "cannot import a .{extension} file; expected JavaScript, TypeScript, JSON, .sql, .txt or .html"
        ))),
    }
}

fn convert_typescript(
    name: &str,
    text: &str,
    class_fields: ClassFields,
) -> Result<(BundleModule, Vec<Import>), BundleError> {
    let source_type = SourceType::ts().with_module(true);
    let (_, all_imports) = convert_script(name, text, source_type)?;
    let allocator = Allocator::default();
    let program = parse_script(&allocator, name, text, source_type)?.program;
    let qualified_text =
        qualify_members(&SemanticBuilder::new().with_build_nodes(true).build(&program).semantic);
    let module = strip_types(name, &qualified_text, class_fields)?;
    // Imports of types are gone now, and their packages need not exist.
    let (_, kept_imports) = convert_script(name, &module.source, SourceType::mjs())?;
    let is_kept = |import: &Import| kept_imports.iter().any(|kept| kept.specifier == import.specifier);
    Ok((module, all_imports.into_iter().filter(is_kept).collect()))
}

fn convert_script(
    name: &str,
    text: &str,
    source_type: SourceType,
) -> Result<(BundleModule, Vec<Import>), BundleError> {
    check_bracket_depth(name, text)?;
    let allocator = Allocator::default();
    let parsed = parse_script(&allocator, name, text, source_type)?;
    let mut analysis = ModuleAnalysis::default();
    analysis.visit_program(&parsed.program);
    let mut source = text.to_owned();
    if source.starts_with("#!") {
        source.replace_range(..2, "//");
    }

    let is_commonjs =
        (analysis.uses_commonjs_names || name.ends_with(".cjs")) && !parsed.module_record.has_module_syntax;
    let mut imports = analysis.imports;
    imports.retain(|import| is_commonjs || import.kind != ImportKind::Require);
    for (specifier, requests) in &parsed.module_record.requested_modules {
        let offset = requests.first().map_or(0, |request| request.span.start);
        imports.push(Import { specifier: specifier.to_string(), kind: ImportKind::Static, offset });
    }
    imports.sort_by_key(|import| import.offset);
    let format = if is_commonjs { ModuleFormat::CommonJs } else { ModuleFormat::Module };
    Ok((BundleModule { source, format, ..BundleModule::default() }, imports))
}

/// Compiles a TypeScript module. Types are removed, not checked.
pub(crate) fn strip_types(
    name: &str,
    text: &str,
    class_fields: ClassFields,
) -> Result<BundleModule, BundleError> {
    let allocator = Allocator::default();
    let mut program = parse_script(&allocator, name, text, SourceType::ts().with_module(true))?.program;
    let semantic = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program);
    check_diagnostics(name, text, &semantic.diagnostics)?;
    let scoping = semantic.semantic.into_scoping();
    if class_fields == ClassFields::AssignAll {
        add_placeholders(&allocator, &mut program);
    }
    let mut options = TransformOptions::default();
    options.assumptions.set_public_class_fields = class_fields != ClassFields::Define;
    options.typescript.remove_class_fields_without_initializer = class_fields != ClassFields::Define;
    let transformer = Transformer::new(&allocator, Path::new(name), &options);
    check_diagnostics(name, text, &transformer.build_with_scoping(scoping, &mut program).diagnostics)?;
    if class_fields == ClassFields::AssignAll {
        remove_placeholders(&mut program);
    }
    move_assignments_after_super(&allocator, &mut program);

    let options = CodegenOptions { source_map_path: Some(name.into()), ..CodegenOptions::default() };
    let generated = Codegen::new().with_options(options).build(&program);
    let source_map = generated.map.map(|mut source_map| {
        source_map.set_source_contents(Vec::new());
        source_map.to_json_string()
    });
    Ok(BundleModule { source: generated.code, source_map, ..BundleModule::default() })
}

pub(crate) fn parse_script<'a>(
    allocator: &'a Allocator,
    name: &str,
    text: &'a str,
    source_type: SourceType,
) -> Result<ParserReturn<'a>, BundleError> {
    let options = ParseOptions { allow_return_outside_function: true, ..ParseOptions::default() };
    let parsed = Parser::new(allocator, text, source_type).with_options(options).parse();
    check_diagnostics(name, text, &parsed.diagnostics)?;
    check_tree_depth(name, &parsed.program)?;
    Ok(parsed)
}

fn check_diagnostics(name: &str, text: &str, diagnostics: &Diagnostics) -> Result<(), BundleError> {
    diagnostics.errors().next().map_or(Ok(()), |error| {
        let offset = error.labels.first().map_or(0, |label| label.offset());
        Err(BundleError::at_offset(name, text, offset, format!("syntax error: {}", error.message)))
    })
}
