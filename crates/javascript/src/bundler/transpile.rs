//! Converts one file to JavaScript.

use std::borrow::Cow;
use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast_visit::Visit;
use oxc::diagnostics::Diagnostics;
use oxc::parser::{ParseOptions, Parser, ParserReturn};
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc::transformer::{HelperLoaderMode, TransformOptions, Transformer};

use super::analysis::{Import, ImportKind, ModuleAnalysis};
use super::constructors::move_assignments_after_super;
use super::decorators::lower_decorators;
use super::experimental_decorators::{separate_field_decorators, sort_member_decorations};
use super::initializers::{add_placeholders, remove_placeholders};
use super::literal_keys::compute_literal_keys;
use super::moved_initializers::check_moved_initializers;
use super::namespaces::qualify_members;
use super::private_methods::add_private_method_lists;
use super::raw_templates::print_program;
use super::tsconfig::CompilerOptions;
use super::unsupported_syntax::{DecoratorMode, check_syntax};
use super::{BundleError, DECORATORS_SPECIFIER};
use crate::nesting::{check_bracket_depth, check_tree_depth, run_on_stack_for_source};
use crate::{BundleModule, ModuleFormat};

/// The variable through which oxc calls its helpers.
pub(super) const HELPERS_NAME: &str = "babelHelpers";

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
    read_options: impl FnOnce() -> CompilerOptions,
) -> Result<(BundleModule, Vec<Import>), BundleError> {
    let reject = |message: String| BundleError::Module { location: name.to_owned(), message };
    match Path::new(name)
        .extension()
        .and_then(|extension| extension.to_str())
        .unwrap_or("js")
        .to_lowercase()
        .as_str()
    {
        "js" | "mjs" | "cjs" => run_on_stack_for_source(name, text, || convert_javascript(name, text)),
        "ts" | "mts" => {
            let options = read_options();
            run_on_stack_for_source(name, text, || convert_typescript(name, text, options))
        }
        "json" => {
            serde_json::from_str::<serde::de::IgnoredAny>(text).map_err(|error| reject(error.to_string()))?;
            Ok(export_value(&format!("JSON.parse({})", serde_json::Value::from(text))))
        }
        "sql" | "txt" | "html" => Ok(convert_text(text)),
        extension => Err(reject(format!(
            "cannot import a .{extension} file; expected JavaScript, TypeScript, JSON, .sql, .txt or .html"
        ))),
    }
}

fn export_value(expression: &str) -> (BundleModule, Vec<Import>) {
    let source = format!("module.exports = {expression};");
    (BundleModule { source, format: ModuleFormat::CommonJs, ..BundleModule::default() }, Vec::new())
}

/// Line endings depend on the checkout, and must not make a migration look changed.
pub(super) fn convert_text(text: &str) -> (BundleModule, Vec<Import>) {
    export_value(&serde_json::Value::from(text.replace("\r\n", "\n")).to_string())
}

fn convert_javascript(name: &str, text: &str) -> Result<(BundleModule, Vec<Import>), BundleError> {
    let source_type = SourceType::unambiguous();
    let mut script = analyze_script(name, text, source_type, DecoratorMode::Standard)?;
    if script.has_decorators {
        let is_commonjs = script.module.format == ModuleFormat::CommonJs;
        let helpers =
            if is_commonjs { format!("require({DECORATORS_SPECIFIER:?})") } else { HELPERS_NAME.into() };
        let allocator = Allocator::default();
        let program = parse_script(&allocator, name, &script.module.source, source_type)?.program;
        script.module.source = lower_decorators(&program, &helpers, ClassFields::Define);
        // The class is now inside a function, where `await` and `yield` are errors.
        let lowered_type = if is_commonjs { SourceType::cjs() } else { SourceType::mjs() };
        parse_script(&allocator, name, &script.module.source, lowered_type)?;
        import_helpers(&mut script.module, &mut script.imports);
    }
    Ok((script.module, script.imports))
}

fn convert_typescript(
    name: &str,
    text: &str,
    options: CompilerOptions,
) -> Result<(BundleModule, Vec<Import>), BundleError> {
    let source_type = SourceType::ts().with_module(true);
    let experimental_setting = options.get_flag("experimentalDecorators");
    let decorator_mode = match (experimental_setting, options.get_flag("emitDecoratorMetadata")) {
        (Some(true), Some(true)) => DecoratorMode::ExperimentalWithMetadata,
        (Some(true), _) => DecoratorMode::Experimental,
        (None, _) if options.error.is_some() => DecoratorMode::Unknown,
        _ => DecoratorMode::Standard,
    };
    let script = analyze_script(name, text, source_type, decorator_mode)?;
    let has_standard_decorators = script.has_decorators && decorator_mode == DecoratorMode::Standard;
    let compile = |mut class_fields| {
        let (allocator, mut text) = (Allocator::default(), Cow::from(text));
        if has_standard_decorators {
            let program = parse_script(&allocator, name, &text, source_type)?.program;
            text = lower_decorators(&program, HELPERS_NAME, class_fields).into();
            if class_fields == ClassFields::Assign {
                class_fields = ClassFields::AssignAll;
            }
        }
        let program = parse_script(&allocator, name, &text, source_type)?.program;
        let semantic = SemanticBuilder::new().with_build_nodes(true).build(&program).semantic;
        check_moved_initializers(name, &semantic, class_fields)?;
        let qualified_text = qualify_members(name, &semantic)?;
        let mut transform_options = TransformOptions::default();
        transform_options.typescript.only_remove_type_imports = options.keeps_unused_imports();
        transform_options.decorator.legacy = script.has_decorators && !has_standard_decorators;
        transform_options.helper_loader.mode = HelperLoaderMode::External;
        transform_module(name, &qualified_text, class_fields, transform_options)
    };
    let mut module = compile(options.get_class_fields())?;
    let depends_on_unknown_option = options.error.is_some()
        && ((script.has_decorators && decorator_mode == DecoratorMode::Unknown)
            || (options.get_flag("useDefineForClassFields").is_none()
                && compile(ClassFields::Define)?.source
                    != compile(ClassFields::Assign).unwrap_or_default().source));
    if let Some(error) = options.error.filter(|_| depends_on_unknown_option) {
        return Err(error);
    }
    // Imports of types are gone now, and their packages need not exist.
    let kept_imports =
        analyze_script(name, &module.source, SourceType::mjs(), DecoratorMode::Standard)?.imports;
    let mut imports = script.imports;
    imports.retain(|import| kept_imports.iter().any(|kept| kept.specifier == import.specifier));
    if script.has_decorators {
        import_helpers(&mut module, &mut imports);
    }
    Ok((module, imports))
}

/// An import is hoisted, so it can follow the last line, where it changes no source position.
fn import_helpers(module: &mut BundleModule, imports: &mut Vec<Import>) {
    if module.format == ModuleFormat::Module {
        module.source += &format!("\nimport * as {HELPERS_NAME} from {DECORATORS_SPECIFIER:?};\n");
    }
    let specifier = DECORATORS_SPECIFIER.to_owned();
    imports.push(Import { specifier, kind: ImportKind::Static, offset: 0, module_type: None });
}

/// A file before any transformation.
struct Script {
    module: BundleModule,
    imports: Vec<Import>,
    /// Also true for an `accessor` field.
    has_decorators: bool,
}

fn analyze_script(
    name: &str,
    text: &str,
    source_type: SourceType,
    decorator_mode: DecoratorMode,
) -> Result<Script, BundleError> {
    check_bracket_depth(name, text)?;
    let allocator = Allocator::default();
    let parsed = parse_script(&allocator, name, text, source_type)?;
    let module_types = check_syntax(name, &parsed.program, decorator_mode)?;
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
        for request in requests.iter() {
            let (specifier, offset) = (specifier.to_string(), request.span.start);
            imports.push(Import { specifier, kind: ImportKind::Static, offset, module_type: None });
        }
    }
    for import in &mut imports {
        import.module_type = module_types.get(&import.offset).cloned();
    }
    imports.sort_by_key(|import| import.offset);
    let format = if is_commonjs { ModuleFormat::CommonJs } else { ModuleFormat::Module };
    let module = BundleModule { source, format, ..BundleModule::default() };
    Ok(Script { module, imports, has_decorators: analysis.has_decorators })
}

/// Compiles a TypeScript module. Types are removed, not checked.
pub(crate) fn strip_types(
    name: &str,
    text: &str,
    class_fields: ClassFields,
) -> Result<BundleModule, BundleError> {
    transform_module(name, text, class_fields, TransformOptions::default())
}

fn transform_module(
    name: &str,
    text: &str,
    class_fields: ClassFields,
    mut options: TransformOptions,
) -> Result<BundleModule, BundleError> {
    let allocator = Allocator::default();
    let mut program = parse_script(&allocator, name, text, SourceType::ts().with_module(true))?.program;
    add_private_method_lists(&allocator, &mut program);
    let semantic = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program);
    check_diagnostics(name, text, &semantic.diagnostics)?;
    let scoping = semantic.semantic.into_scoping();
    if class_fields == ClassFields::AssignAll {
        add_placeholders(&allocator, &mut program);
    }
    compute_literal_keys(&mut program);
    separate_field_decorators(&allocator, &mut program);
    options.assumptions.set_public_class_fields = class_fields != ClassFields::Define;
    options.typescript.remove_class_fields_without_initializer = class_fields != ClassFields::Define;
    let transformer = Transformer::new(&allocator, Path::new(name), &options);
    check_diagnostics(name, text, &transformer.build_with_scoping(scoping, &mut program).diagnostics)?;
    if class_fields == ClassFields::AssignAll {
        remove_placeholders(&mut program);
    }
    move_assignments_after_super(&allocator, &mut program);
    sort_member_decorations(&mut program);

    let (source, source_map) = print_program(&allocator, name, &mut program);
    Ok(BundleModule { source, source_map, ..BundleModule::default() })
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
