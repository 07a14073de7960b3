//! Initializes private fields after parameter properties, as TypeScript does for targets before ES2022.
//!
//! oxc moves private initializers into the constructor only together with a public one, so a class gets one for the transform.

use oxc::allocator::{Allocator, CloneIn};
use oxc::ast::ast::{Class, ClassElement, Expression, FunctionBody, Program, Statement};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::span::SourceType;

const PLACEHOLDER_FIELD: &str = "__pindbPlaceholderField";

pub(super) fn add_placeholders<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    PlaceholderInserter(allocator).visit_program(program);
}

pub(super) fn remove_placeholders(program: &mut Program<'_>) {
    PlaceholderRemover.visit_program(program);
}

struct PlaceholderInserter<'a>(&'a Allocator);

impl<'a> VisitMut<'a> for PlaceholderInserter<'a> {
    fn visit_class(&mut self, class: &mut Class<'a>) {
        walk_mut::walk_class(self, class);
        let has_parameter_property = class.body.body.iter().any(|element| {
            matches!(element, ClassElement::MethodDefinition(method)
                if method.value.params.items.iter().any(oxc::ast::ast::FormalParameter::has_modifier))
        });
        if has_parameter_property {
            class.body.body.push(create_placeholder(self.0));
        }
    }
}

fn create_placeholder(allocator: &Allocator) -> ClassElement<'_> {
    let source = allocator.alloc_str(&format!("class {{ {PLACEHOLDER_FIELD} = 0 }}"));
    match Parser::new(allocator, source, SourceType::mjs()).parse_expression() {
        Ok(Expression::ClassExpression(class)) => class.body.body[0].clone_in(allocator),
        _ => unreachable!("the source is a class expression"),
    }
}

struct PlaceholderRemover;

impl<'a> VisitMut<'a> for PlaceholderRemover {
    fn visit_function_body(&mut self, body: &mut FunctionBody<'a>) {
        body.statements.retain(|statement| {
            let Statement::ExpressionStatement(statement) = statement else { return true };
            let Expression::AssignmentExpression(assignment) = &statement.expression else { return true };
            assignment.left.get_identifier_name() != Some(PLACEHOLDER_FIELD)
        });
        walk_mut::walk_function_body(self, body);
    }
}
