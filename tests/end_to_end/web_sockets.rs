//! What a WebSocket client receives when its handshake is refused, its handler fails, or its node stops serving it.

use std::collections::BTreeMap;
use std::time::Duration;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, wait_until};
use reqwest::{Response, Upgraded};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Room extends Entity {
  fetch(request) {
    const status = Number(new URL(request.url).searchParams.get("status"));
    if (status !== 101) return new Response("refused", { status, headers: { "X-User": "José" } });
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status, webSocket: client });
  }

  webSocketMessage(socket, message) {
    if (message === "4") {
      socket.send("s");
      return scheduler.wait(3000).then(() => this.webSocketMessage(socket, "1"));
    }
    if (message === "3") return scheduler.wait(3_600_000);
    if (message === "2") throw new Error("failure");
    for (let index = 0; index < 2000; index++) socket.send("x");
  }
}
"#;

async fn request_upgrade(cluster: &TestCluster, node_id: &str, status: u16) -> Response {
    let request = cluster
        .build_request(node_id, Method::GET, &format!("/v1/entities/Room/a/websocket?status={status}"))
        .header("connection", "upgrade")
        .header("upgrade", "websocket")
        .header("sec-websocket-version", "13")
        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
    request.send().await.unwrap()
}

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6"]).await;
    cluster.wait_for_full_ensemble(&cluster.get_entity("Room", "a")).await;
    cluster
}

#[tokio::test]
async fn refusal_of_the_application_reaches_the_client_through_every_node() {
    let cluster = start_cluster().await;
    for node_id in ["node-1", "node-2"] {
        for status in [403, 421] {
            let response = request_upgrade(&cluster, node_id, status).await;
            assert_eq!(response.status(), status);
            assert_eq!(response.headers()["x-user"].as_bytes(), "José".as_bytes());
            assert!(!response.headers().contains_key("pindb-application-response"));
            assert_eq!(response.text().await.unwrap(), "refused");
        }
    }
}

#[tokio::test]
async fn committed_messages_precede_the_close_frame_of_a_failed_handler() {
    let cluster = start_cluster().await;
    let mut socket = request_upgrade(&cluster, "node-1", 101).await.upgrade().await.unwrap();
    // Two text frames, each with a mask of zeros.
    socket.write_all(b"\x81\x81\0\0\0\x001\x81\x81\0\0\0\x002").await.unwrap();
    let mut frames = [0; 3 * 2000 + 4];
    socket.read_exact(&mut frames).await.unwrap();
    let (messages, close) = frames.split_at(3 * 2000);
    assert_eq!(messages, b"\x81\x01x".repeat(2000));
    assert_eq!((close[0], u16::from_be_bytes([close[2], close[3]])), (0x88, 1011));
}

#[tokio::test]
async fn a_web_socket_works_over_http2_through_every_node() {
    let cluster = start_cluster().await;
    for node_id in ["node-1", "node-2"] {
        let path = "/v1/entities/Room/a/websocket";
        let template = cluster.build_request(node_id, Method::GET, path).build().unwrap();
        let socket = tokio::net::TcpStream::connect(template.url().authority()).await.unwrap();
        // Messages that a busy machine spreads over time each get a frame, which the default budget takes for a flood.
        let handshake =
            h2::client::Builder::new().data_frame_budget(16 << 20).handshake::<_, bytes::Bytes>(socket);
        let (mut client, session) = handshake.await.unwrap();
        tokio::spawn(session);
        let mut send_connect = |status: u16| {
            let request = axum::http::Request::connect(format!("{}?status={status}", template.url()))
                .extension(h2::ext::Protocol::from_static("websocket"))
                .header("authorization", &template.headers()["authorization"])
                .header("sec-websocket-version", "13");
            client.send_request(request.body(()).unwrap(), false).unwrap()
        };
        for (status, expected_status) in [(403, 403), (200, 400)] {
            let (response, _input) = send_connect(status);
            let mut response = response.await.unwrap();
            assert_eq!(response.status(), expected_status);
            assert_eq!(response.body_mut().data().await.unwrap().unwrap(), "refused");
        }

        let (response, mut input) = send_connect(101);
        let mut response = response.await.unwrap();
        assert_eq!(response.status(), 200);
        // The replies to 20 text frames exceed the client's initial window. The last frame makes the handler throw.
        let messages = [b"\x81\x81\0\0\0\x001".repeat(20), b"\x81\x81\0\0\0\x002".to_vec()].concat();
        input.send_data(messages.into(), false).unwrap();
        let (expected_frames, mut frames) = (b"\x81\x01x".repeat(20 * 2000), Vec::new());
        while frames.len() < expected_frames.len() + 4 {
            let bytes = response.body_mut().data().await.unwrap().unwrap();
            response.body_mut().flow_control().release_capacity(bytes.len()).unwrap();
            frames.extend(bytes);
        }
        let close = frames.split_off(expected_frames.len());
        assert_eq!(frames, expected_frames);
        assert_eq!((close[0], u16::from_be_bytes([close[2], close[3]])), (0x88, 1011));
    }
}

/// Header compression lets each of these requests of 48 KB take less than 100 bytes, so one read delivers dozens.
#[tokio::test]
async fn anonymous_http2_handshakes_are_charged_for_their_headers() {
    const STREAM_COUNT: u32 = 200;
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const REFUSED_STREAM: [u8; 4] = [0, 0, 0, 7];
    let cluster = start_cluster().await;
    let address = cluster.get_node("node-1").url.strip_prefix("http://").unwrap();
    // The preface, and an empty SETTINGS frame.
    let mut frames = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream_id in (1..2 * STREAM_COUNT).step_by(2) {
        // The first request's fields enter the dynamic table, so that one read of the node has many requests.
        let mut block = if stream_id == 1 {
            let fields = b"\x42\x07CONNECT\x86\x41\x01a\x44\x1d/v1/entities/Room/a/websocket\x40\x09:protocol\x09websocket";
            // A header with 3,000 bytes gets the index 0xbe.
            [&fields[..], b"\x40\x05x-pad\x7f\xb9\x16", &[b'a'; 3000]].concat()
        } else {
            b"\xc2\x86\xc1\xc0\xbf".to_vec()
        };
        block.extend([0xbe; 16]);
        let length = (block.len() as u32).to_be_bytes();
        frames.extend([&length[1..], &[HEADERS, 4], &stream_id.to_be_bytes(), &block].concat());
    }
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.write_all(&frames).await.unwrap();
    let mut refusals = BTreeMap::new();
    while refusals.len() < STREAM_COUNT as usize {
        let [length @ .., kind] = socket.read_u32().await.unwrap().to_be_bytes();
        let (_flags, stream_id) = (socket.read_u8().await.unwrap(), socket.read_u32().await.unwrap());
        let mut payload = vec![0; u16::from_be_bytes([length[1], length[2]]).into()];
        socket.read_exact(&mut payload).await.unwrap();
        if [HEADERS, RST_STREAM].contains(&kind) {
            refusals.entry(stream_id).or_insert(kind == RST_STREAM && payload == REFUSED_STREAM);
        }
    }
    assert!(!refusals[&1], "the first stream fits into the budget");
    assert!(refusals.values().any(|is_refused| *is_refused));
    assert_eq!(request_upgrade(&cluster, "node-1", 101).await.status(), 101);
}

#[tokio::test]
async fn ping_is_answered_while_a_message_handler_waits() {
    let cluster = start_cluster().await;
    let mut socket = request_upgrade(&cluster, "node-1", 101).await.upgrade().await.unwrap();
    // A text frame and a ping, each with a mask of zeros.
    socket.write_all(b"\x81\x81\0\0\0\x003\x89\x81\0\0\0\0p").await.unwrap();
    let mut frame = [0; 3];
    socket.read_exact(&mut frame).await.unwrap();
    assert_eq!(&frame, b"\x8a\x01p");
}

#[tokio::test]
async fn ping_behind_further_messages_is_answered_while_a_message_handler_waits() {
    let cluster = start_cluster().await;
    let mut socket = request_upgrade(&cluster, "node-1", 101).await.upgrade().await.unwrap();
    // Three short text frames, one of 32 KiB and a ping, each with a mask of zeros.
    socket.write_all(&b"\x81\x81\0\0\0\x003".repeat(3)).await.unwrap();
    socket.write_all(b"\x81\xfe\x80\0\0\0\0\0").await.unwrap();
    socket.write_all(&[b'a'; 32 << 10]).await.unwrap();
    socket.write_all(b"\x89\x81\0\0\0\0p").await.unwrap();
    let mut frame = [0; 3];
    socket.read_exact(&mut frame).await.unwrap();
    assert_eq!(&frame, b"\x8a\x01p");
}

async fn read_close_code(socket: &mut Upgraded) -> u16 {
    let mut frame = [0; 4];
    tokio::time::timeout(Duration::from_secs(40), socket.read_exact(&mut frame)).await.unwrap().unwrap();
    assert_eq!(frame[0], 0x88);
    u16::from_be_bytes([frame[2], frame[3]])
}

/// Returns the ids of the entity's owner and of another node.
async fn find_owner_and_forwarder(cluster: &TestCluster) -> (String, &'static str) {
    let owner = cluster.wait_for_full_ensemble(&cluster.get_entity("Room", "a")).await.owner;
    let forwarder = if owner == "node-1" { "node-2" } else { "node-1" };
    (owner, forwarder)
}

#[tokio::test]
async fn replies_precede_the_close_frame_of_a_forwarding_node_that_shuts_down() {
    check_replies_at_forwarder_shutdown(start_cluster().await).await;
}

#[tokio::test]
async fn replies_of_a_durable_object_precede_the_close_frame_of_a_forwarding_node() {
    let import = r#"{ DurableObject as Entity } from "cloudflare:workers""#;
    let source =
        APPLICATION.replace(r#"{ Entity } from "pindb:runtime""#, import).replace("wait(3000)", "wait(6000)");
    check_replies_at_forwarder_shutdown(TestCluster::start_with_source(&source, &["--nodes", "6"]).await)
        .await;
}

#[tokio::test]
async fn replies_that_await_an_alarm_precede_the_close_frame_of_a_forwarding_node() {
    let promise =
        "new Promise((resolve) => { this.resolve = resolve; this.ctx.storage.setAlarm(Date.now() + 6000); })";
    let source = APPLICATION
        .replace(
            r#"{ Entity } from "pindb:runtime""#,
            r#"{ DurableObject as Entity } from "cloudflare:workers""#,
        )
        .replace("scheduler.wait(3000)", promise)
        .replace("  fetch(request)", "  alarm() { this.resolve(); }\n  fetch(request)");
    check_replies_at_forwarder_shutdown(TestCluster::start_with_source(&source, &["--nodes", "6"]).await)
        .await;
}

#[tokio::test]
async fn replies_that_await_the_timer_of_a_later_call_precede_the_close_frame_of_a_forwarding_node() {
    let import = r#"{ DurableObject as Entity } from "cloudflare:workers""#;
    let source = APPLICATION
        .replace(r#"{ Entity } from "pindb:runtime""#, import)
        .replace("scheduler.wait(3000)", "new Promise((resolve) => { this.resolve = resolve; })")
        .replace(
            "  fetch(request) {",
            "  fetch(request) {\n if (this.resolve) setTimeout(this.resolve, 6000);",
        );
    let cluster = TestCluster::start_with_source(&source, &["--nodes", "6"]).await;
    let (owner, forwarder) = find_owner_and_forwarder(&cluster).await;
    let socket = start_message_handler(&cluster, forwarder).await;
    assert_eq!(request_upgrade(&cluster, &owner, 403).await.status(), 403);
    assert_replies_precede_close(&cluster, forwarder, socket).await;
}

async fn check_replies_at_forwarder_shutdown(cluster: TestCluster) {
    let (_, forwarder) = find_owner_and_forwarder(&cluster).await;
    let socket = start_message_handler(&cluster, forwarder).await;
    assert_replies_precede_close(&cluster, forwarder, socket).await;
}

async fn start_message_handler(cluster: &TestCluster, forwarder: &str) -> Upgraded {
    let mut socket = request_upgrade(cluster, forwarder, 101).await.upgrade().await.unwrap();
    socket.write_all(b"\x81\x81\0\0\0\x004").await.unwrap();
    let mut frame = [0; 3];
    socket.read_exact(&mut frame).await.unwrap();
    assert_eq!(&frame, b"\x81\x01s");
    socket
}

async fn assert_replies_precede_close(cluster: &TestCluster, forwarder: &str, mut socket: Upgraded) {
    let mut frame = [0; 3];
    cluster.send_signal(forwarder, Signal::TERM);
    for _ in 0..2000 {
        socket.read_exact(&mut frame).await.unwrap();
        assert_eq!(&frame, b"\x81\x01x");
    }
    assert_eq!(read_close_code(&mut socket).await, 1012);
}

#[tokio::test]
async fn sockets_close_with_1012_when_their_node_stops_or_is_isolated() {
    let cluster = start_cluster().await;
    let (owner, forwarder) = find_owner_and_forwarder(&cluster).await;
    let mut forwarded = request_upgrade(&cluster, forwarder, 101).await.upgrade().await.unwrap();
    cluster.send_signal(forwarder, Signal::TERM);
    assert_eq!(read_close_code(&mut forwarded).await, 1012);

    let mut direct = request_upgrade(&cluster, &owner, 101).await.upgrade().await.unwrap();
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    let path = "/v1/entities/Room/a/sql";
    let write = cluster
        .build_request(&owner, Method::POST, path)
        .json(&json!({ "statements": [{ "sql": "CREATE TABLE t (a)" }] }));
    assert_eq!(write.send().await.unwrap().status(), 200);
    cluster.set_node_faults(&owner, json!({ "isolated": true })).await;
    assert_eq!(read_close_code(&mut direct).await, 1012);
}

#[tokio::test]
async fn sockets_count_as_connections_and_leave_some_for_requests() {
    let cluster =
        TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--set", "http.max_connections=64"])
            .await;
    let (owner, forwarder) = find_owner_and_forwarder(&cluster).await;
    for (node_id, expected_count) in [(forwarder, 28), (&owner, 56)] {
        let mut sockets = Vec::new();
        for _ in 0..expected_count {
            let accept_socket = async || request_upgrade(&cluster, node_id, 101).await.upgrade().await.ok();
            sockets.push(wait_until("a socket is accepted", accept_socket).await);
        }
        assert_eq!(request_upgrade(&cluster, node_id, 101).await.status(), 429);
        assert_eq!(
            cluster.build_request(node_id, Method::GET, "/healthz").send().await.unwrap().status(),
            200
        );
    }
}
