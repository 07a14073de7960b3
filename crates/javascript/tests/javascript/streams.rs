//! Streamed bodies under the rules for transactions and instances.

use std::time::Duration;

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{ErrorCode, Outcome};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

const LAST_CHUNK: &str = "\r\n0\r\n\r\n";
const STREAMED_HEAD: &str = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";

/// `send(n)` writes the row `n`, and puts `<n>` into the body of a request that has already started.
const UPLOAD_MEMBERS: &str = "
    async upload(url, steps) {
      let controller;
      const body = new ReadableStream({ start: (value) => (controller = value) });
      const response = fetch(url, { method: 'POST', body });
      response.catch(() => {});
      await this.ctx.storage.sync();
      for (const [index, step] of steps.entries()) {
        if (step === 'send') { this.append(index); controller.enqueue(new TextEncoder().encode(`<${index}>`)); }
        if (step === 'job') await null;
        if (step === 'wait') await scheduler.wait(1);
        if (step === 'sync') await this.ctx.storage.sync();
        if (step === 'throw') { this.append(index); controller.close(); for (let i = 0; i < 50; i++) await null; throw new Error('failure'); }
      }
      controller.close();
      return (await response).status;
    }";

async fn start_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// Appends to `received` until that ends with `suffix`. Returns false if the connection closes first.
async fn read_until(connection: &mut TcpStream, received: &mut String, suffix: &str) -> bool {
    while !received.ends_with(suffix) {
        let Ok(byte) = connection.read_u8().await else { return false };
        received.push(byte.into());
    }
    true
}

/// Accepts a request without a body, and sends `response`.
async fn answer_request(listener: &TcpListener, response: &str) -> TcpStream {
    let mut connection = listener.accept().await.unwrap().0;
    assert!(read_until(&mut connection, &mut String::new(), "\r\n\r\n").await);
    connection.write_all(response.as_bytes()).await.unwrap();
    connection
}

/// Returns the numbers in a request's body, and whether the body is complete.
async fn receive_upload(listener: TcpListener) -> (Vec<u64>, bool) {
    let (mut connection, mut received) = (listener.accept().await.unwrap().0, String::new());
    let is_complete = read_until(&mut connection, &mut received, LAST_CHUNK).await;
    _ = connection.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await;
    let numbers = received.split('<').skip(1).map(|rest| rest.split('>').next().unwrap().parse().unwrap());
    (numbers.collect(), is_complete)
}

#[tokio::test]
async fn receiver_gets_only_committed_chunks_and_an_end_only_after_all() {
    let mut failure_count = 0;
    for kind in InstanceKind::ENTITIES {
        for seed in 0..25 {
            let mut random = StdRng::seed_from_u64(seed);
            let choices = ["send", "send", "send", "job", "wait", "sync"];
            let mut steps: Vec<_> = (0..8).map(|_| choices[random.random_range(0..choices.len())]).collect();
            let fails = random.random_bool(0.6);
            steps.extend(fails.then_some("throw"));
            let (host, (listener, url)) = (kind.start_host(UPLOAD_MEMBERS), start_listener().await);
            let receiver = tokio::spawn(receive_upload(listener));
            let result = host.call_method("Test", "a", "upload", json!([url, steps])).await;
            // A request whose body fails at once may never connect.
            drop(TcpStream::connect(url.trim_start_matches("http://")).await);
            let (numbers, is_complete) = receiver.await.unwrap();
            let rows: Vec<u64> = serde_json::from_value(read_log(&host).await).unwrap();
            let context = format!("{kind:?} {steps:?}: received {numbers:?}, stored {rows:?}");
            assert_eq!((result.is_err(), is_complete), (fails, !fails), "{context}");
            assert!(rows.starts_with(&numbers) && (fails || rows == numbers), "{context}");
            failure_count += usize::from(fails);
        }
    }
    assert!((10..65).contains(&failure_count));
}

/// Returns whether a chunk arrives within `timeout` while the write before it is unconfirmed.
async fn is_chunk_sent_early(start_host: fn(&str) -> TestHost, timeout: Duration) -> bool {
    let members = "
        async upload(url) {
          const { readable, writable } = new IdentityTransformStream();
          const [response, writer] = [fetch(url, { method: 'POST', body: readable }), writable.getWriter()];
          await writer.write('<1>');
          await (await response).body.getReader().read();
          this.append(2);
          await writer.write('<2>');
          await writer.close();
        }";
    let (host, (listener, url)) = (start_host(members), start_listener().await);
    let (result, is_early) = tokio::join!(host.call_method("Test", "a", "upload", json!([url])), async {
        let (mut connection, mut received) = (listener.accept().await.unwrap().0, String::new());
        assert!(read_until(&mut connection, &mut received, "<1>\r\n").await);
        host.log.set_paused(true);
        connection.write_all(format!("{STREAMED_HEAD}1\r\nx\r\n").as_bytes()).await.unwrap();
        while host.log.get_unconfirmed_count() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let is_early = tokio::time::timeout(timeout, connection.peek(&mut [0])).await.is_ok();
        host.log.set_paused(false);
        assert!(read_until(&mut connection, &mut received, "<2>").await);
        is_early
    });
    result.unwrap();
    is_early
}

#[tokio::test]
async fn chunk_waits_until_the_preceding_write_is_durable() {
    assert!(!is_chunk_sent_early(start_class, Duration::from_millis(100)).await);
}

#[cfg(feature = "mutations")]
#[tokio::test]
async fn chunk_that_skips_the_output_gate_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::SendUnconfirmedChunks));
    // A mutation applies to one thread, on which a simulated host runs its turns.
    let start_host = |members: &str| {
        TestHost::start_simulated(load_class(members, &JavaScriptConfig::default()), Default::default())
    };
    assert!(is_chunk_sent_early(start_host, Duration::from_secs(60)).await);
}

#[tokio::test]
async fn reading_ends_the_turn_only_if_the_body_is_streamed() {
    let members = "async read(url) { const response = await fetch(url); this.append(1); await response.text(); throw new Error(); }";
    let responses = [
        ("HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\nx".to_owned(), json!([])),
        (format!("{STREAMED_HEAD}1\r\nx{LAST_CHUNK}"), json!([1])),
    ];
    for (response, expected_rows) in responses {
        let (host, (listener, url)) = (start_class(members), start_listener().await);
        let call = host.call_method("Test", "a", "read", json!([url]));
        let (result, _connection) = tokio::join!(call, answer_request(&listener, &response));
        assert_eq!(result.unwrap_err().code, ErrorCode::ApplicationError);
        assert_eq!(read_log(&host).await, expected_rows);
    }
}

#[tokio::test]
async fn callbacks_of_a_stream_are_code_of_the_call() {
    let members = "
        async write() {
          const sink = new WritableStream({ write: (value) => this.append(value) });
          await ReadableStream.from([1, 2]).pipeThrough(new TransformStream()).pipeTo(sink);
        }
        async fail() { await this.write(); throw new Error(); }";
    for kind in InstanceKind::ENTITIES {
        let host = kind.start_host(members);
        let failure = get_failure(&call_method(&host, "a", "fail").await);
        assert_eq!(failure, Some((ErrorCode::ApplicationError, Outcome::NotApplied)));
        assert_eq!(call_read_only(&host, "a", "write").await.unwrap_err().code, ErrorCode::Forbidden);
        assert_eq!(read_log(&host).await, json!([]));
        call_method(&host, "a", "write").await.unwrap();
        assert_eq!(read_log(&host).await, json!([1, 2]));
    }
}

#[tokio::test]
async fn end_of_the_instance_closes_a_response_that_is_being_read() {
    let members = "async read(url) { (await fetch(url)).text(); await scheduler.wait(1); this.append(1); throw new Error(); }";
    for kind in InstanceKind::ENTITIES {
        let (host, (listener, url)) = (kind.start_host(members), start_listener().await);
        let call = host.call_method("Test", "a", "read", json!([url]));
        let (result, mut connection) = tokio::join!(call, answer_request(&listener, STREAMED_HEAD));
        result.unwrap_err();
        // The timeout of the response is 60 s.
        tokio::time::timeout(Duration::from_secs(30), connection.read_u8()).await.unwrap().unwrap_err();
    }
}

#[tokio::test]
async fn limits_name_their_settings() {
    let members = "async read(url) { return (await fetch(url)).text(); }";
    let large_response = format!("{STREAMED_HEAD}100001\r\n{}\r\n", "x".repeat(0x100001));
    for (response, fetch_timeout_ms, expected) in [
        (&*large_response, 60_000, "javascript.max_fetch_response_mib = 1"),
        (STREAMED_HEAD, 200, "javascript.fetch_timeout_ms = 200"),
    ] {
        let config = JavaScriptConfig { fetch_timeout_ms, max_fetch_response_mib: 1, ..Default::default() };
        let (host, (listener, url)) = (TestHost::start(load_class(members, &config)), start_listener().await);
        let response = response.to_owned();
        let _server = tokio::spawn(async move { answer_request(&listener, &response).await });
        assert_contains(
            &host.call_method("Test", "a", "read", json!([url])).await.unwrap_err().message,
            expected,
        );
    }
}
