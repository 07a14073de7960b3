//! Finds the uses of `this` in a method that could keep state in the instance.

use std::collections::{HashMap, HashSet};

use oxc::ast::ast::{
    Argument, BindingPattern, CallExpression, Expression, Function, IdentifierReference, MemberExpression,
    SimpleAssignmentTarget, Super, TaggedTemplateExpression, ThisExpression, UnaryExpression,
    VariableDeclarator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::{GetSpan, Span};

/// The objects of `ctx` that have an identity, which can be the key of a `WeakMap`.
const STORAGE_HANDLES: [&str; 4] = ["ctx", "ctx.storage", "ctx.storage.sql", "ctx.storage.kv"];

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Member {
    Method,
    Accessor,
    /// A data property of a prototype that is not a function.
    Value,
    /// `ctx`, `env`, or a field that holds a constant part of one, with its path such as `ctx.storage.sql`.
    Handle(String),
}

/// A private name begins with "#".
pub(super) type Members = HashMap<String, Member>;

/// The handle path of each variable that holds one.
pub(super) type Parameters<'a> = HashMap<&'a str, String>;

pub(super) fn get_member_name(member: &MemberExpression<'_>) -> Option<String> {
    match member {
        MemberExpression::PrivateFieldExpression(member) => Some(format!("#{}", member.field.name)),
        _ => member.static_property_name().filter(|name| !name.starts_with('#')).map(str::to_owned),
    }
}

/// Also looks inside an optional chain.
pub(super) fn as_member<'b, 'a>(expression: &'b Expression<'a>) -> Option<&'b MemberExpression<'a>> {
    match expression.without_parentheses() {
        Expression::ChainExpression(chain) => chain.expression.as_member_expression(),
        expression => expression.as_member_expression(),
    }
}

/// Returns the path of `expression` if it has the same value in every call of an entity.
pub(super) fn resolve_handle(
    expression: &Expression<'_>,
    members: &Members,
    parameters: &Parameters<'_>,
) -> Option<String> {
    if let Expression::Identifier(identifier) = expression {
        return parameters.get(identifier.name.as_str()).cloned();
    }
    let member = as_member(expression)?;
    let name = get_member_name(member)?;
    if let Expression::ThisExpression(_) = member.object() {
        let Member::Handle(path) = members.get(&name)? else { return None };
        return Some(path.clone());
    }
    let path = format!("{}.{name}", resolve_handle(member.object(), members, parameters)?);
    let is_constant = STORAGE_HANDLES.contains(&path.as_str())
        || ["ctx.id", "ctx.id.name", "ctx.exports"].contains(&path.as_str())
        || ["env.", "ctx.exports."].iter().any(|prefix| path.starts_with(prefix));
    is_constant.then_some(path)
}

#[derive(Default)]
pub(super) struct UsageResult {
    /// The first use that a stateless class must not have.
    pub violation: Option<(String, Span)>,
    pub passes_context: bool,
}

pub(super) struct ThisUsage<'m> {
    members: &'m Members,
    /// `None` if the object that `super` refers to is unknown.
    inherited_members: Option<&'m Members>,
    /// The local variables that hold a handle or a part of one.
    aliases: HashSet<String>,
    /// The number of enclosing functions that have a `this` of their own, besides the method.
    function_depth: usize,
    pub result: UsageResult,
}

impl<'m> ThisUsage<'m> {
    pub fn new(members: &'m Members, inherited_members: Option<&'m Members>) -> Self {
        let result = UsageResult::default();
        Self { members, inherited_members, aliases: HashSet::new(), function_depth: 0, result }
    }

    pub fn check_function(mut self, function: &Function<'_>) -> UsageResult {
        walk::walk_function(&mut self, function, ScopeFlags::Function);
        self.result
    }

    fn add_violation(&mut self, reason: String, span: Span) {
        self.result.violation.get_or_insert((reason, span));
    }

    fn is_instance(&self, expression: &Expression<'_>) -> bool {
        self.function_depth == 0 && matches!(expression, Expression::ThisExpression(_) | Expression::Super(_))
    }

    /// Returns what `member`, whose object is `this` or `super`, refers to.
    fn find_member(&self, member: &MemberExpression<'_>) -> Option<&'m Member> {
        let members = if member.object().is_super() { self.inherited_members? } else { self.members };
        members.get(&get_member_name(member)?)
    }

    fn is_instance_method(&self, expression: &Expression<'_>) -> bool {
        as_member(expression).is_some_and(|member| {
            self.is_instance(member.object()) && self.find_member(member) == Some(&Member::Method)
        })
    }

    /// Whether `expression` is `this` or an alias, followed by any number of member accesses.
    fn is_reached_from_instance(&self, mut expression: &Expression<'_>) -> bool {
        while let Some(member) = as_member(expression) {
            expression = member.object();
        }
        self.is_instance(expression)
            || expression.get_identifier_reference().is_some_and(|id| self.aliases.contains(id.name.as_str()))
    }

    fn check_write(&mut self, target: Option<&MemberExpression<'_>>) {
        if let Some(member) = target.filter(|member| self.is_reached_from_instance(member.object())) {
            let name = get_member_name(member).unwrap_or_else(|| "with a computed name".to_owned());
            self.add_violation(format!("it changes a property {name}"), member.span());
        }
    }

    /// A call passes the instance to whatever an accessor returns or a field holds.
    fn check_callee(&mut self, callee: &Expression<'_>) {
        if let Some(member) = as_member(callee).filter(|member| self.is_instance(member.object()))
            && self.find_member(member).is_some_and(|member| *member != Member::Method)
        {
            let name = get_member_name(member).unwrap_or_default();
            self.add_violation(format!("it calls {name}, which is not a method"), member.span());
        }
    }

    fn is_context(&self, member: &MemberExpression<'_>) -> bool {
        self.is_instance(member.object())
            && matches!(self.find_member(member), Some(Member::Handle(path)) if path == "ctx")
    }
}

impl<'a> Visit<'a> for ThisUsage<'_> {
    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        self.function_depth += 1;
        walk::walk_function(self, function, flags);
        self.function_depth -= 1;
    }

    fn visit_this_expression(&mut self, expression: &ThisExpression) {
        if self.function_depth == 0 {
            self.add_violation("it uses `this` as a value".to_owned(), expression.span);
            self.result.passes_context = true;
        }
    }

    fn visit_super(&mut self, expression: &Super) {
        if self.function_depth == 0 {
            self.add_violation("it uses `super` outside a member access".to_owned(), expression.span);
        }
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        if identifier.name == "eval" {
            self.add_violation("it uses eval".to_owned(), identifier.span);
        }
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        if self.is_instance(member.object()) {
            self.result.passes_context |= self.is_context(member);
            if matches!(self.find_member(member), None | Some(Member::Value)) {
                let reason = match get_member_name(member) {
                    Some(name) => format!("it uses a property {name}"),
                    None => "it uses a property with a computed name".to_owned(),
                };
                self.add_violation(reason, member.span());
            }
        } else if member.is_computed()
            || !as_member(member.object()).is_some_and(|inner| self.is_context(inner))
        {
            walk::walk_member_expression(self, member);
        }
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        self.check_write(target.as_member_expression());
        walk::walk_simple_assignment_target(self, target);
    }

    fn visit_unary_expression(&mut self, expression: &UnaryExpression<'a>) {
        if expression.operator.is_delete() {
            self.check_write(as_member(&expression.argument));
        }
        walk::walk_unary_expression(self, expression);
    }

    fn visit_tagged_template_expression(&mut self, expression: &TaggedTemplateExpression<'a>) {
        self.check_callee(&expression.tag);
        walk::walk_tagged_template_expression(self, expression);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.check_callee(&call.callee);
        if let Some(callee) = as_member(&call.callee)
            && let Some(first_argument) = call.arguments.first().and_then(Argument::as_expression)
        {
            match callee.static_property_name() {
                Some("apply" | "bind" | "call")
                    if self.is_instance(first_argument) && self.is_instance_method(callee.object()) =>
                {
                    return call.arguments[1..].iter().for_each(|argument| self.visit_argument(argument));
                }
                Some(
                    "add"
                    | "assign"
                    | "defineProperty"
                    | "get"
                    | "getOrInsert"
                    | "getOrInsertComputed"
                    | "has"
                    | "set",
                ) if !self.is_instance(callee.object()) => {
                    let path = resolve_handle(first_argument, self.members, &Parameters::new());
                    if let Some(path) = path.filter(|path| STORAGE_HANDLES.contains(&path.as_str())) {
                        self.add_violation(format!("it attaches data to {path}"), first_argument.span());
                    }
                }
                _ => {}
            }
        }
        walk::walk_call_expression(self, call);
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let Some(value) = declarator.init.as_ref().filter(|value| self.is_reached_from_instance(value))
        else {
            return walk::walk_variable_declarator(self, declarator);
        };
        self.aliases.extend(declarator.id.get_binding_identifiers().iter().map(|id| id.name.to_string()));
        if let BindingPattern::ObjectPattern(pattern) = &declarator.id
            && self.is_instance(value)
            && pattern.rest.is_none()
            && pattern.properties.iter().all(|property| {
                let member = property.key.static_name().and_then(|name| self.members.get(&*name));
                member.is_some_and(|member| *member != Member::Value)
            })
        {
            self.result.passes_context = true;
            return self.visit_object_pattern(pattern);
        }
        walk::walk_variable_declarator(self, declarator);
    }
}
