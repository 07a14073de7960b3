//! docs/metrics.md, from the metric catalog, which must agree with the code, the alert rules and the runbooks.

use std::collections::BTreeSet;

use pindb_node::METRIC_CATALOG;
use regex::Regex;

use super::{check_page, format_table, get_repository_path, read_crate_sources};

const INTRODUCTION: &str = "# Metrics

Every node serves these at `/metrics`, in the Prometheus text format. No label names an entity. A gauge, a histogram or a
metric with labels may be absent until its first use. [Monitoring](monitoring.md) covers scraping and alerts.
";
const RULES_PATH: &str = "deploy/alerts.yml";
const RUNBOOKS_PATH: &str = "docs/runbooks.md";

fn find_captures(relative_path: &str, pattern: &str) -> Vec<String> {
    let text = std::fs::read_to_string(get_repository_path(relative_path)).unwrap();
    let captures: Vec<_> =
        Regex::new(pattern).unwrap().captures_iter(&text).map(|captures| captures[1].to_owned()).collect();
    assert!(!captures.is_empty(), "{relative_path} has no match for {pattern}");
    captures
}

#[test]
fn metrics_page_is_current() {
    let rows = METRIC_CATALOG.iter().map(|metric| {
        let labels =
            if metric.labels.is_empty() { String::new() } else { format!("{{{}}}", metric.labels.join(",")) };
        [format!("`{}{labels}`", metric.name), metric.kind.as_str().into(), metric.help.into()]
    });
    check_page(
        "docs/metrics.md",
        &format!("{INTRODUCTION}{}", format_table(["Metric", "Type", "Meaning"], rows)),
    );
}

#[test]
fn catalog_has_exactly_the_recorded_metrics() {
    let macro_call = Regex::new(r#"\b(counter|gauge|histogram)!\(\s*"(pindb_\w+)""#).unwrap();
    let sources = read_crate_sources().concat();
    let recorded: BTreeSet<_> =
        macro_call.captures_iter(&sources).map(|call| format!("{} {}", &call[1], &call[2])).collect();
    // The `process_*` and `pindb_method_*` metrics bypass the recorder.
    let is_in_recorder = |name: &str| name.starts_with("pindb_") && !name.starts_with("pindb_method_");
    let metrics = METRIC_CATALOG.iter().filter(|metric| is_in_recorder(metric.name));
    let described = metrics.map(|metric| format!("{} {}", metric.kind.as_str(), metric.name)).collect();
    let differences: Vec<_> = recorded.symmetric_difference(&described).collect();
    assert!(
        differences.is_empty(),
        "add or remove these in crates/api/src/metric_catalog.rs: {differences:?}"
    );
    let name_constant = Regex::new(r#"const \w+_METRIC: &str = "(pindb_method_\w+)""#).unwrap();
    let written_names =
        BTreeSet::from_iter(name_constant.captures_iter(&sources).map(|constant| constant[1].to_owned()));
    let names = METRIC_CATALOG.iter().map(|metric| metric.name.to_owned());
    assert_eq!(written_names, names.filter(|name| name.starts_with("pindb_method_")).collect());
}

#[test]
fn alert_rules_and_runbooks_name_existing_metrics() {
    for path in [RULES_PATH, RUNBOOKS_PATH] {
        for name in find_captures(path, r"\b((?:pindb|process)_\w+?)(?:_bucket|_count)?\b") {
            assert!(
                METRIC_CATALOG.iter().any(|metric| metric.name == name),
                "{path} names the unknown metric {name}"
            );
        }
    }
}

#[test]
fn every_alert_has_a_runbook() {
    let alerts = find_captures(RULES_PATH, r"- alert: (\w+)");
    assert_eq!(find_captures(RUNBOOKS_PATH, r"(?m)^## (Pindb\w+)$"), alerts);
    let anchors: Vec<_> = alerts.iter().map(|alert| alert.to_lowercase()).collect();
    assert_eq!(find_captures(RULES_PATH, r"runbooks\.md#(\w+)"), anchors);
}

#[test]
fn the_alert_on_failing_requests_counts_failed_migrations() {
    let codes = find_captures(RULES_PATH, r#"pindb_http_errors_total\{code=~"([^"]+)""#).join("|");
    for code in [pindb_runtime::ErrorCode::MigrationFailed, pindb_runtime::ErrorCode::SchemaTooNew] {
        assert!(codes.split('|').any(|name| serde_json::json!(code) == name), "{code:?}");
    }
}
