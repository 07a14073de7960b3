//! Checks the fields, constructors and methods on a class's prototype chain.

use std::collections::HashMap;

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Argument, Class, ClassElement, Expression, Function, MethodDefinitionKind, PropertyKey, Statement,
};
use oxc::ast_visit::Visit;
use oxc::span::{GetSpan, Span};

use super::handle_usage::{Aliases, HandleUsage};
use super::this_usage::{
    Member, Members, Parameters, ThisUsage, UsageResult, get_member_name, resolve_handle,
};
use super::{ChainLink, FunctionSource, MemberKind};
use crate::module_table::ModuleTable;

const METHOD_PREFIX: &str = "({";
const METHOD_SUFFIX: &str = "})";

#[derive(Default)]
pub(super) struct ChainAnalysis {
    /// The first reason why the class is not stateless.
    pub reason: Option<String>,
    /// Whether code outside the class can get its `ctx`.
    pub passes_context: bool,
    /// The first place in a method where other code can receive `ctx` or one of its objects, as a reason.
    pub escape: Option<String>,
}

pub(super) fn analyze_chain(chain: &[ChainLink], modules: &ModuleTable) -> ChainAnalysis {
    let allocator = Allocator::default();
    let (result, members, getters) = Default::default();
    let mut analyzer = Analyzer { modules, result, members, getters, has_new_getter: true };
    // `inherited_members[index]` is what `super` refers to in `chain[index]`.
    let mut inherited_members = Vec::new();
    for link in chain {
        inherited_members.push(analyzer.members.clone());
        analyzer.add_prototype_members(link);
    }
    for name in ["ctx", "env"] {
        if analyzer.members.insert(name.to_owned(), Member::Handle(name.to_owned())).is_some() {
            analyzer.result.reason.get_or_insert(format!("its prototype has a member named {name}"));
        }
    }

    // A method of a base class can use a field of a subclass, so all fields come first.
    let classes: Vec<_> = chain.iter().map(|link| analyzer.parse_class(&allocator, link)).collect();
    let mut private_members = Vec::new();
    for class in &classes {
        if let Some((source, class)) = class {
            analyzer.add_fields(source, class);
        }
        private_members
            .push(analyzer.members.extract_if(|name, _| name.starts_with('#')).collect::<Members>());
    }
    // A method can use a getter that is declared after it.
    while std::mem::take(&mut analyzer.has_new_getter) {
        for (index, link) in chain.iter().enumerate() {
            let mut checked_texts = Vec::new();
            if let Some((source, class)) = &classes[index] {
                analyzer.members.extend(private_members[index].clone());
                checked_texts = analyzer.check_methods(source, class, &inherited_members[index]);
                analyzer.members.retain(|name, _| !name.starts_with('#'));
            }
            for member in &link.members {
                for source in member.functions.iter().filter(|source| !checked_texts.contains(&&*source.text))
                {
                    analyzer.check_assigned_function(&allocator, &member.name, source);
                }
            }
        }
    }
    analyzer.result
}

struct Analyzer<'m> {
    modules: &'m ModuleTable,
    result: ChainAnalysis,
    /// What `this.name` can refer to. It has the private names of one class at a time.
    members: Members,
    getters: Aliases,
    has_new_getter: bool,
}

impl Analyzer<'_> {
    fn add_reason(&mut self, reason: &str, source: &FunctionSource, offset: u32) {
        (self.result.reason)
            .get_or_insert_with(|| source.locate_reason(reason, offset as usize, self.modules));
    }

    fn add_usage(&mut self, usage: UsageResult, source: &FunctionSource, prefix_length: usize) {
        self.result.passes_context |= usage.passes_context;
        if let Some((reason, span)) = usage.violation {
            self.add_reason(&reason, source, span.start - prefix_length as u32);
        }
    }

    fn check_handles(
        &mut self,
        function: &Function<'_>,
        getter_name: Option<&str>,
        source: &FunctionSource,
        prefix_length: usize,
    ) {
        let usage = HandleUsage::new(&self.members, &mut self.getters).check_function(function, getter_name);
        self.has_new_getter |= usage.has_new_getter;
        if let Some((path, span)) = usage.escape {
            self.result.escape.get_or_insert_with(|| {
                let reason = format!("it passes {path} to code that can keep state under it");
                source.locate_reason(&reason, span.start as usize - prefix_length, self.modules)
            });
        }
    }

    fn add_prototype_members(&mut self, link: &ChainLink) {
        for member in &link.members {
            let kind = match member.kind {
                MemberKind::Method => Member::Method,
                MemberKind::Accessor => Member::Accessor,
                MemberKind::Value => Member::Value,
            };
            // A string key that begins with "#" is not a private name.
            if !member.name.starts_with('#') {
                self.members.insert(member.name.clone(), kind);
            }
        }
    }

    fn parse_class<'a, 's>(
        &mut self,
        allocator: &'a Allocator,
        link: &'s ChainLink,
    ) -> Option<(&'s FunctionSource, oxc::allocator::Box<'a, Class<'a>>)> {
        if !link.is_regular {
            self.result
                .reason
                .get_or_insert("its prototype chain differs from that of its constructor".into());
        }
        let source = link.class.as_ref()?;
        if let Some(Expression::ClassExpression(class)) = source.parse_expression(allocator, "", "") {
            return Some((source, class));
        }
        self.add_reason("it has a constructor that is not a class", source, 0);
        self.result.passes_context = true;
        None
    }

    /// Adds the private methods of `class`, and its fields that are constant handles.
    fn add_fields(&mut self, source: &FunctionSource, class: &Class<'_>) {
        let (mut constructor, mut uninitialized_fields) = (None, Vec::new());
        for element in class.body.body.iter().filter(|element| !element.r#static()) {
            match element {
                ClassElement::MethodDefinition(method) if method.kind.is_constructor() => {
                    constructor = Some(&method.value);
                }
                ClassElement::MethodDefinition(method) => {
                    let is_method = method.kind == MethodDefinitionKind::Method;
                    let member = if is_method { Member::Method } else { Member::Accessor };
                    self.members.extend(method.key.private_name().map(|name| (format!("#{name}"), member)));
                }
                ClassElement::StaticBlock(_) => {}
                ClassElement::PropertyDefinition(field) => match (get_key_name(&field.key), &field.value) {
                    (Some(name), None) => uninitialized_fields.push((name, field.span)),
                    (Some(name), Some(value)) if self.try_add_handle(&name, value, &HashMap::new()) => {}
                    (name, _) => {
                        self.reject_field(
                            name.as_deref().unwrap_or("with a computed name"),
                            source,
                            field.span,
                        );
                        self.result.passes_context |= field.value.as_ref().is_some_and(|value| {
                            let mut usage = ThisUsage::new(&self.members, None);
                            usage.visit_expression(value);
                            usage.result.passes_context
                        });
                    }
                },
                _ => self.reject_field("that is an accessor", source, element.span()),
            }
        }
        let mut assigned_names = Vec::new();
        if let Some(Err(span)) =
            constructor.map(|function| self.add_assignments(function, &mut assigned_names))
        {
            self.add_reason("it has a constructor or an initializer that runs code", source, span.start);
            self.result.passes_context = true;
        }
        for (name, span) in uninitialized_fields {
            if !assigned_names.contains(&name) {
                self.reject_field(&name, source, span);
            }
        }
    }

    fn reject_field(&mut self, name: &str, source: &FunctionSource, span: Span) {
        self.add_reason(&format!("it has a field {name}"), source, span.start);
    }

    fn try_add_handle(&mut self, name: &str, value: &Expression<'_>, parameters: &Parameters<'_>) -> bool {
        let Some(handle) = resolve_handle(value, &self.members, parameters).map(Member::Handle) else {
            return false;
        };
        name != "__proto__"
            && *self.members.entry(name.to_owned()).or_insert_with(|| handle.clone()) == handle
    }

    /// Accepts a constructor that passes its arguments to `super`, and then only assigns constant handles.
    /// TypeScript generates such a constructor for fields without `useDefineForClassFields`.
    fn add_assignments(&mut self, constructor: &Function<'_>, names: &mut Vec<String>) -> Result<(), Span> {
        let statements = constructor.body.as_ref().map_or(&[][..], |body| &body.statements);
        let (first_statement, assignments) = statements.split_first().ok_or(constructor.span)?;
        let parameters = match_forwarding_call(constructor, first_statement).ok_or(first_statement.span())?;
        for statement in assignments {
            let mut add_assignment = || {
                let Statement::ExpressionStatement(statement) = statement else { return None };
                let Expression::AssignmentExpression(assignment) = &statement.expression else { return None };
                let target = assignment.left.as_member_expression().filter(|target| {
                    assignment.operator.is_assign()
                        && matches!(target.object(), Expression::ThisExpression(_))
                })?;
                get_member_name(target)
                    .filter(|name| self.try_add_handle(name, &assignment.right, &parameters))
            };
            names.push(add_assignment().ok_or(statement.span())?);
        }
        Ok(())
    }

    /// Returns the source text of each method that was checked.
    fn check_methods<'s>(
        &mut self,
        source: &'s FunctionSource,
        class: &Class<'_>,
        inherited_members: &Members,
    ) -> Vec<&'s str> {
        let mut texts = Vec::new();
        for element in class.body.body.iter().filter(|element| !element.r#static()) {
            if let ClassElement::MethodDefinition(method) = element
                && !method.kind.is_constructor()
            {
                let usage =
                    ThisUsage::new(&self.members, Some(inherited_members)).check_function(&method.value);
                self.add_usage(usage, source, 0);
                let getter_name =
                    get_key_name(&method.key).filter(|_| method.kind == MethodDefinitionKind::Get);
                self.check_handles(&method.value, getter_name.as_deref(), source, 0);
                texts.push(method.span.source_text(&source.text));
            }
        }
        texts
    }

    /// Checks a function that a mixin, a decorator or an assignment has put on a prototype. Its `super` and its
    /// private names belong to another class.
    fn check_assigned_function(&mut self, allocator: &Allocator, name: &str, source: &FunctionSource) {
        let usage = ThisUsage::new(&self.members, None);
        let method = source.parse_expression(allocator, METHOD_PREFIX, METHOD_SUFFIX);
        if let Some(Expression::ObjectExpression(object)) = &method
            && let Some(property) = object.properties.first().and_then(|property| property.as_property())
            && let Expression::FunctionExpression(function) = &property.value
        {
            self.add_usage(usage.check_function(function), source, METHOD_PREFIX.len());
            return self.check_handles(function, None, source, METHOD_PREFIX.len());
        }
        match source.parse_expression(allocator, "", "") {
            Some(Expression::FunctionExpression(function)) => {
                self.add_usage(usage.check_function(&function), source, 0);
                self.check_handles(&function, None, source, 0);
            }
            // It does not receive the instance.
            Some(Expression::ArrowFunctionExpression(_)) => {}
            _ => {
                self.add_reason(&format!("the source text of its member {name} is not available"), source, 0);
                self.result.passes_context = true;
            }
        }
    }
}

/// Returns the constructor's parameters if `statement` passes `ctx` and `env` to `super` unchanged.
fn match_forwarding_call<'a>(
    constructor: &Function<'a>,
    statement: &Statement<'a>,
) -> Option<Parameters<'a>> {
    let Statement::ExpressionStatement(statement) = statement else { return None };
    let Expression::CallExpression(call) = &statement.expression else { return None };
    let names = constructor.params.items.iter().map(|parameter| {
        let identifier =
            parameter.pattern.get_binding_identifier().filter(|_| parameter.initializer.is_none())?;
        Some(identifier.name.as_str())
    });
    let names: Vec<_> = names.collect::<Option<_>>()?;
    let rest_name = match &constructor.params.rest {
        Some(rest) => Some(rest.rest.argument.get_binding_identifier()?.name.as_str()),
        None => None,
    };
    let is_forwarded = match call.arguments.as_slice() {
        [Argument::SpreadElement(spread)] => {
            spread.argument.is_specific_id("arguments")
                || (names.is_empty() && rest_name.is_some_and(|name| spread.argument.is_specific_id(name)))
        }
        [Argument::Identifier(ctx), Argument::Identifier(env)] => {
            names.starts_with(&[ctx.name.as_str(), env.name.as_str()])
        }
        _ => false,
    };
    (call.callee.is_super() && is_forwarded)
        .then(|| names.into_iter().zip(["ctx", "env"].map(str::to_owned)).collect())
}

fn get_key_name(key: &PropertyKey<'_>) -> Option<String> {
    match key.private_name() {
        Some(name) => Some(format!("#{name}")),
        None => key.static_name().filter(|name| !name.starts_with('#')).map(String::from),
    }
}
