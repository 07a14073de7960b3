//! `pindb.toml` and `secrets.toml`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer};

use super::{BundleError, read_text_file, wrangler};

const MANIFEST_FILE_NAME: &str = "pindb.toml";
const SECRETS_FILE_NAME: &str = "secrets.toml";
const FORMAT_VERSION: u32 = 1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Manifest {
    pub format_version: Option<u32>,
    pub main: PathBuf,
    #[serde(default, deserialize_with = "deserialize_variables")]
    pub vars: BTreeMap<String, serde_json::Value>,
    #[serde(default)]
    pub bindings: BTreeMap<String, String>,
    #[serde(default)]
    pub triggers: Triggers,
    #[serde(default)]
    pub rules: Vec<ModuleRule>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Triggers {
    #[serde(default)]
    pub crons: Vec<String>,
}

/// Selects the type of the imported files that match. Only the type `Text` has an effect.
#[derive(Deserialize)]
pub(super) struct ModuleRule {
    r#type: ModuleType,
    #[serde(deserialize_with = "deserialize_globs")]
    globs: Vec<glob::Pattern>,
}

#[derive(PartialEq, Deserialize)]
enum ModuleType {
    Text,
    ESModule,
    CommonJS,
    CompiledWasm,
    Data,
}

fn deserialize_globs<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<glob::Pattern>, D::Error> {
    let parse_glob =
        |text: &String| glob::Pattern::new(text.trim_start_matches("./")).map_err(serde::de::Error::custom);
    Vec::deserialize(deserializer)?.iter().map(parse_glob).collect()
}

fn deserialize_variables<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, serde_json::Value>, D::Error> {
    convert_table("vars", toml::Table::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

pub(super) fn convert_table<T: FromIterator<(String, serde_json::Value)>>(
    key: &str,
    table: toml::Table,
) -> Result<T, String> {
    let convert_entry = |(name, value)| {
        convert_value(format!("{key}.{name}").trim_start_matches('.'), value).map(|value| (name, value))
    };
    table.into_iter().map(convert_entry).collect()
}

/// A date or time becomes its RFC 3339 text. A number that would not reach JavaScript unchanged is an error.
fn convert_value(key: &str, value: toml::Value) -> Result<serde_json::Value, String> {
    use toml::Value::{Array, Boolean, Datetime, Float, Integer, String, Table};
    Ok(match value {
        String(text) => text.into(),
        Boolean(flag) => flag.into(),
        Datetime(time) => time.to_string().into(),
        Integer(number) => number.into(),
        Float(number) if number.is_finite() => number.into(),
        Float(_) => return Err(format!("{key} is {value}, which is not finite; write it in quotes")),
        Array(values) => {
            values.into_iter().map(|value| convert_value(key, value)).collect::<Result<_, _>>()?
        }
        Table(table) => serde_json::Value::Object(convert_table(key, table)?),
    })
}

/// The parser keeps the line endings inside a multi-line string, so CRLF is read as LF.
fn read_manifest_file(path: &Path, input_paths: &mut Vec<PathBuf>) -> Result<String, BundleError> {
    Ok(read_text_file(path, input_paths)?.replace("\r\n", "\n"))
}

impl Manifest {
    pub fn load(root: &Path, input_paths: &mut Vec<PathBuf>) -> Result<Self, BundleError> {
        let mut file_names = std::iter::once(MANIFEST_FILE_NAME).chain(wrangler::FILE_NAMES);
        let file_name = file_names.find(|name| root.join(name).exists()).ok_or_else(|| {
            let message =
                format!("found neither {MANIFEST_FILE_NAME} nor {}", wrangler::FILE_NAMES.join(", "));
            BundleError::Manifest { path: root.to_owned(), message }
        })?;
        let path = root.join(file_name);
        let reject = |message: String| BundleError::Manifest { path: path.clone(), message };
        let text = read_manifest_file(&path, input_paths)?;
        if file_name != MANIFEST_FILE_NAME {
            return wrangler::parse_manifest(file_name, text).map_err(reject);
        }
        let manifest: Self = toml::from_str(&text).map_err(|error| reject(error.to_string()))?;
        if let Some(version) = manifest.format_version.filter(|version| *version > FORMAT_VERSION) {
            return Err(reject(format!("format_version {version} is newer than this program")));
        }
        Ok(manifest)
    }

    pub fn is_text_module(&self, name: &str) -> bool {
        let mut rules = self.rules.iter().filter(|rule| rule.r#type == ModuleType::Text);
        rules.any(|rule| rule.globs.iter().any(|glob| glob.matches(name)))
    }
}

/// Reads the secrets for a local cluster from `secrets.toml` in `directory`, if there is one, and appends its path
/// to `input_paths`. They are never part of a bundle.
pub fn load_development_secrets(
    directory: &Path,
    input_paths: &mut Vec<PathBuf>,
) -> Result<BTreeMap<String, String>, BundleError> {
    let text = match read_manifest_file(&directory.join(SECRETS_FILE_NAME), input_paths) {
        Err(BundleError::Io { error, .. }) if error.kind() == std::io::ErrorKind::NotFound => {
            return Ok(BTreeMap::new());
        }
        result => result?,
    };
    // The parser's own message would quote the secret.
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start as u32);
        BundleError::at_offset(
            SECRETS_FILE_NAME,
            &text,
            offset,
            "expected a line of the form NAME = \"value\"".to_owned(),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crlf_in_a_multi_line_string_is_read_as_lf() {
        let directory = tempfile::tempdir().unwrap();
        let (root, entry) = (directory.path(), "A = \"\"\"\r\na\r\nb\\r\\n\"\"\"\r\n");
        std::fs::write(root.join(MANIFEST_FILE_NAME), format!("main = 'a.js'\r\n[vars]\r\n{entry}")).unwrap();
        std::fs::write(root.join(SECRETS_FILE_NAME), entry).unwrap();
        assert_eq!(Manifest::load(root, &mut Vec::new()).unwrap().vars["A"], "a\nb\r\n");
        assert_eq!(load_development_secrets(root, &mut Vec::new()).unwrap()["A"], "a\nb\r\n");
    }

    #[test]
    fn a_variable_keeps_its_value_or_is_refused() {
        let parse_variable = |text: &str| {
            toml::from_str::<Manifest>(&format!("main = 'a.js'\n[vars]\nA = {text}"))
                .map(|manifest| manifest.vars["A"].to_string())
        };
        assert_eq!(parse_variable("2020-03-01T10:00:00Z").unwrap(), r#""2020-03-01T10:00:00Z""#);
        assert_eq!(parse_variable("[{ b = 2020-03-01 }, 1, 1.5]").unwrap(), r#"[{"b":"2020-03-01"},1,1.5]"#);
        assert_eq!(parse_variable("9007199254740993").unwrap(), "9007199254740993");
        for text in ["inf", "[nan]"] {
            assert!(parse_variable(text).unwrap_err().to_string().contains("vars.A is"), "{text}");
        }
    }
}
