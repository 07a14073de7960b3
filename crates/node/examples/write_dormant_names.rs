//! Fills a local cluster's bucket with dormant copies of one entity, for `scripts/measure-dormancy`.
//!
//! ```text
//! write_dormant_names CONFIG CLASS TEMPLATE_NAME FIRST_INDEX COUNT [ALARM_TIME_MS]
//! ```
//!
//! If the template is deleted, so are the copies.

use std::sync::Arc;

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{Archive, RestoreTarget, connect_object_store};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::NodeConfig;
use pindb_protocol::page_delta::DeltaBuilder;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{EntityKey, EntityMetadata, RestoredPages};

const CONCURRENT_PARTITIONS: usize = 4;
/// The copies were last written this long ago, so that their idempotency keys have expired.
const AGE_MS: u64 = 30 * 86_400_000;

/// As long and as random as a UUID. The script has the same formula.
fn format_name(index: u64) -> String {
    format!("{:032x}", u128::from(index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [config_path, class, template_name, first_index, count, alarm_time_ms @ ..] = &arguments[..] else {
        bail!("expected CONFIG CLASS TEMPLATE_NAME FIRST_INDEX COUNT [ALARM_TIME_MS]");
    };
    let config = NodeConfig::load_unvalidated(Some(config_path.as_ref()), &[])?;
    let store = connect_object_store(&config.object_store)?;
    let archive =
        Archive::new(store, config.archive, Arc::new(SystemEnvironment::default()), TaskScope::new());
    let mut manifests = archive.list_partition_manifests().await?;
    manifests.retain(|manifest| !matches!(manifest.ownership, Ownership::Split { .. }));
    let find_partition = |key: &EntityKey| {
        manifests
            .iter()
            .position(|manifest| manifest.partition.contains(key))
            .context("a key has no partition")
    };

    let template_key = EntityKey::new(class, template_name)?;
    let partition = manifests[find_partition(&template_key)?].partition;
    let template = archive.restore_entity_at(partition, &template_key, RestoreTarget::Latest).await?;
    let RestoredPages::Complete(image) = template.pages else { bail!("{template_key} is too large") };
    let mut builder = DeltaBuilder::default();
    (0..)
        .zip(image.as_chunks().0)
        .for_each(|(page_index, page)| _ = builder.add_page(page_index, None, page));
    let deltas = builder.finish();
    let metadata = EntityMetadata {
        alarm_time_ms: alarm_time_ms.first().map(|time_ms| time_ms.parse()).transpose()?,
        commit_time_ms: template
            .metadata
            .commit_time_ms
            .checked_sub(AGE_MS)
            .context("the template is not archived")?,
        ..template.metadata
    };

    let (first_index, mut names) = (first_index.parse::<u64>()?, vec![Vec::new(); manifests.len()]);
    for index in first_index..first_index + count.parse::<u64>()? {
        let key = EntityKey::new(class, &format_name(index))?;
        names[find_partition(&key)?].push((key.partition_hash(), index));
    }
    let writes = stream::iter(manifests.iter().zip(names)).map(|(manifest, mut names)| {
        names.sort_unstable();
        let keys = names.into_iter().filter_map(|(_, index)| EntityKey::new(class, &format_name(index)).ok());
        archive.add_dormant_entities(manifest, keys.map(|key| (key, metadata, deltas.clone())))
    });
    Ok(writes.buffer_unordered(CONCURRENT_PARTITIONS).try_collect().await?)
}
