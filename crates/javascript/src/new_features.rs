//! Finds uses of the parts of the JavaScript API that the nodes of an older protocol version lack.

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{ImportDeclarationSpecifier, Program};
use oxc::ast_visit::Visit;
use oxc::semantic::SemanticBuilder;
use oxc::span::{SourceType, Span};
use pindb_protocol::ProtocolVersion;

use crate::Bundle;
use crate::builtins::find_node_module;
use crate::bundler::parse_script;
use crate::module_table::ModuleTable;
use crate::nesting::run_on_parser_stack;

/// The methods of `ctx`, with the version that introduced each.
const METHODS: [(&str, ProtocolVersion); 2] =
    [("getCall", ProtocolVersion::V4), ("withStorage", ProtocolVersion::V4)];
/// Those whose names other objects have too, so that they count only on a receiver named `ctx`.
const AMBIGUOUS_METHODS: [(&str, ProtocolVersion); 2] =
    [("send", ProtocolVersion::V4), ("eraseResults", ProtocolVersion::V4)];
/// The exports of "pindb:runtime", likewise.
const EXPORTS: [(&str, ProtocolVersion); 2] =
    [("storage", ProtocolVersion::V4), ("NonRetryableError", ProtocolVersion::V4)];
/// The global classes of protocol 4. Only the application's own `new` counts, because packages test for them first.
const CLASSES: [&str; 14] = [
    "Blob",
    "CompressionStream",
    "DecompressionStream",
    "File",
    "FixedLengthStream",
    "FormData",
    "IdentityTransformStream",
    "MessageChannel",
    "ReadableStream",
    "TextDecoderStream",
    "TextEncoderStream",
    "TransformStream",
    "URLPattern",
    "WritableStream",
];

pub(crate) const CRON_FEATURE: &str = "triggers.crons";

/// Raises `bundle.format_version` if the bundle uses something that nodes of 0.4.0 lack, and describes that use.
/// Such a node does not check for it, and would otherwise deploy code that fails on it.
pub fn mark_new_features(bundle: &mut Bundle) -> Option<String> {
    let feature = (!bundle.crons.is_empty())
        .then(|| CRON_FEATURE.to_owned())
        .or_else(|| find_new_feature(&ModuleTable::new(bundle), ProtocolVersion::V3))?;
    bundle.format_version = Bundle::PROTOCOL_4_FORMAT_VERSION;
    Some(feature)
}

/// Describes the first use of something that nodes of `version` lack.
pub(crate) fn find_new_feature(modules: &ModuleTable, version: ProtocolVersion) -> Option<String> {
    if version >= ProtocolVersion::CURRENT {
        return None;
    }
    run_on_parser_stack(|| search_modules(modules, version))
        .unwrap_or_else(|error| Some(format!("modules that could not be checked ({error})")))
}

fn search_modules(modules: &ModuleTable, version: ProtocolVersion) -> Option<String> {
    modules.list_application_modules().into_iter().filter(|name| modules.is_compilable(name)).find_map(
        |name| {
            let (allocator, mut finder) = (
                Allocator::default(),
                FeatureFinder { modules, name, version, first_use: None, try_block: Span::default() },
            );
            let program =
                parse_script(&allocator, name, modules.get_source(name)?, SourceType::mjs()).ok()?.program;
            finder.visit_program(&program);
            if version < ProtocolVersion::V4 && !name.contains("node_modules/") {
                finder.first_use = finder.first_use.or_else(|| find_global_class(&program));
            }
            let (feature, span) = finder.first_use?;
            Some(format!("{feature} ({})", modules.map_offset(name, span.start as usize)))
        },
    )
}

fn find_global_class(program: &Program<'_>) -> Option<(&'static str, Span)> {
    let semantic = SemanticBuilder::new().with_build_nodes(true).build(program).semantic;
    semantic.nodes().iter().find_map(|node| {
        let callee = node.kind().as_new_expression()?.callee.get_identifier_reference()?;
        let class_name = CLASSES.iter().find(|class_name| callee.name == **class_name)?;
        semantic.is_reference_to_global_variable(callee).then_some((*class_name, callee.span))
    })
}

struct FeatureFinder<'a> {
    modules: &'a ModuleTable,
    name: &'a str,
    version: ProtocolVersion,
    first_use: Option<(&'static str, Span)>,
    /// The latest `try` block with a `catch` clause that is inside no other.
    try_block: Span,
}

impl FeatureFinder<'_> {
    /// An `import()`, and a `require` in a `try` block with a `catch` clause, are exempt, because packages catch their failure.
    fn check_node_import(&mut self, node: AstKind<'_>) {
        let source = match node {
            AstKind::ImportDeclaration(import) => Some(&import.source),
            AstKind::ExportFromDeclaration(export) => Some(&export.source),
            AstKind::ExportAllDeclaration(export) => Some(&export.source),
            AstKind::CallExpression(call) => call.common_js_require(),
            _ => None,
        };
        if let Some(source) = source
            && self.version < ProtocolVersion::V4
            && !self.try_block.contains_inclusive(source.span)
            && find_node_module(&source.value).is_some()
            && self.modules.find_bundled_import(self.name, &source.value).is_none()
        {
            self.first_use.get_or_insert(("a Node.js module", source.span));
        }
    }

    fn check_name(&mut self, features: &[(&'static str, ProtocolVersion)], name: &str, span: Span) {
        let feature = features.iter().find(|(feature, version)| *feature == name && *version > self.version);
        self.first_use = self.first_use.or(feature.map(|(feature, _)| (*feature, span)));
    }
}

impl<'a> Visit<'a> for FeatureFinder<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        self.check_node_import(node);
        match node {
            AstKind::TryStatement(statement)
                if statement.handler.is_some() && !self.try_block.contains_inclusive(statement.span) =>
            {
                self.try_block = statement.block.span;
            }
            AstKind::StaticMemberExpression(member) => {
                self.check_name(&METHODS, &member.property.name, member.span);
                let receiver_name =
                    member.object.as_member_expression().and_then(|receiver| receiver.static_property_name());
                if receiver_name == Some("ctx") {
                    self.check_name(&AMBIGUOUS_METHODS, &member.property.name, member.span);
                }
            }
            AstKind::ImportDeclaration(import) if import.source.value == "pindb:runtime" => {
                for specifier in import.specifiers.iter().flatten() {
                    if let ImportDeclarationSpecifier::ImportSpecifier(specifier) = specifier {
                        self.check_name(&EXPORTS, &specifier.imported.name(), specifier.span);
                    }
                }
            }
            AstKind::ExportFromDeclaration(export) if export.source.value == "pindb:runtime" => {
                for specifier in &export.specifiers {
                    self.check_name(&EXPORTS, &specifier.local.name(), specifier.span);
                }
            }
            _ => {}
        }
    }
}
