//! Finds out whether a `catch` or `finally` block can stop or delay an exception.

use oxc::ast::AstKind;
use oxc::ast::ast::{ArrowFunctionExpression, CatchClause, Function, Statement};
use oxc::ast_visit::Visit;
use oxc::semantic::ScopeFlags;

/// What a piece of code contains, outside the functions that it defines.
#[derive(Default)]
pub(super) struct ControlFlow {
    pub has_await: bool,
    pub has_call: bool,
    /// A `return`, or a `break` or `continue` that may leave the code.
    pub has_jump: bool,
    loop_depth: usize,
}

impl ControlFlow {
    pub fn analyze_code(visit_code: impl FnOnce(&mut Self)) -> Self {
        let mut flow = Self::default();
        visit_code(&mut flow);
        flow
    }
}

impl<'a> Visit<'a> for ControlFlow {
    fn enter_node(&mut self, kind: AstKind<'a>) {
        self.loop_depth += usize::from(kind.is_iteration_statement());
        match kind {
            AstKind::AwaitExpression(_) => self.has_await = true,
            AstKind::ForOfStatement(statement) => self.has_await |= statement.r#await,
            AstKind::CallExpression(_)
            | AstKind::NewExpression(_)
            | AstKind::ImportExpression(_)
            | AstKind::TaggedTemplateExpression(_) => self.has_call = true,
            AstKind::ReturnStatement(_) => self.has_jump = true,
            AstKind::BreakStatement(jump) => self.has_jump |= jump.label.is_some() || self.loop_depth == 0,
            AstKind::ContinueStatement(jump) => self.has_jump |= jump.label.is_some() || self.loop_depth == 0,
            _ => {}
        }
    }

    fn leave_node(&mut self, kind: AstKind<'a>) {
        self.loop_depth -= usize::from(kind.is_iteration_statement());
    }

    fn visit_function(&mut self, _function: &Function<'a>, _flags: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _arrow: &ArrowFunctionExpression<'a>) {}
}

/// Whether `clause` throws its exception again in the same job.
pub(super) fn is_rethrowing(clause: &CatchClause<'_>) -> bool {
    let name = clause.param.as_ref().and_then(|parameter| parameter.pattern.get_identifier_name());
    let (Some(name), Some(Statement::ThrowStatement(last))) = (name, clause.body.body.last()) else {
        return false;
    };
    let flow = ControlFlow::analyze_code(|flow| flow.visit_block_statement(&clause.body));
    last.argument.is_specific_id(&name) && !flow.has_await && !flow.has_jump
}
