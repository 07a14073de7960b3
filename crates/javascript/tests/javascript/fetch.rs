//! The bytes that `fetch` sends.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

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
            (&stream)
                .write_all(&[head.as_bytes(), b"x-user: Zo\xeb\r\n\r\n", request.as_bytes()].concat())
                .unwrap();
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
