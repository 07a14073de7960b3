//! Finds a module's imports, and whether it has decorators.

use oxc::ast::ast::{
    AccessorProperty, CallExpression, Decorator, Expression, IdentifierReference, ImportExpression,
};
use oxc::ast_visit::{Visit, walk};
use oxc::span::GetSpan;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ImportKind {
    Static,
    Dynamic,
    Require,
}

pub(super) struct Import {
    pub specifier: String,
    pub kind: ImportKind,
    pub offset: u32,
    /// The value of the import attribute `type`.
    pub module_type: Option<String>,
}

#[derive(Default)]
pub(super) struct ModuleAnalysis {
    /// Calls of `import` and `require` with a literal specifier.
    pub imports: Vec<Import>,
    pub uses_commonjs_names: bool,
    /// Also true for an `accessor` field.
    pub has_decorators: bool,
}

impl ModuleAnalysis {
    fn add_import(&mut self, source: &Expression<'_>, kind: ImportKind) {
        let specifier = match source {
            Expression::StringLiteral(literal) => Some(literal.value),
            Expression::TemplateLiteral(template) => template.single_quasi(),
            _ => None,
        };
        let offset = source.span().start;
        self.imports.extend(specifier.map(|specifier| Import {
            specifier: specifier.to_string(),
            kind,
            offset,
            module_type: None,
        }));
    }
}

impl<'a> Visit<'a> for ModuleAnalysis {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.uses_commonjs_names |= matches!(identifier.name.as_str(), "exports" | "module" | "require");
    }

    fn visit_decorator(&mut self, decorator: &Decorator<'a>) {
        self.has_decorators = true;
        walk::walk_decorator(self, decorator);
    }

    fn visit_accessor_property(&mut self, accessor: &AccessorProperty<'a>) {
        self.has_decorators = true;
        walk::walk_accessor_property(self, accessor);
    }

    fn visit_import_expression(&mut self, expression: &ImportExpression<'a>) {
        self.add_import(&expression.source, ImportKind::Dynamic);
        walk::walk_import_expression(self, expression);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if let [argument] = call.arguments.as_slice()
            && let Some(source) = argument.as_expression()
            && call.callee.is_specific_id("require")
        {
            self.add_import(source, ImportKind::Require);
        }
        walk::walk_call_expression(self, call);
    }
}
