//! JavaScript and TypeScript entity classes on QuickJS.
//!
//! [`bundle_application`] turns a directory into a [`Bundle`] on the developer's machine, and
//! [`load_application`] turns that into entity classes on a host. The API that applications see is written in
//! TypeScript under `builtins/`, on top of the functions in the `host` module.

mod allocator;
mod application;
mod builtins;
mod bundle;
mod bundler;
mod config;
mod cron;
mod crypto;
mod date_text;
mod dispatch;
mod engine;
mod free_memory;
mod heap_budget;
mod heap_prefetch;
mod host;
mod isolate;
mod module_table;
mod nesting;
mod plain_json;
mod pool;
mod raw;
mod sessions;
mod statelessness;
mod templates;
mod worker;

pub use application::{LoadError, load_application};
pub use bundle::{Bundle, BundleModule, ModuleFormat};
pub use bundler::{
    BundleError, bundle_application, bundle_application_with_inputs, load_development_secrets,
};
pub use config::JavaScriptConfig;
pub use free_memory::set_free_memory_reader;
pub use heap_budget::get_total_heap_bytes;
pub use host::set_module_clock;
pub use pool::ISOLATE_LOST_MESSAGE;
pub use templates::{bundle_example, create_application};
