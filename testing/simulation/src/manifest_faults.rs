//! Damage to manifests by another program.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, Result};
use tokio::time::sleep;

use crate::World;
use crate::settings::choose;

/// After this time an operator puts the manifest back.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);

/// Overwrites random manifests until it is aborted.
pub(crate) async fn inject_manifest_damage(world: Arc<World>) {
    let mut random = world.simulator.fork_random();
    loop {
        sleep(Duration::from_millis(random.u64(0..200))).await;
        let directory = choose(&mut random, &["partitions", "partitions", "logs", "logs", "cluster/groups"]);
        let world = world.clone();
        tokio::spawn(async move {
            damage_manifest(&world, directory).await.expect("the store's contents have no faults");
        });
    }
}

async fn damage_manifest(world: &World, directory: &str) -> Result<()> {
    let (store, simulator) = (&world.store_contents, &world.simulator);
    let objects: Vec<_> = store.list(Some(&directory.into())).try_collect().await?;
    let Some(path) = simulator.fork_random().choice(objects).map(|object| object.location) else {
        return Ok(());
    };
    let content = store.get(&path).await?.bytes().await?;
    if !simulator.objects.lock().record_damage(path.as_ref(), &content) {
        return Ok(());
    }
    store.put(&path, "damaged".into()).await?;
    simulator.increment_counter("damaged_manifests");
    sleep(REPAIR_TIMEOUT).await;
    let content = simulator.objects.lock().take_damaged_version(path.as_ref());
    if let Some(content) = content {
        store.put(&path, content.into()).await?;
        simulator.increment_counter("manifests_put_back");
    }
    Ok(())
}
