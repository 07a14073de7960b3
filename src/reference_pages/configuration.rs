//! docs/configuration.md, from the default configuration and the doc comments of its fields.

use pindb_node::NodeConfig;
use syn::{Expr, ExprLit, Field, Item, ItemStruct, Lit, Type};

use super::{check_page, format_table, read_crate_sources};

const INTRODUCTION: &str = "# Configuration

A node reads its settings at start-up from three sources, of which a later one wins. It refuses an unknown key or a bad
value, and names it. A duration other than `archive.retention_seconds` can be at most 100 years, and a size 256 TiB. [Deployment](deployment.md) shows how to create the file.

| Source | Example |
|---|---|
| The TOML file of `--config` | `cache_mib = 4096` under `[host]` |
| The environment | `PINDB_HOST__CACHE_MIB=4096` |
| `--set`, also on `pindb dev` | `--set host.cache_mib=4096` |
";
/// Types that are exported under another name than that of their definition.
const TYPE_ALIASES: [(&str, &str); 1] = [("LogConfig", "LogWriterConfig")];

fn find_struct(sources: &[String], name: &str) -> ItemStruct {
    let name = TYPE_ALIASES.iter().find(|alias| alias.0 == name).map_or(name, |alias| alias.1);
    let sources = sources.iter().filter(|source| source.contains(&format!("pub struct {name} ")));
    let definition =
        sources.flat_map(|source| syn::parse_file(source).unwrap().items).find_map(|item| match item {
            Item::Struct(definition) if definition.ident == name => Some(definition),
            _ => None,
        });
    definition.unwrap_or_else(|| panic!("found no struct {name}"))
}

fn get_doc_comment(field: &Field) -> String {
    let lines =
        field.attrs.iter().filter_map(|attribute| match &attribute.meta.require_name_value().ok()?.value {
            Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
            _ => None,
        });
    lines.collect::<String>().trim().to_owned()
}

/// Whether `field` has `#[serde(skip)]`, so that it is no configuration key.
fn is_skipped(field: &Field) -> bool {
    let mut lists = field.attrs.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("serde") && list.tokens.to_string() == "skip")
}

/// Formats the keys of the section at `path`, and then the sections within it.
fn format_section(sources: &[String], path: &[&str], type_name: &str, defaults: &toml::Table) -> String {
    let (mut rows, mut subsections) = (Vec::new(), String::new());
    for field in find_struct(sources, type_name).fields {
        let key = field.ident.as_ref().unwrap().to_string();
        match (defaults.get(&key), &field.ty) {
            (Some(toml::Value::Table(defaults)), Type::Path(field_type)) => {
                let type_name = field_type.path.segments.last().unwrap().ident.to_string();
                subsections += &format_section(sources, &[path, &[&key]].concat(), &type_name, defaults);
            }
            // The only optional section is `simulation`, which `pindb dev` writes.
            _ if path.is_empty() => {}
            _ if is_skipped(&field) => {}
            (default, _) => {
                let meaning = get_doc_comment(&field);
                assert!(!meaning.is_empty(), "{type_name}::{key} needs a doc comment");
                rows.push([
                    format!("`{key}`"),
                    default.map_or("none".into(), |value| format!("`{value}`")),
                    meaning,
                ]);
            }
        }
    }
    let heading = if path.is_empty() { String::new() } else { format!("\n## {}\n", path.join(".")) };
    heading + &format_table(["Key", "Default", "Meaning"], rows) + &subsections
}

#[test]
fn configuration_page_is_current() {
    let defaults = toml::Table::try_from(NodeConfig::default()).unwrap();
    let sections = format_section(&read_crate_sources(), &[], "NodeConfig", &defaults);
    check_page("docs/configuration.md", &format!("{INTRODUCTION}{sections}"));
}
