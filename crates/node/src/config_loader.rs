//! Builds a [`NodeConfig`] from a file, the environment and `KEY=VALUE` overrides, in rising precedence.

use std::path::{Path, PathBuf};

use toml::{Table, Value};

use crate::NodeConfig;
use crate::tracing_variables::list_tracing_overrides;

/// The keys whose values must not appear in process arguments.
pub const SECRET_KEYS: [&str; 7] = [
    "security.cluster_secret",
    "security.secondary_cluster_secret",
    "security.admin_token",
    "object_store.secret_access_key",
    "object_store.second.secret_access_key",
    "object_store.third.secret_access_key",
    "tracing.headers",
];

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    /// It holds only the setting's key, since the rest may be a secret.
    #[error("the setting that starts with {0:?} is not of the form SECTION.KEY=VALUE")]
    Override(String),
    #[error("invalid setting {key}: {reason}")]
    Value { key: String, reason: String },
}

impl NodeConfig {
    /// The environment variable `PINDB_HOST__CACHE_MIB` sets `host.cache_mib`, and so on.
    pub fn load(path: Option<&Path>, overrides: &[String]) -> Result<Self, ConfigError> {
        let config = Self::load_unvalidated(path, overrides)?;
        config.validate()?;
        Ok(config)
    }

    /// For commands that read a node's file but run no node, so that settings such as `node.id` may be absent.
    pub fn load_unvalidated(path: Option<&Path>, overrides: &[String]) -> Result<Self, ConfigError> {
        let table = path.map(read_table).transpose()?.unwrap_or_default();
        let environment_overrides = std::env::vars_os().filter_map(|(name, value)| {
            Some(format!("{}={}", parse_variable_name(name.to_str()?)?, value.display()))
        });
        let standard_overrides = list_tracing_overrides(|name| std::env::var(name).ok()).into_iter();
        let overrides = standard_overrides.chain(environment_overrides).chain(overrides.iter().cloned());
        Self::parse_table(table, &overrides.collect::<Vec<_>>())
    }

    pub fn from_table(table: Table, overrides: &[String]) -> Result<Self, ConfigError> {
        let config = Self::parse_table(table, overrides)?;
        config.validate()?;
        Ok(config)
    }

    pub(crate) fn parse_table(mut table: Table, overrides: &[String]) -> Result<Self, ConfigError> {
        let defaults = Value::try_from(Self::default()).expect("the default configuration is valid TOML");
        let has_three_buckets =
            table.get("object_store").is_some_and(|section| section.get("second").is_some());
        for assignment in overrides {
            // The replacement would be excluded for its marker, and a restore would read the live cluster's other buckets.
            if let (key @ ("object_store.bucket" | "object_store.prefix"), _) = split_key(assignment.trim())
                && has_three_buckets
            {
                let reason = "the file names three buckets, and the other two would still be used; edit a copy of the file instead";
                return Err(ConfigError::Value { key: key.into(), reason: reason.into() });
            }
            apply_override(&mut table, &defaults, assignment)?;
        }
        serde_path_to_error::deserialize(table).map_err(|error| {
            let key = error.path().to_string();
            let reason = if SECRET_KEYS.contains(&key.as_str()) {
                "expected a string"
            } else {
                error.inner().message()
            };
            ConfigError::Value { key, reason: reason.into() }
        })
    }
}

/// Returns the key that the environment variable `name` sets, if it sets one.
fn parse_variable_name(name: &str) -> Option<String> {
    let path = name.strip_prefix("PINDB_").filter(|path| path.contains("__"))?;
    Some(path.replace("__", ".").to_lowercase())
}

fn read_table(path: &Path) -> Result<Table, ConfigError> {
    let create_error = |reason| ConfigError::File { path: path.into(), reason };
    let text = std::fs::read_to_string(path).map_err(|error| create_error(error.to_string()))?;
    // The parser's own message quotes the line, which may hold a secret.
    text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        create_error(format!("line {line_number}: {}", error.message()))
    })
}

/// Splits `assignment` after its key, without relying on the separator, which may be mistyped or missing.
fn split_key(assignment: &str) -> (&str, &str) {
    let is_key_character = |character: char| character.is_ascii_alphanumeric() || "_-.".contains(character);
    let key_length = match SECRET_KEYS.iter().find(|key| assignment.starts_with(**key)) {
        Some(key) => key.len(),
        None => assignment.find(|character| !is_key_character(character)).unwrap_or(assignment.len()),
    };
    assignment.split_at(key_length)
}

fn apply_override(mut table: &mut Table, defaults: &Value, assignment: &str) -> Result<(), ConfigError> {
    let (path, rest) = split_key(assignment.trim());
    let create_error = || ConfigError::Override(path.into());
    let text = rest.trim_start().strip_prefix('=').ok_or_else(create_error)?.trim();
    let (sections, key) = path.rsplit_once('.').ok_or_else(create_error)?;
    for section in sections.split('.') {
        table = table
            .entry(section)
            .or_insert_with(|| Table::new().into())
            .as_table_mut()
            .ok_or_else(create_error)?;
    }
    let default = path.split('.').try_fold(defaults, |value, key| value.get(key));
    let value = match (default, text.parse::<Value>()) {
        (_, Ok(quoted @ Value::String(_))) => quoted,
        (Some(Value::Array(_)), Err(_)) => text.split(',').map(str::trim).collect::<Vec<_>>().into(),
        (Some(Value::String(_)), _) | (_, Err(_)) => text.into(),
        // The optional keys of this section have no default, and all of them are strings.
        (None, _) if path.starts_with("object_store.") => text.into(),
        (_, Ok(value)) => value,
    };
    table.insert(key.into(), value);
    Ok(())
}

#[cfg(test)]
mod tests {
    use pindb_cluster::Role;

    use super::*;

    const FILE_TEXT: &str = "[node]\nid = \"a\"\n\n[security]\ncluster_secret = \"0123456789abcdef\"\n";

    fn load_text(text: &str, overrides: &[&str]) -> Result<NodeConfig, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let overrides: Vec<_> = overrides.iter().map(ToString::to_string).collect();
        NodeConfig::load(Some(file.path()), &overrides).map_err(|error| error.to_string())
    }

    #[test]
    fn overrides_take_the_type_of_their_key() {
        let overrides =
            ["node.id=17", "node.roles=relay", "host.cache_mib = 64", "node.advertise_host=192.0.2.1"];
        let config = load_text(FILE_TEXT, &overrides).unwrap();
        assert_eq!((config.node.id.as_str(), config.host.cache_mib), ("17", 64));
        assert_eq!(config.node.roles, [Role::Relay]);
        assert_eq!(config.node.advertise_host.unwrap(), "192.0.2.1");
    }

    #[test]
    fn environment_variables_set_keys_of_nested_sections() {
        let key = parse_variable_name("PINDB_RELAY__PROTOCOL__MAX_UNSYNCED_MIB").unwrap();
        assert_eq!(
            load_text(FILE_TEXT, &[&format!("{key}=64")]).unwrap().relay.protocol.max_unsynced_mib,
            64
        );
        assert_eq!(parse_variable_name("PINDB_HOST__CACHE_MIB").unwrap(), "host.cache_mib");
        assert_eq!(parse_variable_name("PINDB_URL"), None);
    }

    #[test]
    fn accepts_a_byte_order_mark_and_crlf() {
        assert_eq!(
            load_text(&format!("\u{feff}{}", FILE_TEXT.replace('\n', "\r\n")), &[]).unwrap().node.id,
            "a"
        );
    }

    #[test]
    fn errors_name_the_key() {
        for assignment in
            ["host.cache_mb=1", "host.cache_mib=many", "node.site=a:b", "node.listen=7000", "cache=1"]
        {
            let message = load_text(FILE_TEXT, &[assignment]).unwrap_err();
            assert!(message.contains(assignment.split_once('=').unwrap().0), "{message}");
        }
        assert!(
            load_text(FILE_TEXT, &["node.listen=0.0.0.0:1"]).unwrap_err().contains("node.advertise_host")
        );
    }

    #[test]
    fn an_override_cannot_replace_only_the_first_of_three_buckets() {
        let text = format!("{FILE_TEXT}[object_store.second]\nbucket = \"b\"\n");
        for setting in ["object_store.bucket=backup", "object_store.prefix=backup"] {
            assert!(load_text(&text, &[setting]).unwrap_err().contains("names three buckets"));
            load_text(FILE_TEXT, &[setting]).unwrap();
        }
        let config = load_text(&text, &["object_store.second.secret_access_key=123"]).unwrap();
        assert_eq!(config.object_store.second.unwrap().secret_access_key, "123");
    }

    #[test]
    fn a_malformed_override_is_quoted_only_up_to_its_key() {
        for key in SECRET_KEYS {
            for rest in [":0123456789", " 0123456789", "0123456789", ".0123456789", ":0123456789=="] {
                let message = load_text(FILE_TEXT, &[&format!("{key}{rest}")]).unwrap_err();
                assert!(message.contains(key) && !message.contains("0123456789"), "{message}");
            }
        }
        assert!(!load_text(FILE_TEXT, &["admin_token:0123456789"]).unwrap_err().contains("0123456789"));
    }

    #[test]
    fn a_number_outside_its_range_is_refused() {
        for assignment in [
            "cluster.heartbeat_ms=9223372036854775807",
            "cluster.heartbeat_ms=0",
            "cluster.hot_entity_calls_per_second=nan",
            "cluster.saturation_percent=101",
            "host.max_response_mib=17592186044416",
            "host.max_turn_cpu_ms=0",
            "host.worker_threads=1000000",
            "relay.protocol.max_unsynced_mib=0",
            "archive.checkpoint_age_seconds=9223372036854775807",
        ] {
            let message = load_text(FILE_TEXT, &[assignment]).unwrap_err();
            assert!(message.contains(assignment.split_once('=').unwrap().0), "{message}");
        }
        load_text(FILE_TEXT, &["cluster.standby_hosts=0", "archive.retention_seconds=9223372036854775807"])
            .unwrap();
        load_text(FILE_TEXT, &["archive.checkpoint_age_seconds=315360000"]).unwrap();
    }

    #[test]
    fn errors_and_debug_output_omit_secrets() {
        let message = load_text(&FILE_TEXT.replace("cdef\"", "cdef"), &[]).unwrap_err();
        assert!(message.contains("line 5") && !message.contains("0123456789"), "{message}");
        assert!(!format!("{:?}", load_text(FILE_TEXT, &[]).unwrap()).contains("0123456789"));
    }
}
