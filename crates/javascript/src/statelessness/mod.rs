//! Decides which entity classes get an instance per call. See docs/transactions.md#instances.
//!
//! The input is the evaluated application: the source text of each function on a class's prototype chain. Imports,
//! mixins and decorators therefore need no analysis. A deployment must keep its instances across upgrades, so a change of
//! the rules applies only from a new `Bundle::format_version`.

mod call_sites;
mod declarations;
mod handle_usage;
mod this_usage;

use std::collections::BTreeMap;

use oxc::allocator::Allocator;
use oxc::ast::ast::Expression;
use oxc::parser::{ParseOptions, Parser};
use oxc::span::SourceType;
use pindb_runtime::EntityError;
use serde::Deserialize;

use self::call_sites::{CallSite, CallSites};
use self::declarations::analyze_chain;
use crate::module_table::ModuleTable;
use crate::nesting::is_within_depth_limit;

/// An exported class, as `describeClasses` in `builtins/class-sources.ts` reports it.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ClassDescription {
    name: String,
    is_durable_object: bool,
    /// The value of `static instancePerCall`.
    declared_setting: Option<bool>,
    has_durable_methods: bool,
    /// From `Entity` to the class itself.
    chain: Vec<ChainLink>,
}

/// One prototype of a class's instances.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ChainLink {
    /// `None` for a built-in base class.
    class: Option<FunctionSource>,
    /// Whether the constructors inherit from each other as their prototypes do.
    is_regular: bool,
    members: Vec<PrototypeMember>,
}

#[derive(Deserialize)]
struct PrototypeMember {
    name: String,
    kind: MemberKind,
    functions: Vec<FunctionSource>,
}

#[derive(Clone, Copy, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "camelCase")]
enum MemberKind {
    Method,
    Accessor,
    Value,
}

#[derive(Deserialize)]
struct FunctionSource {
    text: String,
    /// Empty for a native function.
    module: String,
}

/// Why the calls of a class share an instance.
pub(crate) struct Sharing {
    pub reason: String,
    /// The source position of a plain `ctx.step` that the class can run.
    pub plain_step_location: Option<String>,
}

#[derive(Default)]
pub(crate) struct Classification {
    /// Whether each is stateless. A class that declares `instancePerCall` need not be.
    pub per_call_classes: BTreeMap<String, bool>,
    pub shared_classes: BTreeMap<String, Sharing>,
}

/// The first `Bundle::format_version` in which it counts that other code can receive a handle.
const ESCAPE_FORMAT_VERSION: u32 = 3;

/// It must run on the parser's stack. Fails if a class has to declare `instancePerCall`.
pub(crate) fn classify_classes(
    classes: &[ClassDescription],
    modules: &ModuleTable,
    format_version: u32,
) -> Result<Classification, EntityError> {
    let checks_escapes = format_version >= ESCAPE_FORMAT_VERSION;
    let (call_sites, mut classification) = (CallSites::new(modules), Classification::default());
    let is_in_an_entity_class = |site: &CallSite<'_>| classes.iter().any(|class| class.contains_site(site));
    for class in classes {
        let analysis = analyze_chain(&class.chain, modules);
        let is_stateless = analysis.reason.is_none();
        let find_accept_call = || {
            // Only `fetch` can connect a socket, so no other class gets one from a helper.
            let has_fetch =
                class.chain.iter().flat_map(|link| &link.members).any(|item| item.name == "fetch");
            let site = (call_sites.list_accept_calls().iter())
                .find(|site| class.contains_site(site) || (has_fetch && !is_in_an_entity_class(site)))?;
            Some(format!("it can call accept() ({})", site.location))
        };
        let find_attachment = || {
            let site = (call_sites.list_attachments().iter())
                .find(|site| class.contains_site(site) || !is_in_an_entity_class(site))?;
            Some(format!("the application can attach data to its ctx ({})", site.location))
        };
        let reason = match class.declared_setting {
            _ if class.is_durable_object => Some("it is a DurableObject".to_owned()),
            Some(true) => None,
            Some(false) => Some("it declares instancePerCall = false".to_owned()),
            None => analysis.reason.or_else(find_accept_call).or_else(find_attachment),
        };
        let find_prototype_use = || {
            let mut sites = call_sites.list_prototype_uses().iter();
            let site = sites.find(|site| site.receiver.as_ref().is_some_and(|name| class.has_name(name)))?;
            Some(format!("a function can change its prototype ({})", site.location))
        };
        let is_inferred = checks_escapes && reason.is_none() && class.declared_setting.is_none();
        let escape = is_inferred.then(|| analysis.escape.or_else(find_prototype_use)).flatten();
        // Sharing would silently expose its steps to other calls' code and rollbacks.
        if let Some(escape) = escape.as_ref().filter(|_| class.has_durable_methods) {
            return Err(EntityError::new(format!(
                "{} has durable methods, and {escape}. Declare `static instancePerCall = true` if that code keeps no \
                 lock or cache under it, and otherwise `static instancePerCall = false`",
                class.name
            )));
        }
        let Some(reason) = reason.or(escape) else {
            classification.per_call_classes.insert(class.name.clone(), is_stateless);
            continue;
        };
        let steps = if class.has_durable_methods { call_sites.list_plain_steps() } else { &[] };
        let plain_step = steps.iter().find(|site| {
            class.contains_site(site)
                || (analysis.passes_context && !site.is_in_package() && !is_in_an_entity_class(site))
        });
        // A function that receives `ctx` can give it any name.
        let find_unbound_step = || {
            let is_checked = checks_escapes && class.has_durable_methods && analysis.passes_context;
            let steps = if is_checked { call_sites.list_unbound_steps() } else { &[] };
            steps.iter().find(|site| class.contains_site(site) || !is_in_an_entity_class(site))
        };
        let plain_step_location = plain_step.or_else(find_unbound_step).map(|site| site.location.clone());
        classification.shared_classes.insert(class.name.clone(), Sharing { reason, plain_step_location });
    }
    Ok(classification)
}

impl ClassDescription {
    /// Whether the class is exported as `name`, or it or a base class is declared with that name.
    fn has_name(&self, name: &str) -> bool {
        let is_separator = |character: char| character.is_whitespace() || character == '{';
        let mut sources = self.chain.iter().filter_map(|link| link.class.as_ref());
        self.name == name || sources.any(|source| source.text.split(is_separator).nth(1) == Some(name))
    }

    fn contains_site(&self, site: &CallSite<'_>) -> bool {
        let mut sources = self.chain.iter().flat_map(|link| {
            link.class.iter().chain(link.members.iter().flat_map(|member| &member.functions))
        });
        sources.any(|source| source.module == site.module && site.enclosing_texts.contains(&&*source.text))
    }
}

impl FunctionSource {
    /// Parses the text between `prefix` and `suffix`.
    fn parse_expression<'a>(
        &self,
        allocator: &'a Allocator,
        prefix: &str,
        suffix: &str,
    ) -> Option<Expression<'a>> {
        let text = allocator.alloc_concat_strs_array([prefix, &self.text, suffix]);
        let options = ParseOptions { preserve_parens: false, ..ParseOptions::default() };
        let parser = Parser::new(allocator, text, SourceType::mjs()).with_options(options);
        parser.parse_expression().ok().filter(is_within_depth_limit)
    }

    /// Appends to `reason` the source position of `offset` in the text.
    fn locate_reason(&self, reason: &str, offset: usize, modules: &ModuleTable) -> String {
        match modules.get_source(&self.module).and_then(|source| source.find(&self.text)) {
            Some(start) => format!("{reason} ({})", modules.map_offset(&self.module, start + offset)),
            None => reason.to_owned(),
        }
    }
}
