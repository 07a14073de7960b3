//! Corrects oxc's output for `experimentalDecorators` where it differs from that of TypeScript and esbuild.

use oxc::allocator::{Allocator, CloneIn, TakeIn, Vec as ArenaVec};
use oxc::ast::ast::{
    Argument, ClassBody, ClassElement, Expression, Program, PropertyDefinitionType, Statement,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};

use super::transpile::HELPERS_NAME;

/// Moves the decorators of each field to a `declare` field with the same key. oxc drops those of an `abstract` field
/// and, when it assigns fields, drops those of a static field and loses a quoted key.
pub(super) fn separate_field_decorators<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    FieldSplitter(allocator).visit_program(program);
}

/// oxc decorates a class's members in source order, but the instance members must precede the static ones.
pub(super) fn sort_member_decorations(program: &mut Program<'_>) {
    DecorationSorter.visit_program(program);
}

struct FieldSplitter<'a>(&'a Allocator);

impl<'a> VisitMut<'a> for FieldSplitter<'a> {
    fn visit_class_body(&mut self, body: &mut ClassBody<'a>) {
        walk_mut::walk_class_body(self, body);
        let builder = AstBuilder::new(self.0);
        for mut element in body.body.take_in(&builder) {
            if let ClassElement::PropertyDefinition(field) = &mut element
                && !field.decorators.is_empty()
                && field.key.static_name().is_some()
            {
                let (decorators, value) = (field.decorators.take_in(&builder), field.value.take());
                let mut declaration = field.clone_in(self.0);
                field.value = value;
                (declaration.decorators, declaration.declare) = (decorators, true);
                (declaration.r#type, declaration.type_annotation) =
                    (PropertyDefinitionType::PropertyDefinition, None);
                body.body.push(ClassElement::PropertyDefinition(declaration));
            }
            body.body.push(element);
        }
    }
}

struct DecorationSorter;

impl<'a> VisitMut<'a> for DecorationSorter {
    fn visit_statements(&mut self, statements: &mut ArenaVec<'a, Statement<'a>>) {
        let are_decorations = |left: &Statement<'a>, right: &Statement<'a>| {
            decorates_static_member(left).is_some() && decorates_static_member(right).is_some()
        };
        for decorations in statements.chunk_by_mut(are_decorations) {
            decorations.sort_by_key(decorates_static_member);
        }
        walk_mut::walk_statements(self, statements);
    }
}

/// Returns `None` unless `statement` decorates a member.
fn decorates_static_member(statement: &Statement<'_>) -> Option<bool> {
    let Statement::ExpressionStatement(statement) = statement else { return None };
    let Expression::CallExpression(call) = &statement.expression else { return None };
    let target =
        call.arguments.get(1).filter(|_| call.callee.is_specific_member_access(HELPERS_NAME, "decorate"))?;
    Some(matches!(target, Argument::Identifier(_)))
}
