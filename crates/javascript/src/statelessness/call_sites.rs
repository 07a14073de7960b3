//! Finds `accept()`, plain `ctx.step` and data that is attached to `ctx` in all modules, since a class can reach them through a helper.

use std::cell::OnceCell;
use std::collections::HashSet;

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{Argument, BindingPattern, Expression, PropertyKey};
use oxc::ast_visit::Visit;
use oxc::span::{GetSpan, SourceType, Span};

use super::this_usage::{as_member, get_member_name};
use crate::bundler::parse_script;
use crate::module_table::ModuleTable;

pub(super) struct CallSite<'m> {
    pub module: &'m str,
    pub location: String,
    /// The last name of the expression before the member that the site uses.
    pub receiver: Option<String>,
    /// The source text of the classes, methods and functions around the site. A static member has none of a class.
    pub enclosing_texts: Vec<&'m str>,
}

impl CallSite<'_> {
    pub fn is_in_package(&self) -> bool {
        is_package(self.module)
    }
}

fn is_package(module: &str) -> bool {
    module.contains("node_modules/")
}

/// Parses a module only when a class needs the result, and only if it has a word that a site needs.
pub(super) struct CallSites<'m> {
    modules: &'m ModuleTable,
    accept_calls: OnceCell<Vec<CallSite<'m>>>,
    plain_steps: OnceCell<Vec<CallSite<'m>>>,
    unbound_steps: OnceCell<Vec<CallSite<'m>>>,
    attachments: OnceCell<Vec<CallSite<'m>>>,
    prototype_uses: OnceCell<Vec<CallSite<'m>>>,
}

impl<'m> CallSites<'m> {
    pub fn new(modules: &'m ModuleTable) -> Self {
        Self {
            modules,
            accept_calls: OnceCell::new(),
            plain_steps: OnceCell::new(),
            unbound_steps: OnceCell::new(),
            attachments: OnceCell::new(),
            prototype_uses: OnceCell::new(),
        }
    }

    pub fn list_accept_calls(&self) -> &[CallSite<'m>] {
        self.accept_calls.get_or_init(|| self.find_sites(SiteKind::Accept))
    }

    pub fn list_plain_steps(&self) -> &[CallSite<'m>] {
        self.plain_steps.get_or_init(|| self.find_sites(SiteKind::Step))
    }

    /// The calls of `step` with a callback, outside packages, on a variable or property that may be `ctx`: it is not named
    /// `call`, and its module assigns no result of `getCall()` to that name. In a package, only those on `ctx` count.
    pub fn list_unbound_steps(&self) -> &[CallSite<'m>] {
        self.unbound_steps.get_or_init(|| self.find_sites(SiteKind::UnboundStep))
    }

    /// The code outside packages that can keep state under `ctx`: a weak collection, or an assignment to a property.
    pub fn list_attachments(&self) -> &[CallSite<'m>] {
        self.attachments.get_or_init(|| self.find_sites(SiteKind::Attachment))
    }

    /// Each `receiver.prototype` in a function outside packages. Such a function can run after the analysis.
    pub fn list_prototype_uses(&self) -> &[CallSite<'m>] {
        self.prototype_uses.get_or_init(|| self.find_sites(SiteKind::PrototypeUse))
    }

    fn find_sites(&self, kind: SiteKind) -> Vec<CallSite<'m>> {
        let mut sites = Vec::new();
        for module in self.modules.list_application_modules() {
            let source = self.modules.get_source(module).unwrap_or_default();
            let may_have_site = match kind {
                SiteKind::Accept => source.contains("accept"),
                SiteKind::Step | SiteKind::UnboundStep => source.contains("step"),
                SiteKind::PrototypeUse => !is_package(module) && source.contains("prototype"),
                SiteKind::Attachment => {
                    !is_package(module) && (source.contains("Weak") || source.contains("ctx"))
                }
            };
            if !may_have_site || !self.modules.is_compilable(module) {
                continue;
            }
            let (allocator, mut finder) = (Allocator::default(), SiteFinder::new(kind));
            match parse_script(&allocator, module, source, SourceType::mjs()) {
                Ok(parsed) => finder.visit_program(&parsed.program),
                Err(_) if kind == SiteKind::Accept => finder.add_site(None, Span::default()),
                Err(_) => {}
            }
            for (receiver, offset, enclosing_spans) in finder.sites {
                let may_be_context = |name: &String| match kind {
                    SiteKind::PrototypeUse => true,
                    SiteKind::UnboundStep if !is_package(module) => !finder.call_names.contains(name),
                    _ => finder.context_names.contains(name),
                };
                if receiver.as_ref().is_none_or(may_be_context) {
                    let location = self.modules.map_offset(module, offset as usize);
                    let enclosing_texts =
                        enclosing_spans.iter().map(|span| span.source_text(source)).collect();
                    sites.push(CallSite { module, location, receiver, enclosing_texts });
                }
            }
        }
        sites
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SiteKind {
    Accept,
    Step,
    UnboundStep,
    Attachment,
    PrototypeUse,
}

/// Whether `arguments` can be a step's name and callback, and the syntax shows the type of at least one of the two.
fn has_step_arguments(arguments: &[Argument<'_>]) -> bool {
    let mut expressions =
        arguments.iter().map(|argument| Some(argument.as_expression()?.get_inner_expression()));
    let (Some(Some(name)), Some(Some(callback))) = (expressions.next(), expressions.next()) else {
        return false;
    };
    let is_data = |expression: &Expression<'_>| {
        expression.is_literal()
            || matches!(
                expression,
                Expression::ObjectExpression(_)
                    | Expression::ArrayExpression(_)
                    | Expression::TemplateLiteral(_)
            )
    };
    if name.is_string_literal() { !is_data(callback) } else { !is_data(name) && callback.is_function() }
}

struct SiteFinder {
    kind: SiteKind,
    /// `ctx`, and the variables and fields of the module that are assigned from it.
    context_names: HashSet<String>,
    /// `call`, and the variables of the module that are initialized with `getCall()`.
    call_names: HashSet<String>,
    /// `None` stands for a static member.
    enclosing_spans: Vec<Option<Span>>,
    function_depth: usize,
    /// The receiver's name if the site depends on it, the offset, and the enclosing definitions.
    sites: Vec<(Option<String>, u32, Vec<Span>)>,
}

impl SiteFinder {
    fn new(kind: SiteKind) -> Self {
        Self {
            kind,
            context_names: ["ctx".to_owned()].into(),
            call_names: ["call".to_owned()].into(),
            enclosing_spans: Vec::new(),
            function_depth: 0,
            sites: Vec::new(),
        }
    }

    fn add_site(&mut self, receiver: Option<String>, span: Span) {
        let enclosing_spans = self.enclosing_spans.iter().rev().map_while(|span| *span).collect();
        self.sites.push((receiver, span.start, enclosing_spans));
    }

    fn add_alias(&mut self, name: Option<String>, value: Option<&Expression<'_>>) {
        if value.and_then(get_last_name).is_some_and(|name| self.context_names.contains(&name)) {
            self.context_names.extend(name);
        }
    }

    /// `receiver` is the last name of the value that `pattern` binds.
    fn visit_destructuring(&mut self, pattern: &BindingPattern<'_>, receiver: Option<String>) {
        match pattern {
            BindingPattern::BindingIdentifier(identifier)
                if receiver.as_ref().is_some_and(|name| self.context_names.contains(name)) =>
            {
                self.context_names.insert(identifier.name.to_string());
            }
            BindingPattern::ObjectPattern(pattern) => {
                for property in &pattern.properties {
                    let name = property.key.static_name().map(String::from);
                    if self.kind == SiteKind::Step && name.as_deref() == Some("step") && receiver.is_some() {
                        self.add_site(receiver.clone(), property.span);
                    }
                    self.visit_destructuring(&property.value, name);
                }
            }
            _ => {}
        }
    }

    fn find_step(&mut self, node: AstKind<'_>) {
        match node {
            AstKind::StaticMemberExpression(member) if member.property.name == "step" => {
                self.add_member_site(&member.object, member.span);
            }
            AstKind::ComputedMemberExpression(member)
                if member.expression.is_specific_string_literal("step") =>
            {
                self.add_member_site(&member.object, member.span);
            }
            _ => {}
        }
    }

    fn find_unbound_step(&mut self, node: AstKind<'_>) {
        match node {
            AstKind::CallExpression(call) if has_step_arguments(&call.arguments) => {
                if let Some(callee) = as_member(&call.callee)
                    && callee.static_property_name() == Some("step")
                {
                    self.add_member_site(callee.object(), callee.span());
                }
            }
            AstKind::VariableDeclarator(declarator) => {
                if let Some(Expression::CallExpression(call)) = &declarator.init
                    && get_last_name(&call.callee).is_some_and(|name| name == "getCall")
                {
                    self.call_names
                        .extend(declarator.id.get_binding_identifier().map(|id| id.name.to_string()));
                }
            }
            _ => {}
        }
    }

    fn find_attachment(&mut self, node: AstKind<'_>) {
        let target = match node {
            AstKind::IdentifierReference(identifier)
                if matches!(&*identifier.name, "WeakMap" | "WeakSet") =>
            {
                return self.add_site(None, identifier.span);
            }
            AstKind::AssignmentExpression(assignment) => assignment.left.as_member_expression(),
            AstKind::UpdateExpression(update) => update.argument.as_member_expression(),
            _ => None,
        };
        if let Some(member) = target {
            self.add_member_site(member.object(), member.span());
        }
    }

    fn find_prototype_use(&mut self, node: AstKind<'_>) {
        if let AstKind::StaticMemberExpression(member) = node
            && member.property.name == "prototype"
            && self.function_depth > 0
        {
            self.add_member_site(&member.object, member.span);
        }
    }

    fn find_accept_call(&mut self, node: AstKind<'_>) {
        if let AstKind::CallExpression(call) = node
            && let Some(mut callee) = as_member(&call.callee)
        {
            if matches!(callee.static_property_name(), Some("apply" | "bind" | "call")) {
                callee = as_member(callee.object()).unwrap_or(callee);
            }
            if callee.static_property_name() == Some("accept") && !is_instance_method_call(callee.object()) {
                self.add_site(None, call.span);
            }
        }
    }

    fn find_context_alias(&mut self, node: AstKind<'_>) {
        match node {
            AstKind::VariableDeclarator(declarator) => {
                self.visit_destructuring(&declarator.id, declarator.init.as_ref().and_then(get_last_name));
            }
            AstKind::PropertyDefinition(field) => {
                let name = match &field.key {
                    PropertyKey::PrivateIdentifier(identifier) => Some(format!("#{}", identifier.name)),
                    key => key.static_name().map(String::from),
                };
                self.add_alias(name, field.value.as_ref());
            }
            AstKind::AssignmentExpression(assignment) => {
                let name = assignment.left.as_member_expression().and_then(get_member_name);
                self.add_alias(name, Some(&assignment.right));
            }
            _ => {}
        }
    }

    fn add_member_site(&mut self, receiver: &Expression<'_>, span: Span) {
        if let Some(name) = get_last_name(receiver) {
            self.add_site(Some(name), span);
        }
    }
}

/// Returns `b` for `b` and for `a.b`.
fn get_last_name(expression: &Expression<'_>) -> Option<String> {
    match expression.get_identifier_reference() {
        Some(identifier) => Some(identifier.name.to_string()),
        None => get_member_name(as_member(expression)?),
    }
}

/// Returns the entry of `enclosing_spans` for `node`, if it has one.
fn get_definition_span(node: AstKind<'_>) -> Option<Option<Span>> {
    match node {
        AstKind::MethodDefinition(method) => Some(Some(method.span).filter(|_| !method.r#static)),
        AstKind::PropertyDefinition(field) if field.r#static => Some(None),
        AstKind::StaticBlock(_) => Some(None),
        AstKind::Class(_) | AstKind::Function(_) | AstKind::ObjectProperty(_) => Some(Some(node.span())),
        _ => None,
    }
}

impl<'a> Visit<'a> for SiteFinder {
    fn enter_node(&mut self, node: AstKind<'a>) {
        self.enclosing_spans.extend(get_definition_span(node));
        self.function_depth += usize::from(node.is_function_like());
        match self.kind {
            SiteKind::PrototypeUse => return self.find_prototype_use(node),
            SiteKind::Accept => return self.find_accept_call(node),
            SiteKind::UnboundStep => return self.find_unbound_step(node),
            SiteKind::Step => self.find_step(node),
            SiteKind::Attachment => self.find_attachment(node),
        }
        self.find_context_alias(node);
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.function_depth -= usize::from(node.is_function_like());
        if get_definition_span(node).is_some() {
            self.enclosing_spans.pop();
        }
    }
}

/// An application can have a method named `accept` too.
fn is_instance_method_call(receiver: &Expression<'_>) -> bool {
    matches!(receiver, Expression::ThisExpression(_) | Expression::Super(_))
}
