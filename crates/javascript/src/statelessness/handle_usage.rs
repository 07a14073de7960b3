//! Finds the uses of `ctx` and its objects through which other code could keep state under them.
//!
//! Each call with an instance of its own has its own `ctx`, so a lock in a property of it, or in a map under it, would
//! exclude no other call. A method may therefore only read the members of these objects, call their methods, compare them,
//! convert them to strings and alias them.

use std::collections::{BTreeSet, HashMap};

use oxc::ast::ast::{
    Argument, BinaryExpression, BindingPattern, CallExpression, Expression, Function, LogicalExpression,
    MemberExpression, SimpleAssignmentTarget, Statement, TaggedTemplateExpression, TemplateLiteral,
    UnaryExpression, VariableDeclarator,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::ScopeFlags;
use oxc::span::{GetSpan, Span};

use super::this_usage::{Member, Members, as_member, get_member_name};

/// The objects that each instance has for itself.
const INSTANCE_OBJECTS: [&str; 5] = ["ctx", "ctx.id", "ctx.storage", "ctx.storage.sql", "ctx.storage.kv"];
const INSTANCE: &str = "this";
/// It stands for all parts of `env` and `ctx.exports`, which the calls share.
const NAMESPACES: &str = "env";

/// What an expression may evaluate to: `INSTANCE`, `NAMESPACES` and any of `INSTANCE_OBJECTS`.
type Paths = BTreeSet<&'static str>;

/// By name. Scopes are ignored, so a name has the paths of all its declarations.
pub(super) type Aliases = HashMap<String, Paths>;

fn find_path(path: &str) -> Option<&'static str> {
    let is_shared = matches!(path.split('.').next(), Some("env")) || path.starts_with("ctx.exports");
    INSTANCE_OBJECTS.into_iter().find(|object| *object == path).or(is_shared.then_some(NAMESPACES))
}

/// Returns whether `paths` had a path that `name` lacked.
fn add_alias(aliases: &mut Aliases, name: &str, paths: &Paths) -> bool {
    let is_new = paths.iter().any(|path| aliases.get(name).is_none_or(|known| !known.contains(path)));
    if is_new {
        aliases.entry(name.to_owned()).or_default().extend(paths);
    }
    is_new
}

/// The analysis of one method.
pub(super) struct HandleUsage<'m> {
    members: &'m Members,
    /// The getters that return a handle.
    getters: &'m mut Aliases,
    variables: Aliases,
    /// Whether the current pass has added to `variables`.
    has_new_variable: bool,
    has_new_getter: bool,
    escape: Option<(&'static str, Span)>,
}

pub(super) struct HandleResult {
    /// The first object that other code can receive, and where.
    pub escape: Option<(&'static str, Span)>,
    /// Whether the methods that were checked earlier must be checked again.
    pub has_new_getter: bool,
}

impl<'m> HandleUsage<'m> {
    pub fn new(members: &'m Members, getters: &'m mut Aliases) -> Self {
        let variables = Aliases::new();
        Self { members, getters, variables, has_new_variable: false, has_new_getter: false, escape: None }
    }

    /// `getter_name` is set if `function` is a getter, whose last statement may return a handle.
    pub fn check_function(mut self, function: &Function<'_>, getter_name: Option<&str>) -> HandleResult {
        // A closure can use a variable that is declared after it.
        loop {
            (self.has_new_variable, self.escape) = (false, None);
            let statements = function.body.as_ref().and_then(|body| body.statements.split_last());
            if let (Some(name), Some((Statement::ReturnStatement(last), others))) = (getter_name, statements)
                && let Some(value) = &last.argument
            {
                others.iter().for_each(|statement| self.visit_statement(statement));
                let paths = self.resolve_paths(value);
                self.has_new_getter |= add_alias(self.getters, name, &paths);
                self.visit_operand(value);
            } else {
                walk::walk_function(&mut self, function, ScopeFlags::Function);
            }
            if !self.has_new_variable {
                return HandleResult { escape: self.escape, has_new_getter: self.has_new_getter };
            }
        }
    }

    fn resolve_paths(&self, expression: &Expression<'_>) -> Paths {
        match expression.without_parentheses() {
            Expression::ThisExpression(_) | Expression::Super(_) => [INSTANCE].into(),
            Expression::Identifier(variable) => {
                self.variables.get(&*variable.name).cloned().unwrap_or_default()
            }
            expression => as_member(expression).map_or_else(Paths::new, |member| {
                self.select_member(&self.resolve_paths(member.object()), get_member_name(member).as_deref())
            }),
        }
    }

    /// `name` is `None` if it is computed.
    fn select_member(&self, objects: &Paths, name: Option<&str>) -> Paths {
        let mut paths = Paths::new();
        for &object in objects {
            match (object, name) {
                (INSTANCE, Some(name)) => {
                    paths.extend(self.getters.get(name).into_iter().flatten());
                    if let Some(Member::Handle(path)) = self.members.get(name) {
                        paths.extend(find_path(path));
                    }
                }
                (_, Some(name)) => paths.extend(find_path(&format!("{object}.{name}"))),
                (NAMESPACES, None) => paths.extend([NAMESPACES]),
                (_, None) => paths.extend(
                    INSTANCE_OBJECTS
                        .into_iter()
                        .filter(|path| path.rsplit_once('.').is_some_and(|(parent, _)| parent == object)),
                ),
            }
        }
        paths
    }

    fn record_escape(&mut self, paths: &Paths, span: Span) {
        let object = paths.iter().find(|path| INSTANCE_OBJECTS.contains(path));
        self.escape = self.escape.or(object.map(|object| (*object, span)));
    }

    /// Visits an expression whose own value no other code receives.
    fn visit_operand(&mut self, expression: &Expression<'_>) {
        match as_member(expression) {
            Some(member) => self.visit_member_expression(member),
            None => walk::walk_expression(self, expression.without_parentheses()),
        }
    }

    fn bind_pattern(&mut self, pattern: &BindingPattern<'_>, paths: &Paths) {
        match pattern {
            BindingPattern::BindingIdentifier(variable) => {
                self.has_new_variable |= add_alias(&mut self.variables, &variable.name, paths);
            }
            BindingPattern::AssignmentPattern(pattern) => self.bind_pattern(&pattern.left, paths),
            BindingPattern::ObjectPattern(pattern) => {
                for property in &pattern.properties {
                    let member_paths = self.select_member(paths, property.key.static_name().as_deref());
                    self.bind_pattern(&property.value, &member_paths);
                }
                if let Some(rest) = &pattern.rest {
                    self.record_escape(&self.select_member(paths, None), rest.span);
                }
            }
            BindingPattern::ArrayPattern(pattern) => self.record_escape(paths, pattern.span),
        }
    }

    /// Whether `callee` is a function of the runtime, which keeps nothing under its first argument.
    fn is_builtin_callee(&self, callee: &Expression<'_>) -> bool {
        let Some(member) = as_member(callee) else { return callee.is_specific_id("String") };
        let receiver = match member.static_property_name() {
            Some("apply" | "bind" | "call") => as_member(member.object()).map(MemberExpression::object),
            Some("equals" | "get") => Some(member.object()),
            _ => None,
        };
        let paths = receiver.map(|receiver| self.resolve_paths(receiver)).unwrap_or_default();
        !paths.is_empty() && !paths.contains(INSTANCE)
    }
}

impl<'a> Visit<'a> for HandleUsage<'_> {
    fn visit_expression(&mut self, expression: &Expression<'a>) {
        self.record_escape(&self.resolve_paths(expression), expression.span());
        walk::walk_expression(self, expression);
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        if member.static_property_name() == Some("valueOf") {
            self.record_escape(&self.resolve_paths(member.object()), member.span());
        }
        self.visit_operand(member.object());
        if let MemberExpression::ComputedMemberExpression(member) = member {
            self.visit_operand(&member.expression);
        }
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        if let Some(member) = target.as_member_expression() {
            self.record_escape(&self.resolve_paths(member.object()), member.span());
        }
        walk::walk_simple_assignment_target(self, target);
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        self.visit_binding_pattern(&declarator.id);
        if let Some(value) = &declarator.init {
            self.bind_pattern(&declarator.id, &self.resolve_paths(value));
            self.visit_operand(value);
        }
    }

    fn visit_unary_expression(&mut self, expression: &UnaryExpression<'a>) {
        self.visit_operand(&expression.argument);
    }

    fn visit_binary_expression(&mut self, expression: &BinaryExpression<'a>) {
        self.visit_operand(&expression.left);
        self.visit_operand(&expression.right);
    }

    fn visit_logical_expression(&mut self, expression: &LogicalExpression<'a>) {
        match expression.operator.is_and() {
            true => self.visit_operand(&expression.left),
            false => self.visit_expression(&expression.left),
        }
        self.visit_expression(&expression.right);
    }

    fn visit_template_literal(&mut self, template: &TemplateLiteral<'a>) {
        template.expressions.iter().for_each(|expression| self.visit_operand(expression));
    }

    fn visit_tagged_template_expression(&mut self, template: &TaggedTemplateExpression<'a>) {
        self.visit_operand(&template.tag);
        template.quasi.expressions.iter().for_each(|expression| self.visit_expression(expression));
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.visit_operand(&call.callee);
        for (index, argument) in call.arguments.iter().enumerate() {
            match Argument::as_expression(argument) {
                Some(first) if index == 0 && self.is_builtin_callee(&call.callee) => {
                    self.visit_operand(first)
                }
                _ => self.visit_argument(argument),
            }
        }
    }
}
