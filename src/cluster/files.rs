//! The files that hold a new cluster's configuration and credentials.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pindb_node::{NodeConfig, Secret};
use pindb_transport::ClusterAuthority;

pub struct ClusterFiles {
    directory: PathBuf,
    pub config_path: PathBuf,
    /// Holds the configuration of an unfinished `pindb cluster init`, or a fork's replacement of node.toml.
    pending_path: PathBuf,
    token_path: PathBuf,
    certificate_path: PathBuf,
}

impl ClusterFiles {
    pub fn new(directory: PathBuf) -> Self {
        let [config_path, pending_path, token_path, certificate_path] =
            ["node.toml", "node.toml.pending", "admin-token", "ca.pem"].map(|name| directory.join(name));
        Self { directory, config_path, pending_path, token_path, certificate_path }
    }

    /// Fails if the directory has one of the files.
    pub fn create_directory(&self) -> anyhow::Result<()> {
        for path in [&self.config_path, &self.token_path, &self.certificate_path] {
            ensure!(!path.exists(), "{} exists; choose another --output-directory", path.display());
        }
        let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory);
        result.with_context(|| format!("cannot create {}", self.directory.display()))
    }

    /// Like [`Self::create_directory`], but accepts the files of an unfinished initialization. Returns a lock that excludes
    /// other initializations.
    pub fn lock_directory(&self) -> anyhow::Result<File> {
        if !self.pending_path.exists() || self.config_path.exists() {
            self.create_directory()?;
        }
        let path = self.directory.display();
        let directory = File::open(&self.directory).with_context(|| format!("cannot open {path}"))?;
        // Some network file systems cannot lock a directory.
        let is_locked = matches!(directory.try_lock(), Err(TryLockError::WouldBlock));
        ensure!(!is_locked && !self.config_path.exists(), "another `pindb cluster init` is using {path}");
        Ok(directory)
    }

    /// The secret of an unfinished initialization of `bucket_url`.
    pub fn read_pending_secret(&self, bucket_url: &str) -> Option<Secret> {
        let config: NodeConfig = toml::from_str(&std::fs::read_to_string(&self.pending_path).ok()?).ok()?;
        (config.object_store.format_url() == bucket_url).then_some(config.security.cluster_secret)
    }

    pub fn write_pending_config(&self, config: &toml::Table) -> anyhow::Result<()> {
        self.write_private_file(&self.pending_path, &config.to_string())
    }

    pub fn commit_pending_config(&self) -> anyhow::Result<()> {
        std::fs::rename(&self.pending_path, &self.config_path)
            .and_then(|()| File::open(&self.directory)?.sync_all())
            .with_context(|| format!("cannot write {}", self.config_path.display()))
    }

    /// Fails if the file exists, since it may hold the only copy of a concurrent run's cluster secret.
    pub fn write_config(&self, config: &toml::Table) -> anyhow::Result<()> {
        self.write_private_file(&self.config_path, &config.to_string())
    }

    pub fn write_credentials(&self, cluster_secret: &Secret, admin_token: &str) -> anyhow::Result<()> {
        let certificate = ClusterAuthority::from_secret(cluster_secret.expose())?.get_certificate_pem();
        self.write_private_file(&self.certificate_path, &certificate)?;
        self.write_private_file(&self.token_path, &format!("{admin_token}\n"))
    }

    /// `next_command` is the first command to run against the started cluster.
    pub fn print_instructions(&self, next_command: &str) {
        println!(
            "{} holds its secrets: keep a backup.\n\n\
             Copy it to each machine (at least 4; 7 or more to keep serving through three losses), and run:\n\n    \
             pindb node --config node.toml --id NAME --site SITE --advertise-host ADDRESS\n\n\
             Then, from here:\n\n    \
             export PINDB_URL=https://ADDRESS:7400 PINDB_TOKEN_FILE={} PINDB_CA_CERTIFICATE={}\n    \
             {next_command}",
            self.config_path.display(),
            self.token_path.display(),
            self.certificate_path.display()
        );
    }

    fn write_private_file(&self, path: &Path, content: &str) -> anyhow::Result<()> {
        let write_file = || -> std::io::Result<()> {
            // A temporary file is readable by its owner alone.
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            file.write_all(content.as_bytes())?;
            file.as_file().sync_all()?;
            if path == self.config_path { file.persist_noclobber(path) } else { file.persist(path) }?;
            File::open(&self.directory)?.sync_all()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_concurrent_run_does_not_replace_the_configuration() {
        let directory = tempfile::tempdir().unwrap();
        let files = ClusterFiles::new(directory.path().into());
        files.write_config(&toml::toml! { run = 1 }).unwrap();
        assert!(files.write_config(&toml::toml! { run = 2 }).is_err());
        assert_eq!(std::fs::read_to_string(&files.config_path).unwrap(), "run = 1\n");
    }
}
