//! Rewrites classes with standard decorators or `accessor` fields into calls of `builtins/bundled/decorators.ts`.
//!
//! The rewrite is from text to text, before types are removed. No expression changes its line or its order: an
//! element's decorators become the computed key of an empty static method. See journal/decorators.md.

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Class, ClassElement, Decorator, Expression, Function, MethodDefinition, MethodDefinitionKind, Program,
    PropertyKey, ThisExpression,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::GetSpan;
use serde_json::Value;

use super::ClassFields;
use super::private_methods::format_private_method_list;

/// Returns the rewritten source text. `helpers` is an expression for the helper module.
pub(super) fn lower_decorators(program: &Program<'_>, helpers: &str, class_fields: ClassFields) -> String {
    let text = program.source_text;
    let mut rewriter = Rewriter {
        text,
        output: String::new(),
        offset: 0,
        helpers,
        assigns_fields: class_fields != ClassFields::Define,
        ancestors: Vec::new(),
        this_replacement: None,
    };
    rewriter.visit_program(program);
    rewriter.copy_to(text.len() as u32);
    rewriter.output
}

struct Rewriter<'a, 'h> {
    text: &'a str,
    output: String,
    /// The end of the text that has been copied or skipped.
    offset: u32,
    helpers: &'h str,
    assigns_fields: bool,
    ancestors: Vec<AstKind<'a>>,
    /// Set in the static initializers of a class that a decorator can replace.
    this_replacement: Option<String>,
}

/// The class that is being rewritten.
struct ClassState {
    /// The name of the variable that holds its `ClassDefinition`.
    variable: String,
    is_replaceable: bool,
    has_decorators: bool,
    element_count: usize,
}

/// A field or an `accessor`.
struct Field<'f, 'a> {
    kind: &'static str,
    key: &'f PropertyKey<'a>,
    value: Option<&'f Expression<'a>>,
}

/// An element that has been added to the `ClassDefinition`.
struct AddedElement {
    index: usize,
    /// The expression for its `ClassElement`.
    record: String,
    /// `static ` or nothing.
    modifier: &'static str,
    /// The key, in a form that evaluates nothing again.
    key: String,
}

pub(super) fn list_decorators<'e, 'a>(element: &'e ClassElement<'a>) -> &'e [Decorator<'a>] {
    match element {
        ClassElement::MethodDefinition(method) => &method.decorators,
        ClassElement::PropertyDefinition(field) => &field.decorators,
        ClassElement::AccessorProperty(accessor) => &accessor.decorators,
        ClassElement::StaticBlock(_) | ClassElement::TSIndexSignature(_) => &[],
    }
}

fn needs_rewrite(element: &ClassElement<'_>) -> bool {
    !list_decorators(element).is_empty()
        || matches!(element, ClassElement::AccessorProperty(accessor) if !accessor.r#type.is_abstract())
}

fn get_start(start: u32, decorators: &[Decorator<'_>]) -> u32 {
    decorators.first().map_or(start, |decorator| decorator.span.start.min(start))
}

impl<'a> Rewriter<'a, '_> {
    fn take_text(&mut self, end: u32) -> &'a str {
        let start = self.offset;
        self.offset = end.max(start);
        &self.text[start as usize..self.offset as usize]
    }

    fn copy_to(&mut self, end: u32) {
        let text = self.take_text(end);
        self.output += text;
    }

    /// Drops the text before `end`, except its line breaks, and then writes `replacement`.
    fn replace_to(&mut self, end: u32, replacement: &str) {
        let text = self.take_text(end);
        self.output.extend(text.matches('\n'));
        self.output += replacement;
    }

    fn write_expression(&mut self, expression: &Expression<'a>) {
        self.replace_to(expression.span().start, "");
        self.visit_expression(expression);
        self.copy_to(expression.span().end);
    }

    fn write_decorators(&mut self, decorators: &[Decorator<'a>]) {
        self.output += "[";
        for decorator in decorators {
            self.write_expression(&decorator.expression);
            self.output += ", ";
        }
        self.output += "]";
    }

    fn visit_with_this(&mut self, replacement: Option<String>, visit: impl FnOnce(&mut Self)) {
        let outer_replacement = std::mem::replace(&mut self.this_replacement, replacement);
        visit(self);
        self.this_replacement = outer_replacement;
    }

    /// Returns the name that an anonymous class gets from its position.
    fn infer_name(&self) -> Option<String> {
        let mut ancestors = self.ancestors.iter().rev();
        match ancestors.find(|node| !matches!(node, AstKind::ParenthesizedExpression(_)))? {
            AstKind::ExportDefaultDeclaration(_) => Some("default".to_owned()),
            AstKind::VariableDeclarator(declarator) => {
                declarator.id.get_identifier_name().map(|name| name.to_string())
            }
            AstKind::AssignmentPattern(pattern) => {
                pattern.left.get_identifier_name().map(|name| name.to_string())
            }
            AstKind::FormalParameter(parameter) => {
                parameter.pattern.get_identifier_name().map(|name| name.to_string())
            }
            AstKind::AssignmentExpression(assignment) if assignment.left.as_member_expression().is_none() => {
                assignment.left.get_identifier_name().map(String::from)
            }
            AstKind::ObjectProperty(property) => property.key.static_name().map(String::from),
            AstKind::PropertyDefinition(field) => field.key.static_name().map(String::from),
            _ => None,
        }
    }

    fn rewrite_class(&mut self, class: &Class<'a>) {
        let binding = class.id.as_ref().map(|identifier| identifier.name.as_str());
        let name = Value::from(binding.map(String::from).or_else(|| self.infer_name()).unwrap_or_default());
        let (start, prefix, suffix) = match (self.ancestors.last(), binding) {
            _ if class.is_expression() => (class.span.start, "(".to_owned(), ")".to_owned()),
            (Some(AstKind::ExportDefaultDeclaration(export)), Some(binding)) => (
                export.span.start,
                format!("let {binding} = "),
                format!("; export {{ {binding} as default }};"),
            ),
            (Some(AstKind::ExportDeclaration(export)), Some(binding)) => {
                (export.span.start, format!("export let {binding} = "), ";".to_owned())
            }
            (_, Some(binding)) => (class.span.start, format!("let {binding} = "), ";".to_owned()),
            (parent, None) => {
                (parent.map_or(class.span, GetSpan::span).start, "export default ".to_owned(), ";".to_owned())
            }
        };
        self.enter_node(AstKind::Class(self.alloc(class)));
        self.copy_to(get_start(start, &class.decorators));
        self.output += &format!("{prefix}{}.defineClass({name}, ", self.helpers);
        self.write_decorators(&class.decorators);

        let (variable, elements) = (format!("__class{}", class.body.span.start), &class.body.body);
        let is_replaceable = !class.decorators.is_empty();
        // Inside a replaceable class, its name is a parameter that refers to the replacement.
        let (result_name, inner_name) = match binding {
            Some(binding) if is_replaceable => (binding, "__original"),
            binding => ("__result", binding.unwrap_or("__original")),
        };
        let modifier = if class.r#abstract { "abstract " } else { "" };
        self.output += &format!(", ({variable}, {result_name}) => {{ {modifier}class {inner_name}");
        if let Some(heritage) = &class.heritage {
            self.output += " extends ";
            self.write_expression(&heritage.expression);
        }
        let private_static_name = (elements.iter())
            .filter(|element| element.r#static())
            .find_map(|element| element.property_key()?.private_name())
            .map_or_else(String::new, |name| format!(", \"#{name}\""));
        let opening = format!(
            " {{ static {{ {result_name} = {variable}.applyDecorators(this{private_static_name}); \
             {variable}.initializeMethods({result_name}, true); }}"
        );
        self.replace_to(class.body.span.start + 1, &opening);
        // The rewrite of a method drops its accessibility.
        self.output.extend(format_private_method_list(class));
        let is_decorated_method = |element: &ClassElement<'_>| matches!(element, ClassElement::MethodDefinition(method) if !method.r#static && !method.decorators.is_empty());
        if elements.iter().any(is_decorated_method) {
            self.output += &format!(" #__decoratedMethods = {variable}.initializeMethods(this, false);");
        }
        let has_decorators =
            is_replaceable || elements.iter().any(|element| !list_decorators(element).is_empty());
        let mut state = ClassState { variable, is_replaceable, has_decorators, element_count: 0 };
        for element in elements {
            self.rewrite_element(element, &mut state);
        }
        self.copy_to(class.span.end);
        self.output += &format!(" }}){suffix}");
        self.ancestors.pop();
    }

    fn rewrite_element(&mut self, element: &ClassElement<'a>, state: &mut ClassState) {
        match element {
            ClassElement::MethodDefinition(method) if needs_rewrite(element) => {
                self.rewrite_method(element, method, state);
            }
            // Nothing may stand between an overload's signature and its implementation.
            ClassElement::MethodDefinition(method) if method.value.body.is_none() => {
                self.copy_to(method.span.start);
                self.replace_to(method.span.end, ";");
            }
            ClassElement::AccessorProperty(accessor) if needs_rewrite(element) => {
                let field = Field { kind: "accessor", key: &accessor.key, value: accessor.value.as_ref() };
                self.rewrite_field(element, &field, state);
            }
            ClassElement::PropertyDefinition(field) if field.declare || field.r#type.is_abstract() => {}
            // With decorators, esbuild also assigns the fields that have no initializer.
            ClassElement::PropertyDefinition(field)
                if needs_rewrite(element)
                    || (field.r#static && state.is_replaceable)
                    || (field.value.is_none() && self.assigns_fields && state.has_decorators) =>
            {
                let field = Field { kind: "field", key: &field.key, value: field.value.as_ref() };
                self.rewrite_field(element, &field, state);
            }
            ClassElement::StaticBlock(block) if state.is_replaceable => {
                let replacement = format!("{}.result", state.variable);
                self.visit_with_this(Some(replacement), |rewriter| rewriter.visit_statements(&block.body));
            }
            _ => self.visit_class_element(element),
        }
    }

    /// Writes the static method that evaluates the element's decorators and its key.
    fn add_element(
        &mut self,
        element: &ClassElement<'a>,
        kind: &str,
        key: &PropertyKey<'a>,
        state: &mut ClassState,
    ) -> AddedElement {
        let (decorators, is_static, index) =
            (list_decorators(element), element.r#static(), state.element_count);
        state.element_count += 1;
        let record = format!("{}.elements[{index}]", state.variable);
        self.copy_to(get_start(element.span().start, decorators));
        self.output += &format!("; static [{}.addElement(\"{kind}\", {is_static}, ", state.variable);
        self.write_decorators(decorators);
        self.output += ", ";
        let mut key_text = key.span().source_text(self.text).to_owned();
        match key.as_expression() {
            Some(expression) => {
                self.write_expression(expression);
                key_text = format!("[{record}.key]");
            }
            None if key.is_private_identifier() => {
                self.output += &format!(
                    "\"{key_text}\", {{ has: (object) => {key_text} in object, get: (object) => object.{key_text}, \
                     set: (object, value) => object.{key_text} = value }}"
                );
            }
            None => self.output += &format!("\"{key_text}\""),
        }
        self.replace_to(key.span().end, ")]() {} ");
        AddedElement { index, record, modifier: if is_static { "static " } else { "" }, key: key_text }
    }

    fn rewrite_method(
        &mut self,
        element: &ClassElement<'a>,
        method: &MethodDefinition<'a>,
        state: &mut ClassState,
    ) {
        let (kind, keyword) = match method.kind {
            MethodDefinitionKind::Get => ("getter", "get "),
            MethodDefinitionKind::Set => ("setter", "set "),
            _ => ("method", if method.value.r#async { "async " } else { "" }),
        };
        let mut added = self.add_element(element, kind, &method.key, state);
        if method.key.is_private_identifier() {
            self.forward_private_element(&mut added, kind);
        }
        let star = if method.value.generator { "*" } else { "" };
        self.output += &format!("{}{keyword}{star}{}", added.modifier, added.key);
        self.replace_to(method.value.span.start, "");
        self.visit_function(&method.value, ScopeFlags::Function);
    }

    /// A private method cannot be replaced. So its name forwards to the decorated function, and the original gets a
    /// temporary public key.
    fn forward_private_element(&mut self, added: &mut AddedElement, kind: &str) {
        let AddedElement { record, modifier, key, .. } = added;
        if kind == "method" {
            self.output += &format!("{modifier}get {key}() {{ return {record}.descriptor.value; }} ");
        }
        if kind == "getter" || kind == "accessor" {
            self.output +=
                &format!("{modifier}get {key}() {{ return {record}.descriptor.get.call(this); }} ");
        }
        if kind == "setter" || kind == "accessor" {
            self.output +=
                &format!("{modifier}set {key}(value) {{ {record}.descriptor.set.call(this, value); }} ");
        }
        *key = format!("[{record}.key]");
    }

    fn rewrite_field(&mut self, element: &ClassElement<'a>, field: &Field<'_, 'a>, state: &mut ClassState) {
        let mut added = self.add_element(element, field.kind, field.key, state);
        let (is_static, is_private) = (element.r#static(), field.key.is_private_identifier());
        let (is_accessor, is_decorated) = (field.kind == "accessor", !list_decorators(element).is_empty());
        if is_accessor && is_private && is_decorated {
            self.forward_private_element(&mut added, field.kind);
        }
        let (AddedElement { index, record, modifier, key }, variable) = (added, &state.variable);
        let receiver = if is_static { format!("{variable}.result") } else { "this".to_owned() };
        if is_accessor {
            let storage =
                if is_static { format!("{record}.storedValue") } else { format!("this.#__accessor{index}") };
            self.output += &format!(
                "{modifier}get {key}() {{ return {storage}; }} {modifier}set {key}(value) {{ {storage} = value; }} "
            );
        }
        let (prefix, suffix) = match (is_static, is_accessor) {
            (false, true) => (format!("#__accessor{index} = "), ";"),
            (true, true) => (format!("static {{ {record}.storedValue = "), "; }"),
            _ if !is_static || is_private => (format!("{modifier}{key} = "), ";"),
            _ if self.assigns_fields => (format!("static {{ {receiver}[{record}.key] = "), "; }"),
            _ => (format!("static {{ {variable}.defineStaticField({index}, "), "); }"),
        };
        self.output += &format!("{prefix}{variable}.initializeValue({index}, {receiver}, ");
        if let Some(value) = field.value {
            let replacement = is_static.then(|| receiver.clone());
            self.visit_with_this(replacement, |rewriter| rewriter.write_expression(value));
        }
        self.replace_to(element.span().end, &format!("){suffix}"));
        if is_decorated {
            self.output += &format!(
                " {modifier}#__decoratedField{index} = {variable}.finishElement({index}, {receiver});"
            );
        }
    }
}

impl<'a> Visit<'a> for Rewriter<'a, '_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        self.ancestors.push(node);
    }

    fn leave_node(&mut self, _: AstKind<'a>) {
        self.ancestors.pop();
    }

    fn visit_class(&mut self, class: &Class<'a>) {
        if !class.declare && (!class.decorators.is_empty() || class.body.body.iter().any(needs_rewrite)) {
            self.rewrite_class(class);
        } else {
            walk::walk_class(self, class);
        }
    }

    fn visit_class_element(&mut self, element: &ClassElement<'a>) {
        match element {
            ClassElement::PropertyDefinition(field) => {
                self.visit_property_key(&field.key);
                self.enter_node(AstKind::PropertyDefinition(self.alloc(field)));
                self.visit_with_this(None, |rewriter| {
                    field.value.iter().for_each(|value| rewriter.visit_expression(value))
                });
                self.ancestors.pop();
            }
            ClassElement::StaticBlock(block) => {
                self.visit_with_this(None, |rewriter| rewriter.visit_static_block(block));
            }
            _ => walk::walk_class_element(self, element),
        }
    }

    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        self.visit_with_this(None, |rewriter| walk::walk_function(rewriter, function, flags));
    }

    fn visit_this_expression(&mut self, expression: &ThisExpression) {
        if let Some(replacement) = self.this_replacement.clone() {
            self.copy_to(expression.span.start);
            self.replace_to(expression.span.end, &replacement);
        }
    }
}
