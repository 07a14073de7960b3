//! The cluster's record of the entities that were running when nodes crashed. See journal/quarantine.md.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::Archive;
use pindb_protocol::{EntityKey, NodeId, ProtocolVersion};
use pindb_runtime::{CallError, ErrorCode, QuarantineLevel, QuarantineList, RunningJob, Runtime};
use serde::{Deserialize, Serialize};

use crate::large_heaps::LargeHeapRecord;
use crate::node::Node;
use crate::shared_manifest::SharedManifest::Quarantine;

/// One crash may have another cause than the entity that was running, such as faulty memory.
const QUARANTINE_CRASH_COUNT: usize = 2;
/// How long a crashed node waits for unreachable nodes to load a new quarantine. This delays its failover.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct QuarantineManifest {
    pub version: u64,
    pub entities: Vec<CrashedEntity>,
    /// Only the bucket's copy is read, so a change does not raise `version`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub large_heaps: Vec<LargeHeapRecord>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CrashedEntity {
    pub key: EntityKey,
    pub crashes: Vec<Crash>,
    /// Whether an operator has quarantined the entity. It requires `ProtocolVersion::V5`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_manual: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Crash {
    node: NodeId,
    /// Only for display.
    time_ms: u64,
    signal: i32,
    is_sql: bool,
}

impl CrashedEntity {
    /// SQL stays available for repairs, unless a SQL request was running in one of the crashes.
    pub fn get_level(&self) -> Option<QuarantineLevel> {
        let has_sql_crash = self.crashes.iter().any(|crash| crash.is_sql);
        let level =
            if has_sql_crash { QuarantineLevel::InternalSql } else { QuarantineLevel::ApplicationCode };
        let crash_level = (self.crashes.len() >= QUARANTINE_CRASH_COUNT).then_some(level);
        crash_level.max(self.is_manual.then_some(QuarantineLevel::Sql))
    }
}

impl QuarantineManifest {
    /// Raises the version, and returns the entry of `key`, which may be new.
    fn edit_entity(&mut self, key: &EntityKey) -> &mut CrashedEntity {
        self.version += 1;
        let index = self.entities.iter().position(|entity| entity.key == *key).unwrap_or_else(|| {
            self.entities.push(CrashedEntity { key: key.clone(), crashes: Vec::new(), is_manual: false });
            self.entities.len() - 1
        });
        &mut self.entities[index]
    }

    pub fn apply_to(&self, runtime: Option<&Runtime>) {
        let Some(runtime) = runtime else { return };
        let levels =
            self.entities.iter().filter_map(|entity| Some((entity.key.clone(), entity.get_level()?)));
        runtime.set_quarantine(QuarantineList { version: self.version, levels: levels.collect() });
    }
}

/// Keeps the data of `key` from changing until its release, except through the data tools.
pub(crate) async fn add_entity(node: &Node, key: &EntityKey) -> Result<(), CallError> {
    if node.context.network.accepted_peers().get_cluster_version() < ProtocolVersion::V5 {
        let message = "an operator's quarantine needs protocol version 5; finish the upgrade first";
        return Err(CallError::not_applied(ErrorCode::BadRequest, message));
    }
    let set_manual = |manifest: &mut QuarantineManifest| {
        manifest.edit_entity(key).is_manual = true;
        Ok(())
    };
    Quarantine.update_body(&node.archive, set_manual).await.map(drop)
}

/// Ends the quarantine of `key`, and deletes its recorded crashes.
pub(crate) async fn release_entity(archive: &Archive, key: &EntityKey) -> Result<(), CallError> {
    let remove_entity = |manifest: &mut QuarantineManifest| {
        let index = manifest.entities.iter().position(|entity| entity.key == *key).ok_or_else(|| {
            CallError::not_applied(ErrorCode::NotFound, format!("no crash is recorded for the entity {key}"))
        })?;
        manifest.entities.remove(index);
        manifest.version += 1;
        Ok(())
    };
    Quarantine.update_body(archive, remove_entity).await.map(drop)
}

impl Node {
    /// Records that the thread of `job` received the fatal `signal`. The process must exit afterwards.
    ///
    /// This node's heartbeats continue until then, so other hosts load a new quarantine before the failover starts.
    pub async fn report_crash(self: &Arc<Self>, job: &RunningJob<'_>, signal: i32) -> Result<(), CallError> {
        if let Some(runtime) = self.runtime.clone() {
            // Memory may be corrupt, so entities stop committing. The crashed thread may hold a lock that this needs.
            tokio::task::spawn_blocking(move || runtime.discard_all_partitions());
        }
        let crash = Crash {
            node: self.context.instance.node_id.clone(),
            time_ms: self.context.environment.get_wall_time_ms(),
            signal,
            is_sql: job.is_sql,
        };
        let add_crash = |manifest: &mut QuarantineManifest| {
            manifest.edit_entity(job.key).crashes.push(crash.clone());
            Ok(())
        };
        let manifest = Quarantine.update_body(&self.archive, add_crash).await?;
        if manifest.entities.iter().any(|entity| entity.key == *job.key && entity.get_level().is_some()) {
            self.cluster.publish_version(Quarantine.get_path(), manifest.version);
            _ = tokio::time::timeout(PROPAGATION_TIMEOUT, self.query_all_nodes(&Quarantine)).await;
        }
        Ok(())
    }
}
