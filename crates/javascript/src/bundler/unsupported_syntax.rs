//! Refuses syntax that the parser accepts, but that the bundler or the engine would drop or get wrong.

use std::collections::HashMap;
use std::path::Path;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Class, ClassElement, Expression, ImportExpression, Program, StringLiteral, TSModuleReference, WithClause,
    WithClauseKeyword,
};
use oxc::ast_visit::Visit;
use oxc::span::{GetSpan, Span};

use super::BundleError;
use super::analysis::Import;
use super::decorators::list_decorators;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DecoratorMode {
    Standard,
    Experimental,
    ExperimentalWithMetadata,
    /// The configuration is unreadable.
    Unknown,
}

/// Returns the value of each import attribute `type`, by the offset of the import's specifier.
pub(super) fn check_syntax(
    name: &str,
    program: &Program<'_>,
    decorator_mode: DecoratorMode,
) -> Result<HashMap<u32, String>, BundleError> {
    let mut checker = SyntaxChecker { decorator_mode, module_types: HashMap::new(), error: None };
    checker.visit_program(program);
    match checker.error {
        Some((span, message)) => Err(BundleError::at_offset(name, program.source_text, span.start, message)),
        None => Ok(checker.module_types),
    }
}

/// The extension of `target` decides what an import yields, so the attribute `type` has to agree with it.
pub(super) fn check_import_type(import: &Import, target: &str) -> Result<(), String> {
    let extension = Path::new(target).extension().unwrap_or_default().to_string_lossy().to_lowercase();
    match (import.module_type.as_deref(), extension.as_str()) {
        (None, _) | (Some("json"), "json") | (Some("text"), "sql" | "txt" | "html") => Ok(()),
        (Some(module_type), _) => Err(format!(
            "cannot import {target} with the type {module_type:?}; expected \"json\" for a .json file, or \"text\" \
             for a .sql, .txt or .html file"
        )),
    }
}

struct SyntaxChecker {
    decorator_mode: DecoratorMode,
    module_types: HashMap<u32, String>,
    error: Option<(Span, String)>,
}

impl SyntaxChecker {
    fn reject(&mut self, span: Span, message: &str) {
        self.error.get_or_insert((span, message.to_owned()));
    }

    fn check_class(&mut self, class: &Class<'_>) {
        let is_standard = self.decorator_mode == DecoratorMode::Standard;
        let is_experimental = self.decorator_mode == DecoratorMode::Experimental;
        let mut first_decorator = class.decorators.first();
        for element in &class.body.body {
            let mut decorator = list_decorators(element).first();
            let is_erased = match element {
                ClassElement::MethodDefinition(method) => {
                    if let Some(decorator) = decorator.filter(|_| method.kind.is_constructor()) {
                        self.reject(decorator.span, "a constructor cannot have a decorator");
                    }
                    let parameters = &method.value.params;
                    let mut rest_decorators = parameters.rest.iter().flat_map(|rest| &rest.decorators);
                    if let Some(decorator) = rest_decorators.next() {
                        self.reject(decorator.span, "a rest parameter cannot have a decorator");
                    }
                    let parameter_decorator =
                        parameters.items.iter().flat_map(|item| &item.decorators).next();
                    if let Some(decorator) = parameter_decorator.filter(|_| is_standard) {
                        self.reject(
                            decorator.span,
                            "a parameter decorator needs experimentalDecorators in tsconfig.json",
                        );
                    }
                    decorator = decorator.or(parameter_decorator);
                    method.value.body.is_none()
                }
                ClassElement::PropertyDefinition(field) => {
                    is_standard && (field.declare || field.r#type.is_abstract())
                }
                ClassElement::AccessorProperty(accessor) => accessor.r#type.is_abstract(),
                _ => false,
            };
            let Some(decorator) = decorator else { continue };
            first_decorator.get_or_insert(decorator);
            if is_erased {
                self.reject(decorator.span, "a member that is only declared cannot have a decorator");
            }
            if is_experimental && element.property_key().is_some_and(|key| key.is_private_identifier()) {
                self.reject(
                    decorator.span,
                    "with experimentalDecorators, a #private member cannot have a decorator",
                );
            }
        }
        let Some(decorator) = first_decorator else { return };
        if self.decorator_mode == DecoratorMode::ExperimentalWithMetadata {
            self.reject(
                decorator.span,
                "emitDecoratorMetadata is not supported; turn it off in tsconfig.json",
            );
        } else if class.declare {
            self.reject(decorator.span, "a class that is only declared cannot have a decorator");
        } else if is_experimental && class.is_expression() {
            self.reject(
                decorator.span,
                "with experimentalDecorators, a class expression cannot have a decorator",
            );
        }
    }

    fn add_attribute(&mut self, specifier_span: Span, key: &str, value: &StringLiteral<'_>) {
        if key == "type" {
            self.module_types.insert(specifier_span.start, value.value.to_string());
        } else {
            self.reject(value.span, &format!("the import attribute {key} is not supported"));
        }
    }

    fn check_attributes(&mut self, specifier: &StringLiteral<'_>, clause: Option<&WithClause<'_>>) {
        let Some(clause) = clause else { return };
        if clause.keyword == WithClauseKeyword::Assert {
            self.reject(clause.span, "import assertions are not supported; write `with` instead of `assert`");
        }
        for attribute in &clause.with_entries {
            self.add_attribute(specifier.span, attribute.key.as_arena_str().as_str(), &attribute.value);
        }
    }

    /// Reads the attributes of `import(specifier, { with: { … } })`. Returns `None` if they are not literals.
    fn read_import_options(&mut self, import: &ImportExpression<'_>, options: &Expression<'_>) -> Option<()> {
        let Expression::ObjectExpression(options) = options.get_inner_expression() else { return None };
        for option in &options.properties {
            let Expression::ObjectExpression(attributes) = &option.as_property()?.value else { return None };
            for attribute in &attributes.properties {
                let attribute = attribute.as_property()?;
                let Expression::StringLiteral(value) = &attribute.value else { return None };
                self.add_attribute(import.source.span(), &attribute.key.static_name()?, value);
            }
        }
        Some(())
    }
}

impl<'a> Visit<'a> for SyntaxChecker {
    fn enter_node(&mut self, node: AstKind<'a>) {
        const PHASE_MESSAGE: &str = "`import defer` and `import source` are not supported";
        match node {
            AstKind::Class(class) => self.check_class(class),
            AstKind::ImportDeclaration(import) if import.phase.is_some() => {
                self.reject(import.span, PHASE_MESSAGE)
            }
            AstKind::ImportExpression(import) if import.phase.is_some() => {
                self.reject(import.span, PHASE_MESSAGE)
            }
            AstKind::ImportDeclaration(import) if import.import_kind.is_value() => {
                self.check_attributes(&import.source, import.with_clause.as_deref());
            }
            AstKind::ExportFromDeclaration(export) if export.export_kind.is_value() => {
                self.check_attributes(&export.source, export.with_clause.as_deref());
            }
            AstKind::ExportAllDeclaration(export) if export.export_kind.is_value() => {
                self.check_attributes(&export.source, export.with_clause.as_deref());
            }
            AstKind::ImportExpression(import) if import.source.is_string_literal() => {
                if let Some(options) = &import.options
                    && self.read_import_options(import, options).is_none()
                {
                    self.reject(options.span(), "the attributes of import() must be literals");
                }
            }
            AstKind::TSExportAssignment(export) => {
                self.reject(export.span, "`export =` is not supported; use `export default`");
            }
            AstKind::TSImportEqualsDeclaration(import)
                if import.import_kind.is_value()
                    && matches!(import.module_reference, TSModuleReference::ExternalModuleReference(_)) =>
            {
                self.reject(import.span, "`import … = require(…)` is not supported; use `import … from`");
            }
            _ => {}
        }
    }
}
