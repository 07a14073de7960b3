//! Writes archived entities as ordinary SQLite files.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use pindb_archive::{Archive, RestoreTarget};
use pindb_protocol::{EntityKey, EntityMetadata, PartitionId, RestoredEntity, Sequence};
use pindb_storage::{Storage, StorageConfig};
use tempfile::NamedTempFile;

use super::{CONCURRENT_PARTITIONS, EntityFilter, describe_entity};

const CONCURRENT_FILES: usize = 16;
const MAX_FILE_STEM_BYTES: usize = 100;
const CATALOG_FILE_NAME: &str = "entities.jsonl";

#[derive(clap::Args)]
pub struct EntityArguments {
    /// The entity's class
    class: String,
    /// The entity's name
    name: String,
    /// The file to create
    file: PathBuf,
    /// The commit to export [default: the last archived one]
    #[arg(long, conflicts_with = "time")]
    sequence: Option<u64>,
    /// Export the last commit at or before this time, such as 2027-01-08T04:00:00Z
    #[arg(long)]
    time: Option<jiff::Timestamp>,
}

#[derive(clap::Args)]
pub struct BucketArguments {
    /// The directory to create. Its entities.jsonl gives the file of each entity
    output_directory: PathBuf,
    /// Only entities that were written or deleted at or after this time, such as 2027-01-08T04:00:00Z
    #[arg(long, value_name = "TIME")]
    pub since: Option<jiff::Timestamp>,
    #[command(flatten)]
    filter: EntityFilter,
}

#[derive(Clone)]
struct Exporter {
    output_directory: PathBuf,
    storage: Storage,
    progress: ProgressBar,
}

impl Exporter {
    fn new(output_directory: &Path) -> anyhow::Result<Self> {
        let config = StorageConfig { directory: output_directory.into(), ..StorageConfig::default() };
        let style = ProgressStyle::with_template("{spinner} {bytes} written, {bytes_per_sec}")?;
        Ok(Self {
            output_directory: output_directory.into(),
            storage: Storage::new(config, None)
                .with_context(|| format!("cannot write to {}", output_directory.display()))?,
            progress: ProgressBar::no_length().with_style(style),
        })
    }

    /// The file appears at `path` only once it is complete and matches the entity's checksum. Returns its size,
    /// or `None` without a file if the entity is deleted or has only the pages of an unfinished import.
    async fn write_file(&self, entity: RestoredEntity, path: PathBuf) -> anyhow::Result<Option<u64>> {
        if !entity.metadata.exists() {
            return Ok(None);
        }
        let Self { output_directory, storage, progress } = self.clone();
        tokio::task::spawn_blocking(move || {
            let database = storage.install(&entity)?;
            let mut export = storage.open(&database)?.create_export()?.prepare_file()?;
            let size_bytes = export.get_size_bytes();
            if size_bytes == 0 {
                return Ok(None);
            }
            let mut file = NamedTempFile::new_in(output_directory)?;
            while let Some(chunk) = export.read_chunk()? {
                file.write_all(&chunk)?;
                progress.inc(chunk.len() as u64);
            }
            file.as_file().sync_all()?;
            file.persist_noclobber(&path).with_context(|| format!("cannot create {}", path.display()))?;
            Ok(Some(size_bytes))
        })
        .await?
    }
}

pub async fn export_entity(
    archive: &Archive,
    partitions: &[PartitionId],
    arguments: EntityArguments,
) -> anyhow::Result<()> {
    let key = EntityKey::new(&arguments.class, &arguments.name)?;
    let path = std::path::absolute(&arguments.file)?;
    ensure!(!path.exists(), "{} already exists", path.display());
    let target = match (arguments.sequence, arguments.time) {
        (Some(sequence), _) => RestoreTarget::Sequence(Sequence(sequence)),
        (None, Some(time)) => {
            let latest_time = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(1);
            ensure!(time <= latest_time, "--time {time} is in the future; check its time zone");
            RestoreTarget::TimeMs(time.as_millisecond().try_into().context("--time precedes 1970")?)
        }
        (None, None) => RestoreTarget::Latest,
    };
    let partition = partitions.iter().find(|partition| partition.contains(&key));
    let partition = *partition.with_context(|| format!("no partition holds {key}"))?;
    let entity = archive.restore_entity_at(partition, &key, target).await?;
    let (sequence, alarm_time_ms) = (entity.metadata.sequence, entity.metadata.get_due_time_ms());
    ensure!(sequence > Sequence(0), "the archive has no such commit of {key}");
    ensure!(
        entity.metadata.page_count > 0,
        "{key} was deleted at sequence {sequence}; pass an earlier --sequence"
    );

    let exporter = Exporter::new(path.parent().context("the file has no parent directory")?)?;
    let size_bytes = exporter.write_file(entity, path.clone()).await?;
    ensure!(size_bytes.is_some(), "{key} did not exist at sequence {sequence}");
    exporter.progress.finish_and_clear();
    println!("Exported {key} at sequence {sequence} ({}).", HumanBytes(exporter.progress.position()));
    crate::entity::print_import_options(&path, alarm_time_ms)
}

/// Entity names can be too long for a file name, or differ only in case, so `index` makes the name unique.
fn format_file_name(index: usize, key: &EntityKey) -> String {
    let text = format!("{}-{}", key.class(), key.name());
    let stem = text.replace(|character: char| !character.is_ascii_alphanumeric() && character != '-', "_");
    format!("{stem:.MAX_FILE_STEM_BYTES$}.{index}.sqlite")
}

/// A damaged entity or partition is reported, and the others are still exported.
pub async fn export_bucket(
    archive: &Archive,
    partitions: Vec<PartitionId>,
    arguments: BucketArguments,
) -> anyhow::Result<()> {
    let BucketArguments { output_directory, since, filter } = &arguments;
    let is_selected = |key: &EntityKey, metadata: &EntityMetadata| {
        let is_changed = |since: jiff::Timestamp| metadata.commit_time_ms as i64 >= since.as_millisecond();
        filter.matches_key(key) && since.map_or_else(|| metadata.exists(), is_changed)
    };
    std::fs::create_dir(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let mut catalog = File::create_new(output_directory.join(CATALOG_FILE_NAME))?;
    let exporter = &Exporter::new(output_directory)?;
    let results = stream::iter(partitions)
        .map(|partition| {
            stream::once(archive.restore_partition(partition, &is_selected)).try_flatten().boxed()
        })
        .flatten_unordered(CONCURRENT_PARTITIONS)
        .enumerate()
        .map(|(index, entity)| async move {
            let entity = entity?;
            let (key, mut description) = (entity.key.clone(), describe_entity(&entity.key, &entity.metadata));
            description["alarm_time_ms"] = entity.metadata.get_due_time_ms().into();
            let file_name = format_file_name(index, &key);
            let size_bytes =
                exporter.write_file(entity, output_directory.join(&file_name)).await.context(key)?;
            description["file"] = size_bytes.map(|_| file_name).into();
            description["size_bytes"] = size_bytes.into();
            // An incremental export lists a deleted entity without a file.
            anyhow::Ok((size_bytes.is_some() || since.is_some()).then(|| format!("{description}\n")))
        })
        .buffer_unordered(CONCURRENT_FILES);
    let mut results = pin!(results);
    let (mut entity_count, mut failure_count) = (0, 0);
    while let Some(result) = results.next().await {
        match result {
            Ok(None) => {}
            Ok(Some(line)) => {
                catalog.write_all(line.as_bytes())?;
                entity_count += 1;
            }
            Err(error) => {
                exporter.progress.suspend(|| eprintln!("error: {error:#}"));
                failure_count += 1;
            }
        }
    }
    catalog.sync_all()?;
    exporter.progress.finish_and_clear();
    println!("Exported {entity_count} entities ({}).", HumanBytes(exporter.progress.position()));
    ensure!(failure_count == 0, "the export is incomplete after {failure_count} errors");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_name_is_one_short_path_component() {
        let create_key = |name: &str| EntityKey::new("Flight", name).unwrap();
        assert_eq!(format_file_name(7, &create_key("../é/x")), "Flight-_____x.7.sqlite");
        assert!(format_file_name(7, &create_key(&"a".repeat(512))).len() < 255);
    }
}
