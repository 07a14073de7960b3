//! The option that turns a command's bucket into the first of three.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use pindb_archive::ObjectStoreConfig;

#[derive(clap::Args)]
pub struct OtherBucketsArguments {
    /// Use three buckets: the one of the other options, and the tables `second` and `third` of this TOML file. Each
    /// table has the keys of a node's `object_store` section
    #[arg(long, value_name = "FILE")]
    other_buckets: Option<PathBuf>,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct OtherBuckets {
    second: Box<ObjectStoreConfig>,
    third: Box<ObjectStoreConfig>,
}

impl OtherBucketsArguments {
    /// Adds the two buckets to `config`, with the id that their markers have, or else a new one. It writes nothing.
    pub async fn extend_config(&self, config: &mut ObjectStoreConfig) -> anyhow::Result<()> {
        let Some(path) = &self.other_buckets else { return Ok(()) };
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        // The parser's full message quotes the line, which may hold a secret.
        let OtherBuckets { second, third } =
            toml::from_str(&text).map_err(|error| anyhow!("{}: {}", path.display(), error.message()))?;
        (config.second, config.third) = (Some(second), Some(third));
        Ok(config.select_bucket_set_id().await?)
    }
}
