//! A node's HTTP API, Hrana, console, tokens and forwarding.

mod application_logs;
mod archive_lag;
mod call_router;
mod config;
mod cors;
mod cron_triggers;
mod delivery_pause;
mod deployments;
mod draining_body;
mod forwarded_transfers;
mod http_server;
mod large_heaps;
mod method_metrics;
mod metric_catalog;
mod metric_history;
mod node;
mod node_queries;
mod owner_proxy;
mod process_metrics;
mod public_server;
mod quarantine;
mod query_service;
mod request_log;
mod routes;
mod secrets;
mod shared_manifest;
mod stored_settings;
mod streams;
mod tokens;
mod web_socket_codec;

pub use application_logs::create_application_log_layer;
pub use archive_lag::{ArchiveLag, query_archive_lag};
pub use call_router::{CallRouter, Forwarding, refuse_forwarded_requests};
pub use config::{HttpConfig, SecurityConfig};
pub use delivery_pause::DeliveryPauseClient;
pub use deployments::Deployments;
pub use http_server::{HttpServer, StartupServer, create_tls_acceptor};
pub use metric_catalog::{METRIC_CATALOG, MetricDescription, MetricKind};
pub use metric_history::ActivitySample;
pub use node::{FaultReloader, Node, NodeOptions};
pub use owner_proxy::OwnerProxy;
pub use process_metrics::{install_recorder, read_cpu_seconds, read_resident_bytes};
pub use public_server::start_public_server;
pub use routes::ClusterActivity;
pub use secrets::Secret;
pub use shared_manifest::SharedManifest;
pub use stored_settings::{
    IDENTITY_PATH, check_secrets, delete_all_secrets, find_bundle_problems, has_lost_secrets, has_secrets,
    reencrypt_secrets,
};
pub use tokens::{Permissions, Scope, TokenCache, create_token, revoke_all_tokens};
