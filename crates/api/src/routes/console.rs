//! Serves the web console's files. They hold no data: the page calls the API with the operator's token.

use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::{MethodRouter, get};

use crate::node::Node;

/// Trusted Types without a policy make the browser refuse every API that parses a string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! route_files {
    ($($content_type:literal: $($name:literal),+;)+) => {
        Router::new()$($(.route(
            concat!("/console/", $name),
            serve_file($content_type, include_str!(concat!("../../console/", $name))),
        ))+)+
    };
}

pub(super) fn create_routes() -> Router<Arc<Node>> {
    let routes = route_files! {
        "text/css; charset=utf-8": "console.css";
        "image/svg+xml": "icon.svg";
        "text/javascript; charset=utf-8": "activity-panels.js", "api.js", "chart.js", "cluster-monitor.js", "dom.js",
            "entity-list-view.js", "entity-view.js", "format.js", "main.js", "monitor.js", "node-views.js",
            "overview-view.js", "problems.js", "serving-node.js", "sql-editor.js";
    };
    routes
        .route("/console", serve_file("text/html; charset=utf-8", include_str!("../../console/index.html")))
        .route("/console/", get(Redirect::temporary("/console")))
}

fn serve_file(content_type: &'static str, content: &'static str) -> MethodRouter<Arc<Node>> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    get((headers, content))
}
