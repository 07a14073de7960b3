//! Opens authenticated connections between nodes.
//!
//! Every connection starts with its lane's code, a mutual TLS handshake and one `Hello` in each direction. A
//! connection that needs no encryption then continues on the bare socket, so that there is one authentication
//! mechanism. The handshake runs on the caller's runtime, since a slow disk blocks the relay's. The socket then moves to
//! its lane's runtime.
//!
//! Acceptance (C1) adds no round trip. The server's decision follows its `Hello`. The client sends its first frame
//! only if both have accepted, and the server sends no frame before that one.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{NodeId, NodeInstance, decode_versioned, encode_versioned};
use rustix::net::sockopt;
use rustls::pki_types::ServerName;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ServerConfig};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::network::LANES;
use crate::{
    Acceptance, AcceptedPeers, CertificateError, ClusterAuthority, Lane, PeerAddress, Refusal,
    SimulatedConditions,
};
use pindb_executor::{CLUSTER_RESOLVER, TaskScope};

/// The version of `Hello` and of the frames that follow it.
const TRANSPORT_VERSION: u8 = 1;
/// The ALPN name with which both sides agree that the server sends its [`Acceptance`]. Only a peer of protocol
/// version 1 lacks it.
const ACCEPTANCE_PROTOCOL: &[u8] = b"pindb-acceptance";
const PEER_HOST_NAME: &str = "peer.pindb.internal";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// TCP's retransmission backoff would keep a connection silent long after a partition has healed.
const UNACKNOWLEDGED_DATA_TIMEOUT_MS: u32 = 4_000;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
/// Without a buffer, rustls reads 4 KiB per system call.
const TLS_READ_BUFFER_BYTES: usize = 32 << 10;

/// Which connections are encrypted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TlsMode {
    /// All but those on a loopback address.
    #[default]
    Auto,
    Always,
    Never,
}

impl TlsMode {
    pub fn requires_encryption(self, address: IpAddr) -> bool {
        match self {
            Self::Auto => !address.to_canonical().is_loopback(),
            Self::Always => true,
            Self::Never => false,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub instance: NodeInstance,
    pub address: PeerAddress,
    requires_encryption: bool,
}

/// This process has accepted the peer, but the peer has not accepted this process.
#[derive(Debug, thiserror::Error)]
#[error("the peer refused this process: {0}")]
pub(crate) struct RefusedByPeer(pub Refusal);

type Socket = BufReader<TcpStream>;
pub(crate) type Reader = Pin<Box<dyn AsyncRead + Send>>;
pub(crate) type Writer = Pin<Box<dyn AsyncWrite + Send>>;

pub(crate) struct Connection {
    pub peer: Hello,
    pub lane: Lane,
    pub reader: Reader,
    pub writer: Writer,
    /// Where to use `reader` and `writer`.
    pub tasks: TaskScope,
}

pub(crate) struct Handshaker {
    instance: NodeInstance,
    address: PeerAddress,
    tls_mode: TlsMode,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    pub accepted_peers: Arc<AcceptedPeers>,
    conditions: Option<Arc<SimulatedConditions>>,
    tasks: TaskScope,
}

impl Handshaker {
    pub fn new(
        instance: NodeInstance,
        address: PeerAddress,
        authority: &ClusterAuthority,
        tls_mode: TlsMode,
        accepted_peers: Arc<AcceptedPeers>,
        conditions: Option<Arc<SimulatedConditions>>,
        tasks: TaskScope,
    ) -> Result<Self, CertificateError> {
        let roots = authority.create_root_store()?;
        let certificate = authority.issue_certificate(vec![PEER_HOST_NAME.into()])?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(certificate.chain.clone(), certificate.private_key.clone_key())?;
        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(certificate.chain, certificate.private_key)?;
        // No TLS record may follow the handshake, since the connection may continue without TLS.
        server_config.send_tls13_tickets = 0;
        client_config.alpn_protocols = vec![ACCEPTANCE_PROTOCOL.into()];
        server_config.alpn_protocols = vec![ACCEPTANCE_PROTOCOL.into()];
        let (connector, acceptor) = (Arc::new(client_config).into(), Arc::new(server_config).into());
        Ok(Self { instance, address, tls_mode, connector, acceptor, accepted_peers, conditions, tasks })
    }

    pub async fn connect(&self, node_id: &NodeId, address: &str, lane: Lane) -> io::Result<Connection> {
        let socket_addresses = CLUSTER_RESOLVER.resolve_address(address).await?;
        let connection = timeout(HANDSHAKE_TIMEOUT, async {
            let mut socket = configure_socket(TcpStream::connect(&*socket_addresses).await?, lane)?;
            socket.write_u8(lane as u8).await?;
            let server_name = ServerName::try_from(PEER_HOST_NAME).expect("the constant is a DNS name");
            self.exchange_hellos(self.connector.connect(server_name, socket).await?.into(), lane).await
        })
        .await??;
        let actual_id = &connection.peer.instance.node_id;
        if actual_id != node_id {
            return Err(io::Error::other(format!("{address} is node {actual_id}, not {node_id}")));
        }
        Ok(connection)
    }

    pub async fn accept(&self, mut socket: TcpStream) -> io::Result<Connection> {
        timeout(HANDSHAKE_TIMEOUT, async {
            let lane = LANES.get(usize::from(socket.read_u8().await?)).ok_or(io::ErrorKind::InvalidData)?;
            let socket = configure_socket(socket, *lane)?;
            self.exchange_hellos(self.acceptor.accept(socket).await?.into(), *lane).await
        })
        .await?
    }

    /// Registers the socket with its lane's runtime, and returns that runtime's scope.
    fn move_to_lane_runtime(&self, stream: &mut TlsStream<Socket>, lane: Lane) -> io::Result<TaskScope> {
        let tasks = match lane {
            Lane::Lease => self.tasks.to_lease_scope(),
            Lane::Calls | Lane::Streams => self.tasks.select_call_scope(),
            Lane::Log if matches!(stream, TlsStream::Server(_)) => self.tasks.to_relay_scope(),
            Lane::Control | Lane::Log | Lane::Bulk => self.tasks.clone(),
        };
        let socket = stream.get_mut().0.get_mut();
        let _guard = tasks.get_runtime().enter();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(tasks.clone())
    }

    /// The server writes last and never sends unprompted, so neither side's TLS layer can read
    /// ahead into bytes of the bare socket.
    async fn exchange_hellos(&self, mut stream: TlsStream<Socket>, lane: Lane) -> io::Result<Connection> {
        let requires_encryption =
            self.tls_mode.requires_encryption(stream.get_ref().0.get_ref().peer_addr()?.ip());
        let hello =
            Hello { instance: self.instance.clone(), address: self.address.clone(), requires_encryption };
        if matches!(stream, TlsStream::Client(_)) {
            write_message(&mut stream, &hello).await?;
        }
        let peer: Hello = read_message(&mut stream).await?;
        // No connection opens across a real partition, which is how a sender learns that its request was not sent.
        while self.conditions.as_ref().is_some_and(|conditions| conditions.is_blocked(&peer.instance.node_id))
        {
            tokio::time::sleep(BLOCK_POLL_INTERVAL).await;
        }
        self.exchange_acceptance(&mut stream, &hello, &peer.instance).await?;
        let tasks = self.move_to_lane_runtime(&mut stream, lane)?;
        if requires_encryption || peer.requires_encryption {
            let (reader, writer) = tokio::io::split(stream);
            return Ok(Connection { peer, lane, reader: Box::pin(reader), writer: Box::pin(writer), tasks });
        }
        let (reader, writer) = match stream {
            TlsStream::Client(stream) => stream.into_inner().0.into_inner().into_split(),
            TlsStream::Server(stream) => stream.into_inner().0.into_inner().into_split(),
        };
        Ok(Connection { peer, lane, reader: Box::pin(reader), writer: Box::pin(writer), tasks })
    }

    /// Runs once this side has the peer's `Hello`. The server sends its own here.
    async fn exchange_acceptance(
        &self,
        stream: &mut TlsStream<Socket>,
        hello: &Hello,
        peer: &NodeInstance,
    ) -> io::Result<()> {
        if stream.get_ref().1.alpn_protocol().is_none() {
            return Err(io::Error::other(RefusedByPeer(Refusal::OutdatedPeer)));
        }
        let refuse_peer = |refusal: Refusal| {
            let cluster_version = self.accepted_peers.get_cluster_version();
            let reason = match self.accepted_peers.get_version(peer.boot_id) {
                Some(version) if version < cluster_version => {
                    format!("it has protocol version {version}, and the cluster requires {cluster_version}")
                }
                _ => refusal.to_string(),
            };
            io::Error::other(format!("refused node {}: {reason}", peer.node_id))
        };
        if matches!(stream, TlsStream::Server(_)) {
            // The `Hello` goes first, so that both sides read their buckets at the same time.
            write_message(stream, hello).await?;
            let acceptance = self.accepted_peers.accept_peer(peer).await;
            write_message(stream, &acceptance).await?;
            acceptance.map_err(refuse_peer)?;
        } else {
            self.accepted_peers.accept_peer(peer).await.map_err(refuse_peer)?;
            let acceptance: Acceptance = read_message(stream).await?;
            acceptance.map_err(|refusal| io::Error::other(RefusedByPeer(refusal)))?;
        }
        Ok(())
    }
}

fn configure_socket(socket: TcpStream, lane: Lane) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_IDLE_TIME)?;
    sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_DATA_TIMEOUT_MS)?;
    // `BufReader` bypasses a buffer that is no larger than the read, so one byte turns buffering off.
    let buffer_bytes = if matches!(lane, Lane::Log | Lane::Bulk) { TLS_READ_BUFFER_BYTES } else { 1 };
    Ok(BufReader::with_capacity(buffer_bytes, socket))
}

async fn write_message(stream: &mut TlsStream<Socket>, message: &impl Serialize) -> io::Result<()> {
    let encoded = encode_versioned(TRANSPORT_VERSION, message);
    let length = u16::try_from(encoded.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_be_bytes()[..], &encoded].concat()).await?;
    stream.flush().await
}

async fn read_message<T: DeserializeOwned>(stream: &mut TlsStream<Socket>) -> io::Result<T> {
    let mut encoded = vec![0; usize::from(stream.read_u16().await?)];
    stream.read_exact(&mut encoded).await?;
    decode_versioned(TRANSPORT_VERSION, &encoded)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
