//! Translates OpenTelemetry's environment variables into `tracing` settings.
//!
//! A platform may set them for every process, so a value that this program cannot use is logged and ignored.

use crate::NodeConfig;

/// The variables that set one key each.
const VARIABLE_KEYS: [(&str, &str); 4] = [
    ("OTEL_EXPORTER_OTLP_ENDPOINT", "tracing.endpoint"),
    ("OTEL_EXPORTER_OTLP_HEADERS", "tracing.headers"),
    ("OTEL_SERVICE_NAME", "tracing.service_name"),
    ("OTEL_TRACES_SAMPLER_ARG", "tracing.sample_fraction"),
];

/// Returns `KEY=VALUE` overrides. `get_variable` reads the environment.
pub(crate) fn list_tracing_overrides(get_variable: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let get_value = |name: &str| get_variable(name).filter(|value| !value.trim().is_empty());
    let get_keyword = |name: &str| get_value(name).map(|value| value.trim().to_lowercase());
    let sampler = get_keyword("OTEL_TRACES_SAMPLER");
    if get_keyword("OTEL_SDK_DISABLED").as_deref() == Some("true")
        || get_keyword("OTEL_TRACES_EXPORTER").is_some_and(|names| !names.contains("otlp"))
        || sampler.as_deref() == Some("always_off")
    {
        return Vec::new();
    }
    let mut overrides = Vec::new();
    for (name, key) in VARIABLE_KEYS {
        let value = match (key, sampler.as_deref()) {
            ("tracing.sample_fraction", Some("parentbased_always_off")) => Some("0".to_owned()),
            ("tracing.sample_fraction", Some(sampler)) if !sampler.ends_with("traceidratio") => None,
            _ => get_value(name),
        };
        let Some(assignment) = value.map(|value| format!("{key}={value}")) else { continue };
        // Headers are checked only beside an endpoint.
        let assignments = ["tracing.endpoint=http://localhost".to_owned(), assignment.clone()];
        let config = NodeConfig::parse_table(toml::Table::new(), &assignments);
        match config.and_then(|config| config.tracing.parse_destination()) {
            Ok(_) => overrides.push(assignment),
            Err(error) => tracing::warn!(%error, "ignoring the environment variable {name}"),
        }
    }
    overrides
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_overrides(variables: &[(&str, &str)]) -> Vec<String> {
        list_tracing_overrides(|name| Some(variables.iter().find(|entry| entry.0 == name)?.1.to_owned()))
    }

    #[test]
    fn invalid_values_are_ignored() {
        for variable in [
            ("OTEL_EXPORTER_OTLP_ENDPOINT", "localhost:4317"),
            ("OTEL_EXPORTER_OTLP_HEADERS", "authorization"),
            ("OTEL_TRACES_SAMPLER_ARG", "pollingIntervalMs=5000"),
            ("OTEL_TRACES_SAMPLER_ARG", "2"),
        ] {
            assert_eq!(list_overrides(&[variable, ("OTEL_SERVICE_NAME", "a")]), ["tracing.service_name=a"]);
        }
    }

    #[test]
    fn other_variables_disable_the_endpoint_and_select_the_fraction() {
        let (endpoint, fraction) = ("tracing.endpoint=http://localhost:4318", "tracing.sample_fraction=0.5");
        for (variable, expected) in [
            (("OTEL_SDK_DISABLED", "TRUE"), &[][..]),
            (("OTEL_TRACES_EXPORTER", "none"), &[]),
            (("OTEL_TRACES_SAMPLER", "always_off"), &[]),
            (("OTEL_TRACES_SAMPLER", "always_on"), &[endpoint]),
            (("OTEL_TRACES_SAMPLER", "parentbased_always_off"), &[endpoint, "tracing.sample_fraction=0"]),
            (("OTEL_TRACES_SAMPLER", "parentbased_traceidratio"), &[endpoint, fraction]),
            (("OTEL_SDK_DISABLED", "false"), &[endpoint, fraction]),
        ] {
            let variables = [
                variable,
                ("OTEL_EXPORTER_OTLP_ENDPOINT", "http://localhost:4318"),
                ("OTEL_TRACES_SAMPLER_ARG", "0.5"),
            ];
            assert_eq!(list_overrides(&variables), expected, "{variable:?}");
        }
    }
}
