//! A deployable application.

use std::collections::BTreeMap;

use pindb_client::RawJson;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// An application's JavaScript modules and its `env`. It is stored and sent as JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    pub format_version: u32,
    /// The name of the module that exports the entity classes.
    pub main: String,
    /// A module's name is its path relative to the application's directory.
    pub modules: BTreeMap<String, BundleModule>,
    /// Additional names in `env` for entity classes.
    #[serde(default)]
    pub bindings: BTreeMap<String, String>,
    /// Values in `env`. A node adds the secrets just before it loads the bundle.
    #[serde(default, deserialize_with = "deserialize_variables")]
    pub variables: BTreeMap<String, serde_json::Value>,
    /// The cron expressions for which the default export's `scheduled` runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crons: Vec<String>,
}

fn deserialize_variables<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, serde_json::Value>, D::Error> {
    (BTreeMap::<String, RawJson>::deserialize(deserializer)?.into_iter())
        .map(|(name, json)| Ok((name, json.to_value().map_err(D::Error::custom)?)))
        .collect()
}

impl Bundle {
    /// All versions have the same fields. Nodes of 0.4.0, which lack a part of the API, refuse version 2. Version 3 selects
    /// stricter rules for stateless classes and lets an unused CommonJS module throw, and nodes of 0.5.0 refuse it.
    pub const FORMAT_VERSION: u32 = 3;
    /// The version that the bundler writes. The node that receives it raises it, once all nodes support [`Self::FORMAT_VERSION`].
    pub const UPLOAD_FORMAT_VERSION: u32 = 2;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleModule {
    pub source: String,
    #[serde(default)]
    pub format: ModuleFormat,
    /// The module name for each specifier in `source`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub imports: BTreeMap<String, String>,
    /// A source map, if `source` was compiled from TypeScript.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_map: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ModuleFormat {
    #[default]
    Module,
    CommonJs,
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::Bundle;

    #[test]
    fn variables_keep_the_reserved_key_of_serde_json() {
        let value = json!({"$serde_json::private::RawValue": "[1]"});
        let json = json!({"format_version": 1, "main": "a.js", "modules": {}, "variables": {"A": value}});
        assert_eq!(serde_json::from_str::<Bundle>(&json.to_string()).unwrap().variables["A"], value);
    }
}
