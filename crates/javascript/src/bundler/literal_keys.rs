//! Makes the quoted and numeric keys of class members computed keys, where oxc would generate a syntax error.
//!
//! It copies the key of an `accessor` into the name of a private field, and prepends a field's computed key to the
//! next method's key without adding brackets.

use oxc::ast::ast::{ClassBody, ClassElement, Program};
use oxc::ast_visit::{VisitMut, walk_mut};

pub(super) fn compute_literal_keys(program: &mut Program<'_>) {
    KeyConverter.visit_program(program);
}

struct KeyConverter;

impl<'a> VisitMut<'a> for KeyConverter {
    fn visit_class_body(&mut self, body: &mut ClassBody<'a>) {
        let has_computed_key = body.body.iter().any(ClassElement::computed);
        for element in &mut body.body {
            match element {
                ClassElement::AccessorProperty(accessor) => accessor.computed |= accessor.key.is_expression(),
                ClassElement::MethodDefinition(method)
                    if has_computed_key && !method.kind.is_constructor() =>
                {
                    method.computed |= method.key.is_expression();
                }
                _ => {}
            }
        }
        walk_mut::walk_class_body(self, body);
    }
}
