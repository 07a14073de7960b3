//! Administrative queries from one node to another, or to all.
//!
//! A query to all nodes goes to one delegate per site, which asks the rest of that site. No node therefore
//! opens a connection to every other.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::RwLock;
use pindb_protocol::{NodeId, NodeInstance, SiteId, decode_versioned, encode_versioned};
use pindb_runtime::{CallError, ErrorCode};
use pindb_transport::{Lane, Network, RequestError, Responder, Service};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::call_router::convert_request_error;
use crate::node::Node;

const MESSAGE_VERSION: u8 = 1;
const DELEGATE_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

/// A query that one node answers about itself. Queries and replies travel as JSON.
pub(crate) trait NodeQuery: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Identifies the query on the wire.
    const NAME: &str;
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    fn answer(self, node: Arc<Node>) -> impl Future<Output = Result<Self::Reply, CallError>> + Send;
}

#[derive(Serialize)]
pub(crate) struct QueryReplies<T> {
    pub replies: BTreeMap<NodeId, T>,
    /// The nodes that gave no reply, each with the reason.
    pub failures: BTreeMap<NodeId, String>,
}

type QueryHandler = fn(Arc<Node>, String) -> BoxFuture<'static, Result<String, CallError>>;
type EncodedReplies = Vec<(NodeId, Result<String, CallError>)>;

#[derive(Default)]
pub(crate) struct QueryHandlers(RwLock<HashMap<&'static str, QueryHandler>>);

#[derive(Clone, Serialize, Deserialize)]
struct QueryMessage {
    name: String,
    query_json: String,
    timeout: Duration,
    /// The other nodes that the recipient asks.
    further_recipients: Vec<NodeId>,
}

impl QueryMessage {
    fn new<Q: NodeQuery>(query: &Q) -> Self {
        Self {
            name: Q::NAME.into(),
            query_json: encode_json(query),
            timeout: Q::TIMEOUT,
            further_recipients: Vec::new(),
        }
    }
}

fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("queries and replies have string keys")
}

fn decode_json<T: DeserializeOwned>(text: &str) -> Result<T, CallError> {
    serde_json::from_str(text).map_err(|error| CallError::unknown(ErrorCode::Internal, error.to_string()))
}

fn decode_replies<T: DeserializeOwned>(group_replies: Vec<EncodedReplies>) -> QueryReplies<T> {
    let mut result = QueryReplies { replies: BTreeMap::new(), failures: BTreeMap::new() };
    for (node_id, reply) in group_replies.into_iter().flatten() {
        match reply.and_then(|text| decode_json(&text)) {
            Ok(reply) => drop(result.replies.insert(node_id, reply)),
            Err(error) => drop(result.failures.insert(node_id, error.message)),
        }
    }
    result
}

impl Node {
    /// Lets this node answer `Q`.
    pub(crate) fn register_query<Q: NodeQuery>(&self) {
        self.query_handlers.0.write().insert(Q::NAME, |node, query_json| {
            async move { Ok(encode_json(&decode_json::<Q>(&query_json)?.answer(node).await?)) }.boxed()
        });
    }

    pub(crate) async fn query_all_nodes<Q: NodeQuery>(&self, query: &Q) -> QueryReplies<Q::Reply> {
        self.query_groups(query, self.group_nodes_by_site(|_| true)).await
    }

    /// Like [`Self::query_all_nodes`], but a node that is down is awaited only if it answers a ping.
    pub(crate) async fn query_responsive_nodes<Q: NodeQuery>(&self, query: &Q) -> QueryReplies<Q::Reply> {
        let down_nodes = self.cluster.list_nodes().into_iter().filter(|status| !status.state.is_running());
        let down_ids = BTreeSet::from_iter(down_nodes.map(|status| status.id));
        let groups = self.group_nodes_by_site(|node_id| !down_ids.contains(node_id));
        let message = &QueryMessage::new(query);
        let (mut group_replies, down_replies) = tokio::join!(
            join_all(groups.iter().map(|group| self.send_through_delegate(group, message))),
            join_all(down_ids.iter().map(|node_id| self.send_to_down_node(node_id, message))),
        );
        group_replies.extend(down_replies);
        self.context.tasks.run_blocking(move || decode_replies(group_replies)).await
    }

    /// The message is sent in any case, since the node may be cut off only from its coordinator.
    async fn send_to_down_node(&self, node_id: &NodeId, message: &QueryMessage) -> EncodedReplies {
        tokio::select! {
            biased;
            replies = self.send_to_each(std::slice::from_ref(node_id), message) => replies,
            false = self.cluster.ping_node(node_id) => {
                let error = convert_request_error(ErrorCode::Unavailable, node_id, RequestError::NoReply);
                vec![(node_id.clone(), Err(error))]
            }
        }
    }

    /// Returns groups for [`Self::query_groups`]. This node is the delegate of its site.
    pub fn group_nodes_by_site(&self, is_selected: impl Fn(&NodeId) -> bool) -> Vec<Vec<NodeId>> {
        let own_id = &self.context.instance.node_id;
        let others = self.cluster.list_nodes().into_iter().filter(|status| status.id != *own_id);
        let nodes = std::iter::once((self.context.site.clone(), own_id.clone()))
            .chain(others.map(|status| (status.site, status.id)));
        let mut sites = BTreeMap::<SiteId, Vec<NodeId>>::new();
        for (site, node_id) in nodes.filter(|(_, node_id)| is_selected(node_id)) {
            sites.entry(site).or_default().push(node_id);
        }
        sites.into_values().collect()
    }

    /// The first node of each group is its delegate.
    pub(crate) async fn query_groups<Q: NodeQuery>(
        &self,
        query: &Q,
        groups: Vec<Vec<NodeId>>,
    ) -> QueryReplies<Q::Reply> {
        let message = QueryMessage::new(query);
        let group_replies =
            join_all(groups.iter().map(|group| self.send_through_delegate(group, &message))).await;
        // The replies can have megabytes, and calls share this thread.
        self.context.tasks.run_blocking(move || decode_replies(group_replies)).await
    }

    pub fn serve_queries(self: &Arc<Self>) {
        let node = self.clone();
        let handler = move |_: &NodeInstance, payload: Bytes, responder: Option<Responder>| {
            let (Ok(message), Some(responder)) = (decode_versioned(MESSAGE_VERSION, &payload), responder)
            else {
                return;
            };
            let replies = node.clone().answer_message(message);
            node.context
                .tasks
                .spawn(async move { responder(encode_versioned(MESSAGE_VERSION, &replies.await)) });
        };
        self.context.network.register_handler(Service::Administration, Arc::new(handler));
    }

    async fn answer_message(self: Arc<Self>, mut message: QueryMessage) -> EncodedReplies {
        let recipients = std::mem::take(&mut message.further_recipients);
        let handler = self.query_handlers.0.read().get(message.name.as_str()).copied();
        let own_reply = async {
            let create_error =
                || CallError::not_applied(ErrorCode::NotFound, format!("unknown query {}", message.name));
            handler.ok_or_else(create_error)?(self.clone(), message.query_json.clone()).await
        };
        let (mut replies, own_reply) = tokio::join!(self.send_to_each(&recipients, &message), own_reply);
        replies.push((self.context.instance.node_id.clone(), own_reply));
        replies
    }

    async fn send_through_delegate(&self, group: &[NodeId], message: &QueryMessage) -> EncodedReplies {
        let Some((delegate, others)) = group.split_first() else { return Vec::new() };
        let delegated = QueryMessage { further_recipients: others.to_vec(), ..message.clone() };
        match send_message(
            &*self.context.network,
            delegate,
            &delegated,
            message.timeout + DELEGATE_TIMEOUT_MARGIN,
        )
        .await
        {
            Ok(replies) => replies,
            Err(error) => {
                [vec![(delegate.clone(), Err(error))], self.send_to_each(others, message).await].concat()
            }
        }
    }

    async fn send_to_each(&self, recipients: &[NodeId], message: &QueryMessage) -> EncodedReplies {
        let requests = recipients.iter().map(|recipient| async move {
            let result = send_message(&*self.context.network, recipient, message, message.timeout).await;
            result.unwrap_or_else(|error| vec![(recipient.clone(), Err(error))])
        });
        join_all(requests).await.concat()
    }
}

/// Asks one node, from a process that need not be a node itself.
pub(crate) async fn query_node<Q: NodeQuery>(
    network: &dyn Network,
    recipient: &NodeId,
    query: &Q,
) -> Result<Q::Reply, CallError> {
    let reply = send_message(network, recipient, &QueryMessage::new(query), Q::TIMEOUT).await?.pop();
    decode_json(&reply.ok_or_else(|| CallError::unknown(ErrorCode::Internal, "the reply is empty"))?.1?)
}

async fn send_message(
    network: &dyn Network,
    recipient: &NodeId,
    message: &QueryMessage,
    timeout: Duration,
) -> Result<EncodedReplies, CallError> {
    let payload = encode_versioned(MESSAGE_VERSION, message);
    let reply = network.request(recipient, Service::Administration, Lane::Bulk, payload, timeout);
    let reply =
        reply.await.map_err(|error| convert_request_error(ErrorCode::Unavailable, recipient, error))?;
    decode_versioned(MESSAGE_VERSION, &reply)
        .map_err(|error| CallError::unknown(ErrorCode::Internal, error.to_string()))
}
