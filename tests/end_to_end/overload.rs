//! A host contains floods, long and endless turns, and clients that stop reading.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pindb_client::{Idempotency, Method};
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use reqwest::RequestBuilder;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (id INTEGER PRIMARY KEY)"];

  append(iterationCount) {
    for (let index = 0; index < iterationCount; index++);
    this.ctx.storage.sql.exec("INSERT INTO entries DEFAULT VALUES");
  }

  countEntries() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count;
  }

  createText(length) { return "x".repeat(length); }

  scheduleAlarm(byteCount) {
    this.ctx.storage.kv.put("byteCount", byteCount);
    this.ctx.storage.setAlarm(Date.now());
  }

  async outlastAlarm(delayMs) {
    this.scheduleAlarm(1);
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }

  alarm() {
    const [byteCount, buffers] = [this.ctx.storage.kv.get("byteCount"), []];
    while (byteCount !== 1) if (byteCount > 0) buffers.push(new Uint8Array(byteCount).fill(1));
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket) {
    this.append(200_000);
    socket.send("k");
  }

  broadcast(length) {
    for (const socket of this.ctx.getWebSockets()) if (socket.readyState === 1) socket.send(this.createText(length));
  }
}
"#;
/// The only host of `site-1`, and so the owner of every entity here.
const OWNER: &str = "node-1";

async fn start_cluster(settings: &str) -> TestCluster {
    let arguments =
        format!("--nodes 6 --sites 6 --set host.worker_threads=1 --set node.io_threads=1 {settings}");
    let cluster =
        TestCluster::start_with_source(APPLICATION, &arguments.split_whitespace().collect::<Vec<_>>()).await;
    cluster.wait_for_full_ensemble(&cluster.get_entity("Ledger", "site:site-1:cold")).await;
    cluster
}

fn build_call(
    cluster: &TestCluster,
    node_id: &str,
    name: &str,
    method: &str,
    argument: u64,
) -> RequestBuilder {
    let path = format!("/v1/entities/Ledger/site:site-1:{name}/call/{method}");
    cluster.build_request(node_id, Method::POST, &path).json(&[argument])
}

async fn call_method(cluster: &TestCluster, name: &str, method: &str, argument: u64) -> serde_json::Value {
    let (status, mut body) = send_request(build_call(cluster, OWNER, name, method, argument)).await;
    assert_eq!(status, 200, "{method} of {name}: {body}");
    body["result"].take()
}

fn create_http2_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap()
}

async fn open_web_socket(cluster: &TestCluster, name: &str) -> reqwest::Upgraded {
    let request = cluster
        .build_request(OWNER, Method::GET, &format!("/v1/entities/Ledger/site:site-1:{name}/websocket"))
        .header("connection", "upgrade")
        .header("upgrade", "websocket")
        .header("sec-websocket-version", "13")
        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
    request.send().await.unwrap().upgrade().await.unwrap()
}

/// Until the first refusal, each answer brings two calls, which is twice the capacity of any host. The calls are then
/// repeated without a backoff while another entity is called. Every call must get 200 or 429 on its one connection.
async fn check_overload(cluster: &TestCluster, node_id: &str, entity_count: usize, iteration_count: u64) {
    let names: Vec<_> = (0..entity_count).map(|index| format!("{node_id}-{entity_count}-{index}")).collect();
    let (client, has_refusal, is_stopped) =
        (create_http2_client(), AtomicBool::new(false), AtomicBool::new(false));
    let send_flood = async {
        let (mut calls, mut next_names, mut success_count) = (JoinSet::new(), names.iter().cycle(), 0);
        loop {
            let call_count =
                2 - [&has_refusal, &is_stopped].iter().filter(|flag| flag.load(Ordering::Relaxed)).count();
            for name in next_names.by_ref().take(call_count) {
                calls.spawn(
                    client.execute(
                        build_call(cluster, node_id, name, "append", iteration_count).build().unwrap(),
                    ),
                );
            }
            let Some(response) = calls.join_next().await else { return success_count };
            let response = response.unwrap().unwrap();
            if response.status() == 200 {
                success_count += 1;
            } else {
                assert!(
                    response.status() == 429 && response.headers().contains_key("retry-after"),
                    "{response:?}"
                );
                has_refusal.store(true, Ordering::Relaxed);
            }
            response.bytes().await.unwrap();
        }
    };
    let call_other_entity = async {
        wait_until("a call is refused", async || has_refusal.load(Ordering::Relaxed).then_some(())).await;
        for _ in 0..100 {
            call_method(cluster, "cold", "countEntries", 0).await;
        }
        // The flood of one entity does not keep others from running the same method, even with large arguments.
        for index in (0..20).filter(|_| entity_count == 1) {
            let request = build_call(cluster, node_id, &format!("cold-{index}"), "append", 0);
            let (status, body) = send_request(request.json(&(0, "x".repeat(1 << index)))).await;
            assert_eq!(status, 200, "{body}");
        }
        is_stopped.store(true, Ordering::Relaxed);
    };
    let (success_count, ()) = tokio::join!(send_flood, call_other_entity);
    let counts = join_all(names.iter().map(|name| call_method(cluster, name, "countEntries", 0))).await;
    assert_eq!(counts.iter().map(|count| count.as_u64().unwrap()).sum::<u64>(), success_count);
}

/// Calls without a key are not repeated, so they fail if the cancellations cost the client its connection.
async fn check_cancellations(cluster: &TestCluster) {
    let [busy_entity, other_entity] =
        ["cancelled", "cold"].map(|name| cluster.get_entity("Ledger", &format!("site:site-1:{name}")));
    let cancel_calls = join_all((0..3000).map(async |index| {
        for _ in 0..10 {
            let call = busy_entity.call::<()>("append", [200_000]);
            _ = tokio::time::timeout(Duration::from_millis(index % 50), call).await;
        }
    }));
    let call_without_key = async {
        loop {
            other_entity.call_with_options::<()>("append", [0], &Idempotency::None.into()).await.unwrap();
        }
    };
    tokio::select! {
        _ = cancel_calls => {}
        () = call_without_key => {}
    }
    other_entity.call::<()>("append", [0]).await.unwrap();
    let metrics = cluster.build_request(OWNER, Method::GET, "/metrics").send().await.unwrap();
    assert!(!metrics.error_for_status().unwrap().text().await.unwrap().contains("code=\"bad_request\""));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overload_is_refused_without_effect_and_costs_no_connection() {
    let cluster = start_cluster("").await;
    let entity = cluster.get_entity("Ledger", "site:site-1:cold");
    let epoch = entity.get_location().await.unwrap().epoch;
    check_overload(&cluster, OWNER, 1, 200_000).await;
    check_overload(&cluster, "node-2", 1, 200_000).await;
    check_overload(&cluster, OWNER, 100, 3_000_000).await;
    check_cancellations(&cluster).await;

    // Each socket sends masked text frames with one byte, and must get an answer to each.
    let mut sockets = join_all((0..100).map(|_| open_web_socket(&cluster, "room"))).await;
    join_all(sockets.iter_mut().map(async |socket| {
        socket.write_all(&b"\x81\x81\0\0\0\0m".repeat(5)).await.unwrap();
        let mut answers = [0; 15];
        socket.read_exact(&mut answers).await.unwrap();
        assert_eq!(answers[..], b"\x81\x01k".repeat(5));
    }))
    .await;
    assert_eq!(entity.get_location().await.unwrap().epoch, epoch);
}

#[tokio::test(flavor = "multi_thread")]
async fn looping_alarms_hold_up_neither_calls_nor_an_operator() {
    let cluster = start_cluster("--set host.max_turn_cpu_ms=300000").await;
    let names: Vec<_> = (0..600).map(|index| index.to_string()).collect();
    for chunk in names.chunks(20) {
        join_all(chunk.iter().map(|name| call_method(&cluster, name, "scheduleAlarm", 0))).await;
    }
    for index in 0..20 {
        call_method(&cluster, &format!("cold-{index}"), "append", 0).await;
    }
    // This alarm would return at once, but waits for the endless ones. Its entity's calls must not.
    call_method(&cluster, "harmless", "scheduleAlarm", 1).await;
    for _ in 0..5 {
        call_method(&cluster, "harmless", "append", 0).await;
    }
    call_method(&cluster, "awaiting", "outlastAlarm", 500).await;
    let thread_count =
        std::fs::read_dir(format!("/proc/{}/task", cluster.get_node(OWNER).pid)).unwrap().count();
    assert!(thread_count < 100, "{thread_count} threads");

    // The first alarms run or are suspended, and the last have not started.
    for method in [Method::GET, Method::DELETE] {
        join_all((0..20).chain(595..600).map(async |index| {
            let path = format!("/v1/entities/Ledger/site:site-1:{index}");
            let (status, body) = send_request(cluster.build_request(OWNER, method.clone(), &path)).await;
            assert_eq!(status, 200, "{method} {path}: {body}");
        }))
        .await;
    }
    assert_eq!(call_method(&cluster, "0", "countEntries", 0).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_readers_and_allocating_alarms_stay_within_the_memory_budget() {
    const TEXT_BYTES: u64 = 12 << 20;
    let cluster = start_cluster("--set node.memory_mib=768").await;
    let get_metric = |name| cluster.get_metric(OWNER, name);
    for client in [reqwest::Client::builder().no_proxy().build().unwrap(), create_http2_client()] {
        let (initial_count, mut responses) =
            (get_metric("pindb_http_stalled_connections_total").await, Vec::new());
        while responses.last().is_none_or(|response: &reqwest::Response| response.status() == 200)
            && responses.len() < 30
        {
            let request = build_call(&cluster, OWNER, "text", "createText", TEXT_BYTES).build().unwrap();
            responses.push(client.execute(request).await.unwrap());
            assert!(get_metric("pindb_node_message_bytes").await <= f64::from(64 << 20));
        }
        call_method(&cluster, "cold", "append", 0).await;
        wait_until("a stalled reader is disconnected", async || {
            let is_freed = get_metric("pindb_node_message_bytes").await <= f64::from(32 << 20);
            (is_freed && get_metric("pindb_http_stalled_connections_total").await > initial_count)
                .then_some(())
        })
        .await;
    }

    let _sockets = join_all((0..40).map(|_| open_web_socket(&cluster, "room"))).await;
    for _ in 0..150 {
        call_method(&cluster, "room", "broadcast", 64 << 10).await;
        assert!(get_metric("pindb_node_message_bytes").await <= f64::from(64 << 20));
    }

    for index in 0..100 {
        let entity = cluster.get_entity("Ledger", &format!("site:site-1:{index}"));
        entity.call::<serde_json::Value>("scheduleAlarm", json!([1 << 20])).await.unwrap();
    }
    wait_until("the alarms have failed", async || {
        (get_metric("pindb_host_alarm_retries_total").await >= 20.0).then_some(())
    })
    .await;
    let peak_bytes = get_metric("process_peak_resident_memory_bytes").await;
    assert!(peak_bytes < f64::from(768 << 20), "{peak_bytes} bytes");
}

#[tokio::test]
async fn an_isolated_host_is_not_ready() {
    let cluster = start_cluster("").await;
    cluster.wait_until_ready(OWNER).await;
    cluster.set_node_faults(OWNER, json!({ "isolated": true })).await;
    wait_until("/readyz fails", async || {
        let request = cluster.build_request(OWNER, Method::GET, "/readyz").timeout(Duration::from_secs(10));
        (request.send().await.unwrap().status() == 503).then_some(())
    })
    .await;
    cluster.set_node_faults(OWNER, json!({})).await;
    cluster.wait_until_ready(OWNER).await;
}

#[tokio::test]
async fn idle_connections_do_not_keep_new_clients_out() {
    let arguments = "--nodes 4 --sites 4 --set http.max_connections=32 --set http.idle_timeout_ms=3600000";
    let cluster = TestCluster::start(&arguments.split(' ').collect::<Vec<_>>()).await;
    let connect = async || {
        let client = reqwest::Client::builder().no_proxy().pool_idle_timeout(None).build().unwrap();
        let request = cluster.build_request("node-1", Method::GET, "/healthz").build().unwrap();
        client.execute(request).await.ok()?.bytes().await.ok().map(|_| client)
    };
    let mut idle_clients = Vec::new();
    while let Some(client) = connect().await {
        idle_clients.push(client);
        assert!(idle_clients.len() <= 32);
    }
    wait_until("the node accepts a connection", connect).await;
}

/// Opens an HTTP/2 connection that sends `request_count` requests without a token, and reads nothing.
async fn send_unread_requests(cluster: &TestCluster, path: &str, request_count: u32) -> TcpStream {
    // The HPACK block has the indexes of `GET` and `http`, and a literal path.
    let block = [&[0x82, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for index in 0..request_count {
        bytes.extend([&[0, 0, block.len() as u8, 1, 5][..], &(2 * index + 1).to_be_bytes(), &block].concat());
    }
    let request = cluster.build_request(OWNER, Method::GET, path).build().unwrap();
    let mut stream = TcpStream::connect(&*request.url().socket_addrs(|| None).unwrap()).await.unwrap();
    _ = stream.write_all(&bytes).await;
    stream
}

#[tokio::test]
async fn clients_without_a_token_take_nothing_from_the_request_share() {
    let cluster = start_cluster("--set node.memory_mib=768").await;
    let mut streams = Vec::new();
    for _ in 0..10 {
        streams.push(send_unread_requests(&cluster, "/console/node-views.js", 4000).await);
        call_method(&cluster, "cold", "append", 0).await;
        assert!(cluster.get_metric(OWNER, "pindb_node_message_bytes").await < f64::from(1 << 20));
    }
}

#[tokio::test]
async fn a_hrana_request_whose_steps_exceed_the_memory_budget_is_refused_unparsed() {
    const STEP: &str = r#"{"stmt":{"sql":""}},"#;
    const STEP_COUNT: usize = 750_000;
    let cluster = start_cluster("--set node.memory_mib=768").await;
    let pipeline = r#"{"requests":[{"type":"batch","batch":$BATCH},{"type":"close"}]}"#;
    for (route, template) in
        [("v2/pipeline", pipeline), ("v3/pipeline", pipeline), ("v3/cursor", r#"{"batch":$BATCH}"#)]
    {
        let path = format!("/v1/entities/Ledger/site:site-1:cold/{route}");
        let (steps, padding) = (STEP.repeat(STEP_COUNT), " ".repeat(STEP.len() * STEP_COUNT));
        // Only the parser detects the suffix "!". The padded bodies show that the size alone causes no refusal.
        for (prefix, suffix, expected_text) in [
            (&steps, "!", "node.memory_mib"),
            (&steps, "", "node.memory_mib"),
            (&padding, "!", "invalid JSON body"),
            (&padding, "", r#""value":"42""#),
        ] {
            let batch = format!(r#"{{"steps":[{prefix}{{"stmt":{{"sql":"SELECT 6 * 7"}}}}]}}"#);
            let body = template.replace("$BATCH", &batch) + suffix;
            let response = cluster.build_request(OWNER, Method::POST, &path).body(body).send().await.unwrap();
            let text = response.text().await.unwrap();
            assert!(text.contains(expected_text), "{route}: expected {expected_text} in {text}");
            assert_eq!(text.contains(r#""code":"overloaded""#), *prefix == steps, "{route}: {text}");
        }
    }
}

#[tokio::test]
async fn silent_http2_connections_do_not_keep_new_clients_out() {
    let cluster = start_cluster("--set http.max_connections=32 --set http.idle_timeout_ms=3600000").await;
    let mut streams = Vec::new();
    for _ in 0..40 {
        streams.push(send_unread_requests(&cluster, "/healthz", 1).await);
    }
    // Each attempt is a refused connection, until the first silent one has been closed.
    wait_until("the node closes a silent connection", async || {
        send_unread_requests(&cluster, "/healthz", 1).await;
        let read_to_end = async { streams[0].read_to_end(&mut Vec::new()).await };
        tokio::time::timeout(Duration::from_millis(500), read_to_end).await.ok().map(drop)
    })
    .await;
}

/// The pause stands for an owner that reads forwarded calls so late that none of its refusals arrives in time.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_limits_its_calls_to_an_owner_that_does_not_reply_in_time() {
    let cluster = start_cluster("--set log.failure_timeout_ms=300000").await;
    let client = create_http2_client();
    let send_calls = async |timeout_ms: u64| {
        join_all((0..200).map(async |index| {
            let request = build_call(&cluster, "node-2", &index.to_string(), "append", 0);
            let request = request.header("pindb-timeout-ms", timeout_ms).build().unwrap();
            client.execute(request).await.unwrap().status().as_u16()
        }))
        .await
    };
    assert!(send_calls(120_000).await.contains(&200));
    cluster.send_signal(OWNER, Signal::STOP);
    wait_until("a call is refused", async || send_calls(1000).await.contains(&429).then_some(())).await;
    cluster.send_signal(OWNER, Signal::CONT);
    wait_until("every call succeeds", async || (send_calls(30_000).await == [200; 200]).then_some(())).await;
}

pub(crate) fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload]
        .concat()
}

/// Returns the HEADERS and DATA frames of `request`, whose header values must be shorter than 127 bytes.
pub(crate) fn encode_call(request: &reqwest::Request, stream_id: u32) -> Vec<u8> {
    let (path, token) = (request.url().path().as_bytes(), request.headers()["authorization"].as_bytes());
    // The HPACK block has the indexes of `POST` and `http`, a literal path and a literal `authorization`.
    let block =
        [&[0x83, 0x86, 0x04, path.len() as u8], path, &[0x0f, 0x08, token.len() as u8], token].concat();
    let body = request.body().unwrap().as_bytes().unwrap();
    [encode_frame(1, 4, stream_id, &block), encode_frame(0, 1, stream_id, body)].concat()
}

/// Returns the stream id and the JSON body of the next DATA frame.
async fn read_response_body(reader: &mut (impl AsyncReadExt + Unpin)) -> (u32, serde_json::Value) {
    loop {
        let (length_and_type, _flags) = (reader.read_u32().await.unwrap(), reader.read_u8().await.unwrap());
        let (stream_id, mut payload) =
            (reader.read_u32().await.unwrap(), vec![0; length_and_type as usize >> 8]);
        reader.read_exact(&mut payload).await.unwrap();
        if length_and_type as u8 == 0 {
            return (stream_id, serde_json::from_slice(&payload).unwrap());
        }
    }
}

/// Prepared frames keep the socket full on any machine, which an HTTP/2 library does not. The entity's share of the memory
/// holds a part of a burst, so the rest is refused while the connection lags.
#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_connection_gets_repeated_refusals_without_effect_and_only_for_the_refused_call() {
    const CALLS_PER_BURST: usize = 30_000;
    let cluster = start_cluster("--set node.memory_mib=768").await;
    let [hot_call, cold_call] = [("hot", "append"), ("cold", "countEntries")]
        .map(|(name, method)| build_call(&cluster, OWNER, name, method, 20_000).build().unwrap());
    let (reader, mut writer) = send_unread_requests(&cluster, "/", 0).await.into_split();
    writer.write_all(&encode_frame(8, 0, 0, &(1_u32 << 30).to_be_bytes())).await.unwrap();
    let (mut reader, mut stream_ids) = (tokio::io::BufReader::new(reader), (1..).step_by(2));
    let is_cold = |stream_id: u32| stream_id % 2000 == 1;
    let (mut success_count, mut repeated_refusal_count) = (0, 0);
    while repeated_refusal_count == 0 {
        assert!(success_count < 10 * CALLS_PER_BURST as u32, "no burst has had a repeated refusal");
        let frames = (stream_ids.by_ref().take(CALLS_PER_BURST))
            .map(|id| encode_call(if is_cold(id) { &cold_call } else { &hot_call }, id));
        let burst = Vec::from_iter(frames).concat();
        let read_responses = async {
            for _ in 0..CALLS_PER_BURST {
                let (stream_id, body) = read_response_body(&mut reader).await;
                let Some(error) = body.get("error") else {
                    success_count += u32::from(!is_cold(stream_id));
                    continue;
                };
                assert_eq!(
                    (&error["code"], &error["outcome"]),
                    (&json!("overloaded"), &json!("not_applied")),
                    "{error}"
                );
                if error["message"].as_str().unwrap().contains("faster than the node reads") {
                    assert!(!is_cold(stream_id));
                    repeated_refusal_count += 1;
                }
            }
        };
        tokio::join!(writer.write_all(&burst), read_responses).0.unwrap();
    }
    assert_eq!(call_method(&cluster, "hot", "countEntries", 0).await, success_count);
}

/// Sends the head of a call to `append` with `timeout_ms`, and returns once the node has read it. Returns the connection
/// and the call's DATA frame.
async fn send_call_head(cluster: &TestCluster, name: &str, timeout_ms: u64) -> (TcpStream, Vec<u8>) {
    const HEAD_END_INDEX: usize = 9;
    let frames = encode_call(&build_call(cluster, OWNER, name, "append", 0).build().unwrap(), 1);
    let (body_frame, timeout_text) = (encode_frame(0, 1, 1, b"[0]"), timeout_ms.to_string());
    let block = &frames[HEAD_END_INDEX..frames.len() - body_frame.len()];
    let block = [block, b"\x00\x10pindb-timeout-ms", &[timeout_text.len() as u8], timeout_text.as_bytes()];
    let mut stream = send_unread_requests(cluster, "/", 0).await;
    // The response to the second stream shows that the node has read the first one's head.
    let other_call = build_call(cluster, OWNER, name, "countEntries", 0).build().unwrap();
    let frames = [encode_frame(1, 4, 1, &block.concat()), encode_call(&other_call, 3)];
    stream.write_all(&frames.concat()).await.unwrap();
    assert_eq!(read_response_body(&mut stream).await.0, 3);
    (stream, body_frame)
}

/// The node is paused beyond the call's timeout while it reads the frames of an unknown type that precede the body. If it
/// has emptied the socket by then, the connection does not lag and the call may run, so each attempt has its own entity.
#[tokio::test]
#[ignore = "the connection lags only on a busy machine"]
async fn a_call_whose_body_waits_in_a_lagging_connection_beyond_its_timeout_never_runs() {
    const TIMEOUT_MS: u64 = 1000;
    let cluster =
        start_cluster("--set http.read_timeout_ms=600000 --set log.failure_timeout_ms=300000").await;
    let (padding, mut names) =
        (encode_frame(0xf0, 0, 0, b"").repeat(1 << 20), (0..).map(|index| format!("{index}")));
    let (name, error) = wait_until("a late body is refused", async || {
        let name = names.next()?;
        let (mut stream, body_frame) = send_call_head(&cluster, &name, TIMEOUT_MS).await;
        stream.write_all(&padding).await.unwrap();
        cluster.send_signal(OWNER, Signal::STOP);
        let resume_owner = async {
            tokio::time::sleep(Duration::from_millis(TIMEOUT_MS + 100)).await;
            cluster.send_signal(OWNER, Signal::CONT);
        };
        tokio::join!(stream.write_all(&body_frame), resume_owner).0.unwrap();
        let error = read_response_body(&mut stream).await.1["error"].take();
        error["message"].as_str()?.contains("waited too long to be read").then_some((name, error))
    })
    .await;
    assert_eq!((&error["code"], &error["outcome"]), (&json!("overloaded"), &json!("not_applied")), "{error}");
    assert_eq!(call_method(&cluster, &name, "countEntries", 0).await, 0);
}

/// The client sends the body only after the call's timeout.
#[tokio::test]
async fn a_calls_timeout_excludes_its_upload() {
    let cluster = start_cluster("").await;
    let (mut stream, body_frame) = send_call_head(&cluster, "cold", 5000).await;
    tokio::time::sleep(Duration::from_millis(5100)).await;
    stream.write_all(&body_frame).await.unwrap();
    let (_, body) = read_response_body(&mut stream).await;
    assert!(body.get("error").is_none(), "{body}");
    assert_eq!(call_method(&cluster, "cold", "countEntries", 0).await, 1);
}

#[tokio::test]
async fn unread_responses_without_a_body_are_charged() {
    let cluster = start_cluster("--set node.memory_mib=768").await;
    let request = cluster.build_request(OWNER, Method::HEAD, "/healthz").build().unwrap();
    let token = request.headers()["authorization"].as_bytes();
    // The response repeats the id of 120 bytes, so that the socket fills soon.
    let id_field = [&b"\x00\x10pindb-request-id\x78"[..], &[b'~'; 120]].concat();
    let block =
        [&b"\x02\x04HEAD\x86\x04\x08/healthz\x0f\x08"[..], &[token.len() as u8], token, &id_field].concat();
    let mut stream = send_unread_requests(&cluster, "/", 0).await;
    for first_index in (0..).step_by(1000) {
        let frames = (first_index..first_index + 1000).map(|index| encode_frame(1, 5, 2 * index + 1, &block));
        stream.write_all(&Vec::from_iter(frames).concat()).await.unwrap();
        if cluster.get_metric(OWNER, "pindb_node_message_bytes").await > f64::from(2 << 20) {
            break;
        }
        assert!(first_index < 500_000, "the responses are not charged");
    }
}

/// h2 reads nothing while its output is too full for a control frame, here the ping after `http.idle_timeout_ms`.
#[tokio::test]
async fn a_connection_that_can_be_neither_read_nor_written_uses_no_cpu_time() {
    const INITIAL_WINDOW_SETTING: [u8; 6] = [0, 4, 0x40, 0, 0, 0];
    let cluster = start_cluster("--set http.idle_timeout_ms=6000 --set http.read_timeout_ms=60000").await;
    let call = build_call(&cluster, OWNER, "text", "createText", 12 << 20).build().unwrap();
    let mut stream = send_unread_requests(&cluster, "/", 0).await;
    let windows =
        [encode_frame(4, 0, 0, &INITIAL_WINDOW_SETTING), encode_frame(8, 0, 0, &(1_u32 << 30).to_be_bytes())];
    // The socket fills before the ping, and the node closes the stalled connection only after the measurement.
    tokio::time::sleep(Duration::from_secs(3)).await;
    stream.write_all(&[windows.concat(), encode_call(&call, 1)].concat()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(4)).await;
    stream.write_all(&encode_frame(8, 0, 0, &1_u32.to_be_bytes())).await.unwrap();
    let initial_seconds = cluster.get_metric(OWNER, "process_cpu_seconds_total").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let cpu_seconds = cluster.get_metric(OWNER, "process_cpu_seconds_total").await - initial_seconds;
    assert!(cpu_seconds < 1.0, "the node has used {cpu_seconds} s of CPU time in 3 s");
}
