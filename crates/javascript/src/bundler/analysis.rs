//! Finds a module's imports, and makes its async functions report the exceptions that leave them.
//!
//! QuickJS does not say whether a promise job ended with an exception, which `builtins/transaction.ts` needs to
//! know to roll that job back. The inserted text has no line break, so line numbers do not change.

use oxc::ast::ast::{
    Argument, ArrowFunctionBody, ArrowFunctionExpression, CallExpression, Expression, Function, FunctionBody,
    IdentifierReference, ImportExpression, StringLiteral,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::GetSpan;

const CATCH_CLAUSE: &str = "}catch(error){throw __pindbRecordThrow(error)}";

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
    /// Offsets and the text to insert at each, in the order of the source.
    insertions: Vec<(u32, &'static str)>,
}

impl ModuleAnalysis {
    pub fn instrument_source(&mut self, source: &str) -> String {
        self.insertions.sort_by_key(|(offset, _)| *offset);
        let mut output = String::with_capacity(source.len());
        let mut copied_length = 0;
        for &(offset, text) in &self.insertions {
            output.push_str(&source[copied_length..offset as usize]);
            output.push_str(text);
            copied_length = offset as usize;
        }
        output + &source[copied_length..]
    }

    fn add_import(&mut self, literal: &StringLiteral<'_>, kind: ImportKind) {
        self.imports.push(Import { specifier: literal.value.to_string(), kind, offset: literal.span.start });
    }

    fn wrap_body(&mut self, body: &FunctionBody<'_>) {
        self.insertions.extend([(body.span.start + 1, "try{"), (body.span.end - 1, CATCH_CLAUSE)]);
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

    // Children are visited first, so that an inner function that ends at the same offset is closed first.
    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        walk::walk_function(self, function, flags);
        if let Some(body) = function.body.as_ref().filter(|_| function.r#async) {
            self.wrap_body(body);
        }
    }

    fn visit_arrow_function_expression(&mut self, arrow: &ArrowFunctionExpression<'a>) {
        walk::walk_arrow_function_expression(self, arrow);
        match &arrow.body {
            _ if !arrow.r#async => {}
            ArrowFunctionBody::FunctionBody(body) => self.wrap_body(body),
            expression => {
                let span = expression.span();
                self.insertions.extend([
                    (span.start, "{try{return "),
                    (span.end, CATCH_CLAUSE),
                    (span.end, "}"),
                ]);
            }
        }
    }
}
