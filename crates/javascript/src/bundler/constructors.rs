//! Initializes fields and parameter properties after a `super()` that is not a top-level statement of its constructor.
//!
//! oxc puts their assignments at the start of such a constructor, where `this` does not exist yet.

use oxc::allocator::{Allocator, CloneIn, TakeIn, Vec as ArenaVec};
use oxc::ast::ast::{Class, ClassElement, Expression, Program, Statement};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::SPAN;

pub(super) fn move_assignments_after_super<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    ConstructorVisitor { allocator, assignments: Vec::new() }.visit_program(program);
}

struct ConstructorVisitor<'a> {
    allocator: &'a Allocator,
    /// The assignments that were removed from the constructor of the innermost class.
    assignments: Vec<Expression<'a>>,
}

impl<'a> VisitMut<'a> for ConstructorVisitor<'a> {
    fn visit_class(&mut self, class: &mut Class<'a>) {
        let outer_assignments = std::mem::take(&mut self.assignments);
        let is_derived = class.heritage.is_some();
        let body = class.body.body.iter_mut().find_map(|element| match element {
            ClassElement::MethodDefinition(method) if is_derived && method.kind.is_constructor() => {
                method.value.body.as_mut()
            }
            _ => None,
        });
        if let Some(body) = body {
            // A generated statement has no position in the constructor's source text.
            while let Some(Statement::ExpressionStatement(statement)) = body.statements.first()
                && matches!(statement.expression, Expression::AssignmentExpression(_))
                && !body.span.contains_inclusive(statement.span)
            {
                self.assignments.push(statement.expression.clone_in(self.allocator));
                body.statements.remove(0);
            }
        }
        walk_mut::walk_class(self, class);
        self.assignments = outer_assignments;
    }

    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        walk_mut::walk_expression(self, expression);
        if expression.is_super_call_expression() && !self.assignments.is_empty() {
            let builder = AstBuilder::new(self.allocator);
            let mut sequence = ArenaVec::from_value_in(expression.take_in(&builder), &builder);
            sequence.extend(self.assignments.iter().map(|assignment| assignment.clone_in(self.allocator)));
            sequence.push(Expression::new_this_expression(SPAN, &builder));
            *expression = Expression::new_sequence_expression(SPAN, sequence, &builder);
        }
    }
}
