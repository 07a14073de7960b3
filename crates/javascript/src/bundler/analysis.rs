//! Finds a module's imports.

use oxc::ast::ast::{
    Argument, CallExpression, Expression, IdentifierReference, ImportExpression, StringLiteral,
};
use oxc::ast_visit::{Visit, walk};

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
}

#[derive(Default)]
pub(super) struct ModuleAnalysis {
    /// Calls of `import` and `require` with a literal specifier.
    pub imports: Vec<Import>,
    pub uses_commonjs_names: bool,
}

impl ModuleAnalysis {
    fn add_import(&mut self, literal: &StringLiteral<'_>, kind: ImportKind) {
        self.imports.push(Import { specifier: literal.value.to_string(), kind, offset: literal.span.start });
    }
}

impl<'a> Visit<'a> for ModuleAnalysis {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.uses_commonjs_names |= matches!(identifier.name.as_str(), "exports" | "module" | "require");
    }

    fn visit_import_expression(&mut self, expression: &ImportExpression<'a>) {
        if let Expression::StringLiteral(literal) = &expression.source {
            self.add_import(literal, ImportKind::Dynamic);
        }
        walk::walk_import_expression(self, expression);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if let [Argument::StringLiteral(literal)] = call.arguments.as_slice()
            && call.callee.is_specific_id("require")
        {
            self.add_import(literal, ImportKind::Require);
        }
        walk::walk_call_expression(self, call);
    }
}
