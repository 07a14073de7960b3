//! The requests that nodes send to each other's cluster service, each with its reply type.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{
    BatchIndex, BootId, EntityKey, Epoch, LogId, LogManifest, NodeId, PartitionId, PlacementGroup, SiteId,
    decode_versioned, encode_versioned,
};
use pindb_transport::{Lane, NodeContext, RequestError, Service, Voucher};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::SiteView;
use crate::fact::Fact;
use crate::node_record::NodeRecord;
use crate::placement::partition_sizes::PartitionSizes;
use crate::slow_nodes::detector::HostReport;
use crate::standby::StandbyStatus;
use crate::status::HostLoad;

pub(crate) const MESSAGE_VERSION: u8 = 1;

pub(crate) trait RequestBody: Into<Request> {
    type Reply: Serialize + DeserializeOwned;
    const LANE: Lane;
}

macro_rules! define_requests {
    ($($name:ident on $lane:ident -> $reply:ty;)*) => {
        #[derive(Serialize, Deserialize)]
        pub(crate) enum Request {
            $($name($name),)*
        }

        $(
            impl From<$name> for Request {
                fn from(body: $name) -> Self {
                    Self::$name(body)
                }
            }

            impl RequestBody for $name {
                type Reply = $reply;
                const LANE: Lane = Lane::$lane;
            }
        )*
    };
}

// New requests go at the end, since the index is encoded.
define_requests! {
    Ping on Control -> Option<Arc<NodeRecord>>;
    Poll on Control -> Result<PollReply, NotCoordinator>;
    Synchronize on Bulk -> Result<SynchronizeReply, NotCoordinator>;
    Publish on Control -> Result<(), NotCoordinator>;
    Notify on Control -> ();
    Locate on Control -> Vec<Fact>;
    WarmUp on Control -> Result<(), NotAccepting>;
    Claim on Control -> Result<(), NotAccepting>;
    PrepareMove on Control -> Result<(), NotAccepting>;
    Donate on Control -> ();
    SetDrained on Control -> Option<Arc<NodeRecord>>;
    GetLoad on Control -> HostLoad;
    Suspect on Control -> ();
    WarmUpTail on Control -> ();
    ReportSizes on Log -> ();
    GetSpareCores on Control -> Result<f64, NotAccepting>;
    ReserveCapacity on Control -> Result<Vec<bool>, NotAccepting>;
    PollWithVouchers on Control -> Result<(PollReply, Vec<Voucher>), NotCoordinator>;
    SynchronizeWithVouchers on Bulk -> Result<(SynchronizeReply, Vec<Voucher>), NotCoordinator>;
    GetTime on Control -> u64;
    GetVouchers on Control -> Vec<Voucher>;
    UpdateStandby on Control -> Vec<StandbyReport>;
    PrepareStandby on Calls -> Result<bool, NotAccepting>;
    GetStandbyStatus on Control -> StandbyStatus;
    ConfirmUnserved on Calls -> bool;
    EndSplitReads on Control -> BootId;
    GetHostReport on Control -> HostReport;
    ReserveClaims on Control -> ();
    ReserveUrgentCapacity on Control -> Result<Vec<bool>, NotAccepting>;
    ForwardPing on Control -> Option<Arc<NodeRecord>>;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NotCoordinator;

/// The node has no open log, or is draining.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NotAccepting;

/// Asks for the recipient's own record.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

/// Asks the recipient to send a `Ping` to `node_id`. The reply is `None` if that fails. It needs protocol version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardPing {
    pub node_id: NodeId,
}

/// A position in the change feed of one coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub feed_id: u64,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subscriber {
    /// A node of the coordinator's site. It is sent every fact.
    Member,
    /// Another coordinator. It is sent the facts that originate in this site.
    Coordinator { site: SiteId, term: u64 },
}

/// Asks for the facts after `cursor`. The reply is held until there are some, or for a heartbeat interval. Only a node of
/// protocol version 3 sends this or `Synchronize` without a request for vouchers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Poll {
    pub subscriber: Subscriber,
    pub cursor: Option<Cursor>,
    pub site_view_hash: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PollReply {
    /// `None` if the feed does not contain the request's cursor, so that the subscriber must synchronize.
    pub cursor: Option<Cursor>,
    pub facts: Vec<Fact>,
    /// Present if it differs from the member's.
    pub site_view: Option<Arc<SiteView>>,
    pub held_for: Duration,
}

/// Asks for the facts in every bucket whose digest differs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Synchronize {
    pub digests: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SynchronizeReply {
    pub cursor: Cursor,
    pub is_bucket_different: Vec<bool>,
    pub facts: Vec<Fact>,
}

/// The reply vouches for the accepted nodes among its facts (C1).
#[derive(Serialize, Deserialize)]
pub(crate) struct PollWithVouchers(pub Poll);

/// The reply vouches for all accepted nodes of the directory (C1).
#[derive(Serialize, Deserialize)]
pub(crate) struct SynchronizeWithVouchers(pub Synchronize);

/// Asks which of the processes the recipient has accepted (C1).
#[derive(Serialize, Deserialize)]
pub(crate) struct GetVouchers {
    pub boot_ids: Vec<BootId>,
}

/// Gives facts to the sender's coordinator, for the whole cluster.
#[derive(Serialize, Deserialize)]
pub(crate) struct Publish {
    pub facts: Vec<Fact>,
}

/// Gives facts to one node, ahead of their publication.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notify {
    pub facts: Vec<Fact>,
}

/// Asks for the recipient's route to a hash.
#[derive(Serialize, Deserialize)]
pub(crate) struct Locate {
    pub group: PlacementGroup,
    pub hash: u64,
}

/// Tells a relay that another relay of the log has stopped hearing its writer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub writer: NodeId,
    pub log_id: LogId,
}

/// Asks a likely successor to read the partitions' manifests, indexes and data. The reply does not wait for that.
#[derive(Serialize, Deserialize)]
pub(crate) struct WarmUp {
    pub partitions: Vec<PartitionId>,
}

/// Tells a likely successor about the uploaded tail of a log that is not closed yet.
#[derive(Serialize, Deserialize)]
pub(crate) struct WarmUpTail {
    pub partitions: Vec<PartitionId>,
    /// Only a list of objects to read. No claim may rely on it.
    pub predicted_log: Arc<LogManifest>,
}

/// Tells a successor that `log_id` is about to be closed or to release `partitions`. A `Claim` of them follows.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveClaims {
    pub partitions: Vec<PartitionId>,
    pub log_id: LogId,
}

/// Asks a host to claim partitions. The reply does not wait for that; the new routes follow in a `Notify`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    pub partitions: Vec<PartitionId>,
    /// The previous owner's log, which saves the host from reading it.
    pub previous_log: Option<Arc<LogManifest>>,
    /// Present in a planned move of one partition.
    pub release: Option<Release>,
}

impl Claim {
    pub fn new(partitions: Vec<PartitionId>) -> Self {
        Self { partitions, previous_log: None, release: None }
    }
}

/// The owner's irrevocable statement that it has given up `epoch`, and that every record of it is archived at or
/// before `last_batch`. The successor records the release and its own claim with one conditional put.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Release {
    pub epoch: Epoch,
    pub last_batch: BatchIndex,
}

/// From a former owner of protocol version 3, which answers no read of `partition` after a reply of `false`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmUnserved {
    pub log_id: LogId,
    pub partition: PartitionId,
    pub released_epoch: Epoch,
}

/// Makes a host of protocol version 3 that split the parent of `child` stop answering its reads. The reply identifies
/// the recipient's process.
#[derive(Serialize, Deserialize)]
pub(crate) struct EndSplitReads {
    pub child: PartitionId,
}

/// Gives a standby the owner's latest manifests. The reply has a report for each partition, and does not wait for the
/// standby to catch up.
#[derive(Serialize, Deserialize)]
pub(crate) struct UpdateStandby {
    pub log: Arc<LogManifest>,
    pub partitions: Vec<Arc<FollowedPartition>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FollowedPartition {
    /// Without its restore points.
    pub manifest: PartitionManifest,
    /// The entities whose pages the standby should keep ready.
    pub busy_keys: Vec<EntityKey>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StandbyReport {
    /// Whether the standby has had all of the partition's data at some point.
    pub is_seeded: bool,
    /// How long the standby has been behind the manifests that it was given.
    pub lag: Duration,
    /// Whether the standby lacks the CPU time or the disk space to take the partition over.
    pub is_overloaded: bool,
}

/// Makes the successor in a planned move a standby. The reply follows within seconds, and says whether it has caught
/// up. Its lane opens the connection for the calls that will wait during the move.
#[derive(Serialize, Deserialize)]
pub(crate) struct PrepareStandby {
    pub update: UpdateStandby,
    /// Whether the downloads are exempt from `archive.standby_download_mib_per_second`.
    pub is_urgent: bool,
}

/// A host of protocol version 3 sends this instead of `PrepareStandby` while it does not know the successor's version.
/// The reply follows the warm-up.
#[derive(Serialize, Deserialize)]
pub(crate) struct PrepareMove {
    pub partitions: Vec<PartitionId>,
}

/// Asks a host to move one partition of `group` to each receiver. The reply follows the moves.
#[derive(Serialize, Deserialize)]
pub(crate) struct Donate {
    pub group: PlacementGroup,
    /// Each receiver with its share of the group before that move.
    pub receivers: Vec<(NodeId, f64)>,
}

/// The reply is the recipient's new record.
#[derive(Serialize, Deserialize)]
pub(crate) struct SetDrained {
    pub is_drained: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GetLoad;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GetStandbyStatus;

/// Goes from a host to its relays, on the lane that already has a connection.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportSizes {
    pub log_id: LogId,
    pub sizes: PartitionSizes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSpareCores;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Demand {
    pub cores: f64,
    pub entity_count: u32,
}

/// Asks the receiver of optional moves for what each partition needs. The reply says which it grants.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveCapacity {
    pub demands: Vec<Demand>,
    pub donor_idle_cores: f64,
}

/// The same from a host with exhausted cores, for which the receiver may become saturated. It needs protocol version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveUrgentCapacity(pub ReserveCapacity);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetHostReport;

/// Asks for the time of the recipient's own wall clock, in microseconds since the Unix epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetTime;

pub(crate) async fn send_request<R: RequestBody>(
    context: &NodeContext,
    recipient: &NodeId,
    body: R,
    timeout: Duration,
) -> Result<R::Reply, RequestError> {
    let payload = encode_versioned(MESSAGE_VERSION, &body.into());
    let reply = context.network.request(recipient, Service::Cluster, R::LANE, payload, timeout).await?;
    decode_versioned(MESSAGE_VERSION, &reply).map_err(|error| {
        tracing::warn!(%recipient, %error, "cannot decode a reply of the cluster service");
        RequestError::NoReply
    })
}

/// Sends a request whose reply is not needed.
pub(crate) fn send_message<R: RequestBody>(context: &NodeContext, recipient: &NodeId, body: R) {
    let payload = encode_versioned(MESSAGE_VERSION, &body.into());
    context.network.send(recipient, Service::Cluster, R::LANE, payload);
}

/// Like `send_message`, on the connection over which `recipient` has sent a request, which saves a handshake.
pub(crate) fn send_message_back<R: RequestBody>(context: &NodeContext, recipient: &NodeId, body: R) {
    let payload = encode_versioned(MESSAGE_VERSION, &body.into());
    context.network.send_back(recipient, Service::Cluster, R::LANE, payload);
}
