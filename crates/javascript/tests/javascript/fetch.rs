//! The bytes that `fetch` sends, and the resources that it holds.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pindb_executor::DESCRIPTOR_BUDGET;
use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::support::*;

const SEND_METHOD: &str = "async send(url, options) { return (await fetch(url, options)).text(); }";

/// Returns the URL of a server that echoes each request, and redirects `/redirect` to `/`.
fn start_echo_server() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let (mut reader, mut request) = (BufReader::new(&stream), String::new());
            while !request.ends_with("\r\n\r\n") && reader.read_line(&mut request).unwrap() > 0 {}
            let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            reader.take(length.unwrap_or(0)).read_to_string(&mut request).unwrap();
            let status = if request.starts_with("GET /redirect") { "302 Found" } else { "200 OK" };
            let headers = format!("location: /\r\nconnection: close\r\ncontent-length: {}", request.len());
            let head = format!("HTTP/1.1 {status}\r\n{headers}\r\nx-user: José\r\n");
            // The client closes the connection if it drops the response.
            _ = (&stream)
                .write_all(&[head.as_bytes(), b"x-user: Zo\xeb\r\n\r\n", request.as_bytes()].concat());
        }
    });
    url
}

async fn echo_request(path: &str, options: Value) -> String {
    let (host, arguments) = (start_class(SEND_METHOD), json!([start_echo_server() + path, options]));
    host.call_method("Test", "a", "send", arguments).await.unwrap().as_str().unwrap().to_owned()
}

#[tokio::test]
async fn content_length_is_that_of_the_body() {
    let options = json!({"method": "POST", "body": "Zoë=100", "headers": {"Content-Length": "7"}});
    assert_contains(&echo_request("/", options).await, "Zoë=100");
    for options in [json!({"method": "POST"}), json!({"method": "PUT", "body": ""})] {
        assert_contains(&echo_request("/", options).await, "content-length: 0");
    }
}

#[tokio::test]
async fn header_value_is_sent_as_utf8() {
    assert_contains(&echo_request("/", json!({"headers": {"X-User": "José"}})).await, "x-user: José");
}

#[tokio::test]
async fn response_header_is_read_as_utf8_or_latin1() {
    let host = start_class("async read(url) { return (await fetch(url)).headers.get('x-user'); }");
    assert_eq!(
        host.call_method("Test", "a", "read", json!([start_echo_server()])).await.unwrap(),
        "José, Zoë"
    );
}

#[tokio::test]
async fn redirect_does_not_disclose_the_first_url() {
    let request = echo_request("/redirect?key=secret", json!({})).await;
    assert!(request.starts_with("GET / ") && !request.contains("secret"), "{request}");
}

/// It lowers a limit of its process, and so needs a runner that gives each test its own.
#[tokio::test]
async fn fetch_works_after_a_lack_of_file_descriptors() {
    let (host, arguments) = (start_class(SEND_METHOD), json!([start_echo_server()]));
    call_method(&host, "a", "readLog").await.unwrap();
    std::sync::LazyLock::force(&DESCRIPTOR_BUDGET);
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(3), ..limit }).unwrap();
    let result = host.call_method("Test", "a", "send", arguments.clone()).await;
    setrlimit(Resource::Nofile, limit).unwrap();
    result.unwrap_err();
    host.call_method("Test", "a", "send", arguments).await.unwrap();
}

#[tokio::test]
async fn request_and_response_count_toward_the_request_share() {
    let members = "async send(url, size) { return (await (await fetch(url, { method: 'POST', body: 'a'.repeat(size) })).text()).length > size; }";
    let (host, url) = (start_class(members), start_echo_server());
    let other_requests = host.memory.charge_bytes(host.memory.get_unreserved_bytes() - (3 << 20));
    for (size, expected) in [(4 << 20, "the request was not sent"), (2 << 20, "the response was dropped")] {
        let error = host.call_method("Test", "a", "send", json!([url, size])).await.unwrap_err();
        assert_contains(&error.message, expected);
        assert_contains(&error.message, "node.memory_mib");
    }
    assert_eq!(host.call_method("Test", "a", "send", json!([url, 1 << 20])).await.unwrap(), true);
    drop(other_requests);
    assert_eq!(host.call_method("Test", "a", "send", json!([url, 4 << 20])).await.unwrap(), true);
}

/// Returns the URL of a server whose responses never end, and the number of its open connections.
fn start_endless_server() -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, open_count) =
        (format!("http://{}", listener.local_addr().unwrap()), Arc::<AtomicUsize>::default());
    let counter = open_count.clone();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let counter = counter.clone();
            counter.fetch_add(1, Relaxed);
            std::thread::spawn(move || {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                _ = stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n");
                while stream.write_all(&[b'x'; 16 << 10]).is_ok() {}
                counter.fetch_sub(1, Relaxed);
            });
        }
    });
    (url, open_count)
}

/// The timeout of these tests' responses exceeds that of the wait, so it closes none of them.
fn start_host_without_fetch_timeout(members: &str) -> TestHost {
    let config = JavaScriptConfig { fetch_timeout_ms: 3_600_000, ..JavaScriptConfig::default() };
    TestHost::start(load_class(members, &config))
}

async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn responses_that_are_dropped_unread_are_closed_without_heap_growth() {
    let host = start_host_without_fetch_timeout(
        "static fares = Array.from({ length: 100_000 }, (_, id) => ({ id }));
        async send(url) { const response = await fetch(url); response.cycle = response; return response.ok; }",
    );
    let (url, open_count) = start_endless_server();
    for _ in 0..60 {
        assert_eq!(host.call_method("Test", "a", "send", json!([url])).await.unwrap(), true);
    }
    wait_until("at most 20 connections are open", || open_count.load(Relaxed) <= 20).await;
}

#[tokio::test]
async fn an_unread_response_is_charged_and_is_dropped_while_the_request_share_is_full() {
    let host = start_host_without_fetch_timeout(
        "async send(url) { this.response = await fetch(url); }
        read() { return this.response.text().catch((error) => error.overloaded); }",
    );
    let (url, open_count) = start_endless_server();
    host.call_method("Test", "a", "send", json!([url])).await.unwrap();
    wait_until("the buffers are charged", || host.memory.get_used_bytes() >= 256 << 10).await;
    let other_requests = host.memory.charge_bytes(host.memory.get_unreserved_bytes());
    wait_until("the connection is closed", || open_count.load(Relaxed) == 0).await;
    drop(other_requests);
    assert_eq!(call_method(&host, "a", "read").await.unwrap(), true);
}

#[tokio::test]
async fn fetch_is_refused_while_its_share_of_the_file_descriptors_is_in_use() {
    let host = start_class(
        "send(url) { return fetch(url).then(({ status }) => status, (error) => error.overloaded); }",
    );
    let arguments = json!([start_echo_server()]);
    // The budget reads the limit at its first use, and a high one would take long to exhaust.
    setrlimit(Resource::Nofile, Rlimit { current: Some(1024), ..getrlimit(Resource::Nofile) }).unwrap();
    let permits = Vec::from_iter(std::iter::from_fn(|| DESCRIPTOR_BUDGET.try_admit_fetch(false)));
    assert_eq!(host.call_method("Test", "a", "send", arguments.clone()).await.unwrap(), true);
    drop(permits);
    assert_eq!(host.call_method("Test", "a", "send", arguments).await.unwrap(), 200);
}

#[tokio::test]
async fn a_finished_wait_leaves_no_listener_on_its_signal() {
    let host = start_class(
        "async wait() {
          const { signal } = new AbortController(), listeners = new Set();
          signal.addEventListener = (type, listener) => listeners.add(listener);
          signal.removeEventListener = (type, listener) => listeners.delete(listener);
          const wait = scheduler.wait(1, { signal }), pendingCount = listeners.size;
          await wait;
          return [pendingCount, listeners.size];
        }",
    );
    assert_eq!(call_method(&host, "a", "wait").await.unwrap(), json!([1, 0]));
}
