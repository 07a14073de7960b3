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

const ROLLBACK_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Overwrites random manifests and undoes claims until it is aborted.
pub(crate) async fn inject_manifest_damage(world: Arc<World>) {
    futures::join!(overwrite_manifests(world.clone()), roll_back_claims(world));
}

impl World {
    /// Replaces the partition manifest at `path` by its previous version. Returns false unless that undoes a claim.
    pub async fn roll_back_claim(&self, path: &str) -> bool {
        let content = self.simulator.objects.lock().record_rollback(path);
        self.replace_manifest(path, content, "rolled_back_claims").await
    }

    /// Returns false if a put has followed the rollback.
    pub async fn undo_rollback(&self, path: &str) -> bool {
        let content = self.simulator.objects.lock().take_rolled_back_version(path);
        self.replace_manifest(path, content, "undone_rollbacks").await
    }

    async fn replace_manifest(&self, path: &str, content: Option<Vec<u8>>, counter: &'static str) -> bool {
        let Some(content) = content else { return false };
        self.simulator.trace_event(format_args!("{counter}: {path}"));
        self.store_contents
            .put(&path.into(), content.into())
            .await
            .expect("the store's contents have no faults");
        self.simulator.increment_counter(counter);
        true
    }
}

/// Most of these rollbacks precede the raise of the epoch record, which their owner then does not survive.
async fn roll_back_claims(world: Arc<World>) {
    let mut random = world.simulator.fork_random();
    loop {
        world.store_faults.lock().fails_epoch_raises = random.u8(0..8) > 0;
        sleep(ROLLBACK_POLL_INTERVAL).await;
        let key = &world.keys[random.usize(..world.keys.len())];
        let Some((owner, ..)) = world.find_owner(key) else { continue };
        let Some(partition) = world.simulator.objects.lock().find_partition(key) else { continue };
        let path = format!("partitions/{partition}");
        if !world.roll_back_claim(&path).await {
            continue;
        }
        if random.bool() {
            world.get_process(owner).kill();
            world.start_process(owner);
        }
        let world = world.clone();
        tokio::spawn(async move {
            sleep(REPAIR_TIMEOUT).await;
            world.undo_rollback(&path).await;
        });
    }
}

async fn overwrite_manifests(world: Arc<World>) {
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
