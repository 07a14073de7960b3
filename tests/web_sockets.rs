//! What a WebSocket client receives when its handshake is refused, or when its handler fails.

use pindb_client::Method;
use pindb_test_support::TestCluster;
use reqwest::Response;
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
