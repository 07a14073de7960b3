//! Records which methods of a class TypeScript declares `private` or `protected`, for `builtins/classes.ts`.

use oxc::allocator::{Allocator, CloneIn};
use oxc::ast::ast::{Class, ClassElement, Expression, MethodDefinitionKind, Program, TSAccessibility};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::span::{SPAN, SourceType, Span};

const LIST_METHOD: &str = "__pindbListPrivateMethods";

/// Gives each derived class with such methods a static method that returns their names.
pub(super) fn add_private_method_lists<'a>(allocator: &'a Allocator, program: &mut Program<'a>) {
    ListInserter(allocator).visit_program(program);
}

fn get_private_method_name(element: &ClassElement<'_>) -> Option<String> {
    let ClassElement::MethodDefinition(method) = element else { return None };
    let is_private = method.accessibility.is_some_and(|level| level != TSAccessibility::Public);
    let name = method.key.static_name()?;
    (is_private && !method.r#static && method.kind == MethodDefinitionKind::Method).then(|| name.into_owned())
}

/// Returns the source text of that static method, unless `class` needs none or has it.
pub(super) fn format_private_method_list(class: &Class<'_>) -> Option<String> {
    let elements = &class.body.body;
    let names: Vec<_> = elements.iter().filter_map(get_private_method_name).collect();
    let has_list =
        elements.iter().any(|element| element.static_name().is_some_and(|name| name == LIST_METHOD));
    (!names.is_empty() && !has_list && !class.declare && class.heritage.is_some())
        .then(|| format!("static {LIST_METHOD}() {{ return {}; }}", serde_json::Value::from(names)))
}

struct ListInserter<'a>(&'a Allocator);

impl<'a> VisitMut<'a> for ListInserter<'a> {
    fn visit_class(&mut self, class: &mut Class<'a>) {
        walk_mut::walk_class(self, class);
        let Some(method_text) = format_private_method_list(class) else { return };
        let source = self.0.alloc_str(&format!("class {{ {method_text} }}"));
        let Ok(Expression::ClassExpression(parsed)) =
            Parser::new(self.0, source, SourceType::mjs()).parse_expression()
        else {
            unreachable!("the source is a class expression")
        };
        let mut method = parsed.body.body[0].clone_in(self.0);
        SpanRemover.visit_class_element(&mut method);
        class.body.body.push(method);
    }
}

/// The spans of generated code would refer to unrelated positions in the file.
struct SpanRemover;

impl VisitMut<'_> for SpanRemover {
    fn visit_span(&mut self, span: &mut Span) {
        *span = SPAN;
    }
}
