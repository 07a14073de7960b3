//! Reads the configuration file of Cloudflare's `wrangler` as a manifest.

use std::collections::BTreeMap;

use pindb_client::RawJson;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::manifest::{Manifest, convert_table};

/// In the order in which `wrangler` looks for them.
pub(super) const FILE_NAMES: [&str; 3] = ["wrangler.json", "wrangler.jsonc", "wrangler.toml"];

/// The keys that concern Cloudflare's account, network or tools, and not what the code does.
const IGNORED_KEYS: [&str; 27] = [
    "$schema",
    "account_id",
    "base_dir",
    "build",
    "compatibility_date",
    "compatibility_flags",
    "compliance_region",
    "dev",
    "env",
    "find_additional_modules",
    "keep_names",
    "keep_vars",
    "limits",
    "logpush",
    "minify",
    "no_bundle",
    "observability",
    "placement",
    "preserve_file_names",
    "preview_urls",
    "route",
    "routes",
    "secrets",
    "send_metrics",
    "upload_source_maps",
    "usage_model",
    "workers_dev",
];

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct DurableObjects {
    #[serde(default)]
    bindings: Vec<Binding>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Binding {
    name: String,
    class_name: String,
    script_name: Option<String>,
}

/// Classes need no declaration. A deploy that would lose the entities of a renamed or deleted class is refused anyway.
#[derive(Deserialize)]
struct Migration {
    #[serde(default)]
    transferred_classes: Vec<Value>,
}

fn parse_fields(file_name: &str, mut text: String) -> Result<Map<String, Value>, String> {
    if file_name.ends_with(".toml") {
        let table: toml::Table = toml::from_str(&text).map_err(|error| error.to_string())?;
        return convert_table("", table);
    }
    json_strip_comments::strip(&mut text).map_err(|error| error.to_string())?;
    let json: RawJson = serde_json::from_str(&text).map_err(|error| error.to_string())?;
    match json.to_value().map_err(|error| error.to_string())? {
        Value::Object(fields) => Ok(fields),
        _ => Err("expected a JSON object".to_owned()),
    }
}

fn take_field<T: DeserializeOwned>(fields: &mut Map<String, Value>, key: &str) -> Result<Option<T>, String> {
    fields.remove(key).map(T::deserialize).transpose().map_err(|error| format!("{key}: {error}"))
}

/// Whether `value` declares nothing, like `[]` or `{"producers": []}`.
fn is_empty(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.is_empty(),
        Value::Object(fields) => fields.values().all(is_empty),
        value => value.is_null(),
    }
}

fn list_binding_names(value: &Value) -> Vec<&str> {
    match value {
        Value::Array(items) => items.iter().flat_map(list_binding_names).collect(),
        Value::Object(fields) => match fields.get("binding").or(fields.get("name")).and_then(Value::as_str) {
            Some(name) => vec![name],
            None => fields.values().flat_map(list_binding_names).collect(),
        },
        _ => Vec::new(),
    }
}

fn describe_field(key: &str, value: &Value) -> String {
    match list_binding_names(value).as_slice() {
        [] => key.to_owned(),
        names => format!("{key} ({})", names.join(", ")),
    }
}

pub(super) fn parse_manifest(file_name: &str, text: String) -> Result<Manifest, String> {
    let mut fields = parse_fields(file_name, text)?;
    let worker_name: Option<String> = take_field(&mut fields, "name")?;
    let objects: DurableObjects = take_field(&mut fields, "durable_objects")?.unwrap_or_default();
    let migrations: Vec<Migration> = take_field(&mut fields, "migrations")?.unwrap_or_default();
    let main = take_field(&mut fields, "main")?;
    let mut manifest = Manifest {
        format_version: None,
        main: Default::default(),
        vars: BTreeMap::new(),
        bindings: BTreeMap::new(),
        triggers: take_field(&mut fields, "triggers")?.unwrap_or_default(),
        rules: take_field(&mut fields, "rules")?.unwrap_or_default(),
    };
    match fields.remove("vars") {
        Some(Value::Object(variables)) => manifest.vars.extend(variables),
        Some(value) => return Err(format!("vars: expected names with values, found {value}")),
        None => {}
    }
    let mut unsupported: Vec<_> = (fields.iter())
        .filter(|(key, value)| !IGNORED_KEYS.contains(&key.as_str()) && !is_empty(value))
        .map(|(key, value)| describe_field(key, value))
        .collect();
    for Binding { name, class_name, script_name } in objects.bindings {
        if let Some(script_name) = script_name.filter(|other| Some(other) != worker_name.as_ref()) {
            unsupported.push(format!("a class of the Worker {script_name:?} ({name})"));
        } else if manifest.bindings.insert(name.clone(), class_name).is_some() {
            return Err(format!("durable_objects.bindings has the name {name} twice"));
        }
    }
    if migrations.iter().any(|migration| !migration.transferred_classes.is_empty()) {
        unsupported.push("migrations with transferred_classes".to_owned());
    }
    if !unsupported.is_empty() {
        return Err(format!("pindb does not support {}", unsupported.join(", ")));
    }
    manifest.main = main.ok_or("main is missing")?;
    Ok(manifest)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use crate::{Bundle, bundle_application};

    const JSONC: &str = r#"{
        // The "name" is not used.
        "$schema": "node_modules/wrangler/config-schema.json",
        "name": "shop",
        "main": "./index.js", /* no build step */
        "compatibility_date": "2026-12-01",
        "compatibility_flags": ["nodejs_compat"],
        "vars": { "URL": "https://example.com/*", "LIMITS": { "seats": 4 }, },
        "durable_objects": { "bindings": [{ "name": "ROOMS", "class_name": "Room", "script_name": "shop" }] },
        "migrations": [{ "tag": "v1", "new_sqlite_classes": ["Room"] }],
        "triggers": { "crons": ["0 3 * * *"] },
        "rules": [{ "type": "Text", "globs": ["**/*.md"], "fallthrough": true }],
        "kv_namespaces": [],
        "env": { "staging": { "r2_buckets": [{ "binding": "FILES" }] } },
    }"#;
    const TOML: &str = r#"
        name = "shop"
        main = "index.js"
        compatibility_date = 2026-12-01
        rules = [{ type = "Text", globs = ["**/*.md"] }]
        triggers.crons = ["0 3 * * *"]
        [vars]
        URL = "https://example.com/*"
        LIMITS = { seats = 4 }
        [[durable_objects.bindings]]
        name = "ROOMS"
        class_name = "Room"
        [[migrations]]
        tag = "v1"
        new_classes = ["Room"]
    "#;

    fn bundle_files(files: &[(&str, &str)]) -> Result<Bundle, String> {
        let directory = tempfile::tempdir().unwrap();
        let sources =
            [("index.js", "import terms from './terms.md' with { type: 'text' };"), ("terms.md", "# Terms")];
        for (name, text) in sources.iter().chain(files) {
            std::fs::write(directory.path().join(name), text).unwrap();
        }
        bundle_application(directory.path()).map_err(|error| error.to_string())
    }

    #[test]
    fn each_format_gives_the_same_bundle_also_with_crlf_and_a_byte_order_mark() {
        let bundle = bundle_files(&[("wrangler.jsonc", JSONC)]).unwrap();
        assert_eq!(json!(bundle.bindings), json!({"ROOMS": "Room"}));
        assert_eq!(json!(bundle.variables), json!({"URL": "https://example.com/*", "LIMITS": {"seats": 4}}));
        assert_eq!(bundle.crons, ["0 3 * * *"]);
        assert_eq!(bundle.modules["terms.md"].source, r##"module.exports = "# Terms";"##);
        for (name, text) in [("wrangler.json", JSONC), ("wrangler.toml", TOML)] {
            let saved_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
            assert_eq!(bundle_files(&[(name, &saved_text)]).unwrap(), bundle, "{name}");
        }
    }

    #[test]
    fn pindb_toml_takes_precedence() {
        let manifest = "main = 'index.js'\nrules = [{ type = 'Text', globs = ['*.md'] }]";
        assert!(
            bundle_files(&[("wrangler.toml", TOML), ("pindb.toml", manifest)]).unwrap().bindings.is_empty()
        );
        assert!(bundle_files(&[]).unwrap_err().contains("pindb.toml"));
    }

    #[test]
    fn what_pindb_lacks_is_refused_by_name() {
        for (fields, expected_message) in [
            (json!({"kv_namespaces": [{"binding": "A"}, {"binding": "B"}]}), "support kv_namespaces (A, B)"),
            (json!({"ai": {"binding": "AI"}, "define": {"A": "1"}}), "support ai (AI), define"),
            (json!({"queues": {"producers": [{"binding": "JOBS"}]}}), "support queues (JOBS)"),
            (json!({"durable_object": {"bindings": [{"name": "A"}]}}), "support durable_object (A)"),
            (
                json!({"durable_objects": {"bindings": [{"name": "A", "class_name": "A", "script_name": "b"}]}}),
                "support a class of the Worker \"b\" (A)",
            ),
            (
                json!({"durable_objects": {"bindings": [{"name": "A"}]}}),
                "durable_objects: missing field `class_name`",
            ),
            (json!({"triggers": {"crons": "* * * * *"}}), "triggers: invalid type"),
            (json!({}), "main is missing"),
        ] {
            let message = bundle_files(&[("wrangler.json", &fields.to_string())]).unwrap_err();
            assert!(message.contains("wrangler.json: ") && message.contains(expected_message), "{message}");
        }
    }
}
