//! Refuses a field's initializer whose meaning changes when it moves into the constructor, as TypeScript does.

use oxc::ast::AstKind;
use oxc::ast::ast::{Class, ClassElement, FormalParameter, Function};
use oxc::semantic::{AstNode, Semantic};
use oxc::span::GetSpan;

use super::{BundleError, ClassFields};

pub(super) fn check_moved_initializers(
    name: &str,
    semantic: &Semantic<'_>,
    class_fields: ClassFields,
) -> Result<(), BundleError> {
    if class_fields == ClassFields::Define {
        return Ok(());
    }
    // oxc would decorate the key "null". Standard decorators have been rewritten by now.
    let mut fields = semantic.nodes().iter().filter_map(|node| node.kind().as_property_definition());
    if let Some(field) =
        fields.find(|field| field.key.static_name().is_none() && !field.decorators.is_empty())
    {
        let message = "without useDefineForClassFields, a field with a computed name cannot have a decorator";
        return Err(BundleError::at_offset(name, semantic.source_text(), field.span.start, message.into()));
    }
    let mut nodes = semantic.nodes().iter();
    let Some((node, text)) =
        nodes.find_map(|node| Some((node, find_captured_name(semantic, node, class_fields)?)))
    else {
        return Ok(());
    };
    let message = format!(
        "without useDefineForClassFields, this initializer runs in the constructor, where {text} has another \
         meaning; rename it, or assign the field in the constructor"
    );
    Err(BundleError::at_offset(name, semantic.source_text(), node.span().start, message))
}

/// Returns the name that `node` refers to, if it is in a moved initializer and the constructor has that name too.
fn find_captured_name<'a>(
    semantic: &Semantic<'a>,
    node: &AstNode<'a>,
    class_fields: ClassFields,
) -> Option<&'a str> {
    let (nodes, scoping) = (semantic.nodes(), semantic.scoping());
    let identifier = match node.kind() {
        AstKind::IdentifierReference(identifier) => Some(identifier),
        AstKind::NewTarget(_) => None,
        _ => return None,
    };
    for ancestor in nodes.ancestors(node.id()) {
        let field = match ancestor.kind() {
            AstKind::Function(_) if identifier.is_none() => return None,
            AstKind::PropertyDefinition(field) if !field.r#static => field,
            _ => continue,
        };
        let class = nodes.ancestor_kinds(ancestor.id()).find_map(AstKind::as_class)?;
        let value_span = field.value.as_ref().map(GetSpan::span).unwrap_or_default();
        if !value_span.contains_inclusive(node.span()) || !are_initializers_moved(class, class_fields) {
            continue;
        }
        let Some(identifier) = identifier else { return Some("new.target") };
        let reference = scoping.get_reference(identifier.reference_id());
        let is_local =
            reference.symbol_id().is_some_and(|id| value_span.contains_inclusive(scoping.symbol_span(id)));
        let symbol = find_constructor(class)
            .and_then(|function| scoping.get_binding(function.scope_id(), identifier.name));
        if reference.is_value() && !is_local && symbol.is_some_and(|id| scoping.symbol_flags(id).is_value()) {
            return Some(identifier.name.as_str());
        }
    }
    None
}

fn find_constructor<'c, 'a>(class: &'c Class<'a>) -> Option<&'c Function<'a>> {
    class.body.body.iter().find_map(|element| match element {
        ClassElement::MethodDefinition(method)
            if method.kind.is_constructor() && method.value.body.is_some() =>
        {
            Some(&*method.value)
        }
        _ => None,
    })
}

fn are_initializers_moved(class: &Class<'_>, class_fields: ClassFields) -> bool {
    let has_parameter_property = find_constructor(class)
        .is_some_and(|function| function.params.items.iter().any(FormalParameter::has_modifier));
    (class_fields == ClassFields::AssignAll && has_parameter_property)
        || class.body.body.iter().any(|element| {
            matches!(element, ClassElement::PropertyDefinition(field)
                if !field.r#static && field.value.is_some() && !field.key.is_private_identifier())
        })
}
