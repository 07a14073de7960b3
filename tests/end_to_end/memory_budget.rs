//! Each kind of traffic runs against a small `node.memory_mib`, and the node's peak resident size stays within it.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use pindb_client::Method;
use pindb_test_support::{TestCluster, send_request, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::overload::{encode_call, encode_frame};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

const FARES = Array.from({ length: 50_000 }, (_, id) => ({ id }));

export class Flight extends Entity {
  createText(length) { return "x".repeat(length); }
  countFares() { return FARES.length; }
  async download(url) { return (await (await fetch(url)).arrayBuffer()).byteLength; }
  async notify(url) { return (await fetch(url)).ok; }
}

export default {
  async fetch(request) {
    if (request.url.endsWith("/wait")) await scheduler.wait(600_000);
    if (request.url.endsWith("/throw")) throw new Error("x".repeat(1 << 20));
    return new Response(await request.text());
  },
};
"#;
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const MEMORY_MIB: u32 = 768;
/// The only host of `site-1`, and so the owner of every entity here.
const OWNER: &str = "node-1";

async fn start_cluster() -> TestCluster {
    let arguments = format!(
        "--nodes 4 --sites 4 --set node.memory_mib={MEMORY_MIB} --set host.cache_mib=64 --set log.max_unarchived_mib=64 \
         --set host.worker_threads=4 --set node.io_threads=1 --set http.read_timeout_ms=600000"
    );
    TestCluster::start_with_source(APPLICATION, &arguments.split_whitespace().collect::<Vec<_>>()).await
}

fn build_call(cluster: &TestCluster, index: usize, method: &str, argument: Value) -> reqwest::RequestBuilder {
    let path = format!("/v1/entities/Flight/site:site-1:{index}/call/{method}");
    cluster.build_request(OWNER, Method::POST, &path).json(&[argument])
}

fn get_address(url: &reqwest::Url) -> SocketAddr {
    url.socket_addrs(|| None).unwrap()[0]
}

async fn send_public_head(cluster: &TestCluster, method_and_path: &str, headers: &str) -> TcpStream {
    let url = cluster.get_node(OWNER).public_url.as_ref().unwrap().parse().unwrap();
    let mut stream = TcpStream::connect(get_address(&url)).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let head = format!("{method_and_path} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

async fn read_status(stream: &mut TcpStream) -> String {
    let mut start = [0; 12];
    stream.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

async fn send_batch_with_large_results(cluster: &TestCluster) {
    const CALL_COUNT: usize = 600;
    let create_call = |index| json!({ "class": "Flight", "name": format!("site:site-1:{index}"), "method": "createText", "arguments": [2 << 20] });
    let batch = json!({ "calls": Vec::from_iter((0..CALL_COUNT).map(create_call)) });
    let mut response =
        cluster.build_request(OWNER, Method::POST, "/v1/batch").json(&batch).send().await.unwrap();
    assert_eq!(response.status(), 200);
    // While memory is low, the node disconnects a client that a loaded machine has paused.
    while let Ok(Some(_)) = response.chunk().await {}
}

async fn drop_fetch_responses(cluster: &TestCluster) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, mut server) = (format!("http://{}", listener.local_addr().unwrap()), JoinSet::new());
    server.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                _ = stream.read(&mut [0; 1024]).await?;
                stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                stream.write_all(&vec![b'x'; 1 << 20]).await
            });
        }
    });
    for _ in 0..50 {
        join_all((0..4).map(|index| send_request(build_call(cluster, index, "notify", json!(url))))).await;
    }
}

/// Each byte of the bodies is a TCP segment of its own.
async fn send_slow_public_bodies(cluster: &TestCluster) {
    let mut streams =
        join_all((0..100).map(|_| send_public_head(cluster, "POST /", "Content-Length: 65536"))).await;
    for _ in 0..3000 {
        for stream in &mut streams {
            _ = stream.write_all(b" ").await;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Each body has 15,000 frames of one byte, which the Worker does not read. An ignored frame of `gap_bytes` follows each.
async fn send_unread_http2_frames(url: &str, connection_count: usize, gap_bytes: usize) -> Vec<TcpStream> {
    let url = url.parse().unwrap();
    let frames = [encode_frame(0, 0, 1, b"x"), encode_frame(0x20, 0, 0, &vec![0; gap_bytes])].concat();
    let head = encode_frame(1, 4, 1, b"\x83\x86\x04\x05/wait\x01\x01a");
    let ping = encode_frame(6, 0, 0, &[0; 8]);
    let bytes = [HTTP2_PREFACE, &encode_frame(4, 0, 0, &[]), &head, &frames.repeat(15_000), &ping].concat();
    let mut streams = Vec::new();
    for _ in 0..connection_count {
        let mut stream = TcpStream::connect(get_address(&url)).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        // The answer to the ping shows that the node has read the frames.
        while read_frame_type(&mut stream).await.unwrap() != 6 {}
        streams.push(stream);
    }
    streams
}

async fn get_peak_mib(cluster: &TestCluster) -> f64 {
    cluster.get_metric(OWNER, "process_peak_resident_memory_bytes").await / f64::from(1 << 20)
}

async fn read_frame_type(stream: &mut TcpStream) -> std::io::Result<u8> {
    let length_and_type = stream.read_u32().await?;
    stream.read_exact(&mut vec![0; 5 + (length_and_type as usize >> 8)]).await?;
    Ok(length_and_type as u8)
}

/// Many connections each have more calls in their socket than the node can start at once.
async fn send_http2_backlog(cluster: &TestCluster) {
    const CALL_COUNT: u32 = 400;
    let request = build_call(cluster, 0, "createText", json!(1)).build().unwrap();
    let mut bytes = [HTTP2_PREFACE, &encode_frame(4, 0, 0, &[])].concat();
    bytes.extend((0..CALL_COUNT).flat_map(|index| encode_call(&request, 2 * index + 1)));
    let send_calls = async || {
        let mut stream = TcpStream::connect(get_address(request.url())).await?;
        stream.write_all(&bytes).await?;
        let mut response_count = 0;
        while response_count < CALL_COUNT {
            // The types are HEADERS and RST_STREAM.
            response_count += u32::from(matches!(read_frame_type(&mut stream).await?, 1 | 3));
        }
        std::io::Result::Ok(())
    };
    assert!(join_all((0..400).map(|_| send_calls())).await.iter().any(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_traffic_stays_within_the_memory_budget() {
    let cluster = start_cluster().await;
    let check_peak = async |traffic: &str| {
        let peak_mib = get_peak_mib(&cluster).await;
        println!("{peak_mib} MiB after {traffic}");
        assert!(peak_mib < f64::from(MEMORY_MIB), "the peak was {peak_mib} MiB after {traffic}");
    };
    send_slow_public_bodies(&cluster).await;
    check_peak("slow public bodies").await;
    drop_fetch_responses(&cluster).await;
    check_peak("unread fetch responses").await;
    send_batch_with_large_results(&cluster).await;
    check_peak("a batch with large results").await;
    send_http2_backlog(&cluster).await;
    check_peak("a backlog of HTTP/2 calls").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_frames_of_a_visitor_take_little_more_than_their_size() {
    let cluster = start_cluster().await;
    let (url, initial_mib) =
        (cluster.get_node(OWNER).public_url.as_ref().unwrap(), get_peak_mib(&cluster).await);
    for (connection_count, gap_bytes) in [(40, 0), (1, 8 << 10)] {
        send_unread_http2_frames(url, connection_count, gap_bytes).await;
        let growth_mib = get_peak_mib(&cluster).await - initial_mib;
        assert!(growth_mib < 80.0, "{growth_mib} MiB with gaps of {gap_bytes} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_frames_without_a_token_leave_the_connections_of_the_api_small() {
    let cluster = start_cluster().await;
    let initial_mib = get_peak_mib(&cluster).await;
    let _streams = send_unread_http2_frames(&cluster.get_node(OWNER).url, 200, 0).await;
    let growth_mib = get_peak_mib(&cluster).await - initial_mib;
    assert!(growth_mib < 35.0, "{growth_mib} MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_keeps_idle_connections_to_a_limited_number_of_servers() {
    let (cluster, mut servers) = (start_cluster().await, JoinSet::new());
    for _ in 0..200 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        servers.spawn(async move {
            let (mut stream, _) = listener.accept().await.unwrap();
            while let Ok(1..) = stream.read(&mut [0; 1024]).await {
                stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx").await.unwrap();
            }
        });
        assert_eq!(build_call(&cluster, 0, "download", json!(url)).send().await.unwrap().status(), 200);
    }
    // The heaps have 320 MiB, so the pool has 80 connections.
    let closures = async {
        for _ in 0..120 {
            servers.join_next().await.unwrap().unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(30), closures).await.expect("the connections stay open");
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_are_served_to_a_caller_with_a_token_while_the_request_share_is_full() {
    let cluster = start_cluster().await;
    let url = cluster.get_node(OWNER).public_url.as_ref().unwrap().parse().unwrap();
    let head = |index: u32| encode_frame(1, 4, 2 * index + 1, b"\x83\x86\x04\x05/wait\x01\x01a");
    let bytes =
        [HTTP2_PREFACE, &encode_frame(4, 0, 0, &[]), &Vec::from_iter((0..100).flat_map(head))].concat();
    // Each open body holds its window, until visitors have their five eighths of the share's 160 MiB.
    let mut streams = Vec::new();
    for index in 1..=10 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, index], 0).into()).unwrap();
        let mut stream = socket.connect(get_address(&url)).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        streams.push(stream);
    }
    wait_until("the request share is full", async || {
        let response = cluster.build_request(OWNER, Method::GET, "/metrics").send().await.unwrap();
        assert_eq!(response.status(), 200);
        let text = response.text().await.unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix("pindb_node_message_bytes ")).unwrap();
        (value.parse::<f64>().unwrap() >= f64::from(100 << 20) - f64::from(128 << 10)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_visitor_can_neither_exceed_the_header_limit_nor_log_a_whole_exception() {
    let cluster = start_cluster().await;
    for (byte_count, expected_status) in [(60_000, "200"), (70_000, "431")] {
        let mut stream =
            send_public_head(&cluster, "GET /", &format!("Cookie: {}", "x".repeat(byte_count))).await;
        assert_eq!(read_status(&mut stream).await, expected_status);
    }
    assert_eq!(read_status(&mut send_public_head(&cluster, "GET /throw", "Accept: */*").await).await, "500");
    let log = wait_until("the exception is logged", async || {
        let log =
            std::fs::read_to_string(cluster.get_data_directory().join(format!("logs/{OWNER}.log"))).unwrap();
        log.contains("xxxxxxxx").then_some(log)
    })
    .await;
    assert!(log.lines().all(|line| line.len() < 64 << 10));
}
