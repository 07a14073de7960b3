//! Why a local cluster cannot start or take a deployment.

use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum LocalClusterError {
    #[error("invalid topology: {0}")]
    Topology(String),
    #[error("invalid configuration: {0}")]
    Configuration(String),
    #[error("cannot {action} {}", path.display())]
    Io { action: &'static str, path: PathBuf, source: std::io::Error },
    #[error("another `pindb dev` is using {}; stop it, or pass another --data-directory", .0.display())]
    DirectoryLocked(PathBuf),
    #[error("cannot load {}: {reason}", path.display())]
    State { path: PathBuf, reason: String },
    #[error(
        "the cluster needs {count} free ports from {first_port} on, but {reason}; --port 0 picks free ports"
    )]
    PortsUnavailable { first_port: u16, count: usize, reason: String },
    #[error("{name} exited during start-up. The end of {}:\n{log_tail}", log_path.display())]
    ProcessExited { name: String, log_path: PathBuf, log_tail: String },
    #[error("{url} did not answer 200 within {timeout_s} s (last result: {last_result}); see {}", log_path.display())]
    StartTimeout { url: String, timeout_s: u64, last_result: String, log_path: PathBuf },
    #[error("cannot deploy the application: {0}")]
    Deployment(String),
    #[error(
        "cannot deploy the application: {reason}\nTo discard the local entities instead, stop `pindb dev`, delete {} and \
         start it again, or pass another --data-directory",
        data_directory.display()
    )]
    IncompatibleDeployment { reason: String, data_directory: PathBuf },
    #[error("cannot create the HTTP client")]
    HttpClient(#[source] reqwest::Error),
}

impl LocalClusterError {
    /// Returns a function for `map_err` that adds `action` and `path` to an I/O error.
    pub(crate) fn wrap_io(action: &'static str, path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        move |source| Self::Io { action, path: path.to_owned(), source }
    }
}
