//! Qualifies the references to members of TypeScript namespaces.
//!
//! oxc compiles an exported member to a local variable and a copy in the namespace object. That is wrong for a mutable
//! member, and for a member that another block of the namespace uses. Both must be accessed through the object.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use oxc::ast::AstKind;
use oxc::ast::ast::{
    BindingIdentifier, Declaration, Statement, TSNamespaceDeclaration, TSNamespaceDeclarationBody,
};
use oxc::semantic::{NodeId, Semantic, SymbolId};

use super::BundleError;

/// Equal for the blocks that merge: the outermost block's symbol, and the names of the exported blocks inside it.
type NamespaceKey<'a> = (SymbolId, Vec<&'a str>);

/// Returns the source text of the module with the qualifiers inserted. Line numbers do not change.
pub(super) fn qualify_members(name: &str, semantic: &Semantic<'_>) -> Result<String, BundleError> {
    let (nodes, scoping, text) = (semantic.nodes(), semantic.scoping(), semantic.source_text());
    let mut member_names = HashMap::<NamespaceKey<'_>, HashSet<&str>>::new();
    let mut member_symbols = HashSet::new();
    for node in nodes.iter() {
        if let AstKind::TSNamespaceDeclaration(block) = node.kind() {
            // A namespace that contains only types is no value.
            let is_value =
                |member: &&BindingIdentifier<'_>| scoping.symbol_flags(member.symbol_id()).is_value();
            for member in list_members(block).into_iter().filter(is_value) {
                let key = get_namespace_key(semantic, node.id(), block);
                let is_new_name = member_names.entry(key).or_default().insert(member.name.as_str());
                let is_new_symbol = member_symbols.insert(member.symbol_id());
                if !is_new_name && is_new_symbol && scoping.symbol_flags(member.symbol_id()).is_enum() {
                    let message = format!(
                        "the enum {} cannot merge with one in another block of its namespace",
                        member.name
                    );
                    return Err(BundleError::at_offset(name, text, member.span.start, message));
                }
            }
        }
    }

    let mut insertions = BTreeMap::new();
    let mut alias_getters = BTreeMap::<_, BTreeSet<String>>::new();
    for node in nodes.iter().take_while(|_| !member_names.is_empty()) {
        let AstKind::IdentifierReference(identifier) = node.kind() else { continue };
        let (reference, member) =
            (scoping.get_reference(identifier.reference_id()), identifier.name.as_str());
        for ancestor in nodes.ancestors(node.id()).take_while(|_| reference.is_value()) {
            let AstKind::TSNamespaceDeclaration(block) = ancestor.kind() else { continue };
            let local_symbol = reference.symbol_id().filter(|&symbol| {
                scoping
                    .scope_ancestors(scoping.symbol_scope_id(symbol))
                    .any(|scope| scope == block.scope_id())
            });
            if let Some(symbol) = local_symbol {
                let flags = scoping.symbol_flags(symbol);
                if !member_symbols.contains(&symbol) || !flags.is_variable() || flags.is_const_variable() {
                    break;
                }
            } else {
                let names = member_names.get(&get_namespace_key(semantic, ancestor.id(), block));
                if !names.is_some_and(|names| names.contains(member)) {
                    continue;
                }
            }
            let mut namespace = block.id.name.to_string();
            if scoping.find_binding(node.scope_id(), block.id.name) != Some(block.id.symbol_id()) {
                // Another declaration hides the namespace's name, so a getter outside the block reads it.
                let (offset, path) = locate_statement(semantic, ancestor.id(), block);
                let (alias, key) = (format!("__namespace{offset}"), path.len());
                let getters = alias_getters.entry((offset, alias.clone())).or_default();
                getters.insert(format!("get path{key}() {{ return {path}; }},"));
                namespace = format!("{alias}.path{key}");
            }
            let is_shorthand = match nodes.parent_kind(node.id()) {
                AstKind::ObjectProperty(property) => property.shorthand,
                AstKind::AssignmentTargetPropertyIdentifier(property) => {
                    property.binding.span == identifier.span
                }
                _ => false,
            };
            let key = if is_shorthand { format!("{member}: ") } else { String::new() };
            insertions.insert(identifier.span.start as usize, format!("{key}{namespace}."));
            break;
        }
    }
    for ((offset, alias), getters) in alias_getters {
        insertions.insert(offset as usize, format!("const {alias} = {{ {} }}; ", String::from_iter(getters)));
    }

    let (mut qualified_text, mut copied_length) = (String::new(), 0);
    for (offset, insertion) in &insertions {
        qualified_text.extend([&text[copied_length..*offset], insertion]);
        copied_length = *offset;
    }
    Ok(qualified_text + &text[copied_length..])
}

/// Returns the offset of the statement that declares `block`, and the block's dotted name in that statement.
fn locate_statement(
    semantic: &Semantic<'_>,
    node_id: NodeId,
    block: &TSNamespaceDeclaration<'_>,
) -> (u32, String) {
    let (mut offset, mut path) = (block.span.start, block.id.name.to_string());
    for ancestor in semantic.nodes().ancestor_kinds(node_id) {
        match ancestor {
            AstKind::ExportDeclaration(export) => offset = export.span.start,
            AstKind::TSNamespaceDeclaration(parent) => {
                (offset, path) = (parent.span.start, format!("{}.{path}", parent.id.name));
            }
            _ => break,
        }
    }
    (offset, path)
}

fn get_namespace_key<'a>(
    semantic: &Semantic<'a>,
    node_id: NodeId,
    mut block: &'a TSNamespaceDeclaration<'a>,
) -> NamespaceKey<'a> {
    let (mut names, mut is_exported) = (Vec::new(), false);
    for ancestor in semantic.nodes().ancestor_kinds(node_id) {
        match ancestor {
            AstKind::ExportDeclaration(_) => is_exported = true,
            AstKind::TSModuleBlock(_) if is_exported => is_exported = false,
            AstKind::TSNamespaceDeclaration(parent) => {
                names.push(block.id.name.as_str());
                block = parent;
            }
            _ => break,
        }
    }
    (block.id.symbol_id(), names)
}

/// Lists the declarations that `block` exports, other than interfaces and type aliases.
fn list_members<'a>(block: &'a TSNamespaceDeclaration<'a>) -> Vec<&'a BindingIdentifier<'a>> {
    let statements = match &block.body {
        TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => return vec![&inner.id],
        TSNamespaceDeclarationBody::TSModuleBlock(body) => &body.body,
    };
    let mut members = Vec::new();
    for statement in statements {
        let Statement::ExportDeclaration(export) = statement else { continue };
        match &export.declaration {
            Declaration::VariableDeclaration(variables) => members.extend(
                variables.declarations.iter().flat_map(|variable| variable.id.get_binding_identifiers()),
            ),
            Declaration::TSTypeAliasDeclaration(_) | Declaration::TSInterfaceDeclaration(_) => {}
            declaration => members.extend(declaration.id()),
        }
    }
    members
}
