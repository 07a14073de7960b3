//! The state of WebSockets as a part of transactions, and the events of an unfinished handshake.

use std::time::Duration;

use pindb_protocol::EntityKey;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{ErrorCode, WebSocketFrame, WebSocketInput, WebSocketMessage, WebSocketOutput};
use serde_json::json;

use crate::support::*;

/// `fetch` returns after a call of `finishHandshake`. Each `…AndFail` method applies `change` without a commit.
fn start_room(kind: InstanceKind, change: &str) -> TestHost {
    kind.start_host(&format!(
        "async fetch() {{
           const [client, server] = Object.values(new WebSocketPair());
           this.ctx.acceptWebSocket(server);
           server.serializeAttachment('committed');
           while (!globalThis.isJoined) await scheduler.wait(1);
           return new Response(null, {{ status: 101, webSocket: client }});
         }}
         async waitForSocket() {{ while (this.ctx.getWebSockets().length === 0) await scheduler.wait(1); }}
         finishHandshake() {{ globalThis.isJoined = true; }}
         startTimer() {{ setTimeout(() => {{}}, 1e6); }}
         change() {{ const [socket] = this.ctx.getWebSockets(); {change}; }}
         changeAndFail() {{ this.change(); throw new Error('failure'); }}
         changeInSavepoint() {{ try {{ this.ctx.storage.transactionSync(() => this.changeAndFail()); }} catch {{}} }}
         changeWithLargeResult() {{ this.change(); return 'x'.repeat(33 << 20); }}
         webSocketMessage(socket) {{ socket.send(socket.deserializeAttachment()); }}
         webSocketClose(socket, code) {{ this.append(code); }}"
    ))
}

async fn open_socket(host: &TestHost) -> (WebSocketInput, WebSocketOutput) {
    host.runtime.open_web_socket(&EntityKey::new("Test", "a").unwrap(), "/".into(), Vec::new()).await.unwrap()
}

async fn attempt_changes(host: &TestHost) {
    assert_contains(&call_method(host, "a", "changeAndFail").await.unwrap_err().message, "failure");
    call_method(host, "a", "changeInSavepoint").await.unwrap();
    assert_eq!(call_read_only(host, "a", "change").await.unwrap_err().code, ErrorCode::Forbidden);
    assert_eq!(call_method(host, "a", "changeWithLargeResult").await.unwrap_err().code, ErrorCode::TooLarge);
}

#[tokio::test]
async fn change_of_a_socket_that_does_not_commit_has_no_effect() {
    for change in ["socket.send('lost')", "socket.close()", "socket.serializeAttachment('lost')"] {
        // A rollback ends a shared instance, and with it an unfinished handshake.
        let (shared, per_call) = (InstanceKind::Shared, InstanceKind::DeclaredPerCall);
        for (kind, state) in [
            (per_call, "joining"),
            (per_call, "busy"),
            (per_call, "idle"),
            (shared, "busy"),
            (shared, "idle"),
        ] {
            let host = start_room(kind, change);
            let ((input, mut output), ()) = tokio::join!(open_socket(&host), async {
                call_method(&host, "a", "waitForSocket").await.unwrap();
                if state == "joining" {
                    attempt_changes(&host).await;
                }
                call_method(&host, "a", "finishHandshake").await.unwrap();
            });
            if state == "busy" {
                call_method(&host, "a", "startTimer").await.unwrap();
            }
            attempt_changes(&host).await;
            input.deliver_message(WebSocketMessage::Text(String::new())).await.unwrap();
            output.close();
            let expected = WebSocketFrame::Message(WebSocketMessage::Text("committed".into()));
            assert_eq!(output.receive_frame().await, expected, "{kind:?}, {state}: {change}");
        }
    }
}

#[tokio::test]
async fn socket_that_breaks_during_its_handshake_gets_its_close_event() {
    let host = start_room(InstanceKind::Shared, "");
    tokio::select! {
        _ = open_socket(&host) => panic!("the handshake ended early"),
        result = call_method(&host, "a", "waitForSocket") => drop(result.unwrap()),
    }
    call_method(&host, "a", "finishHandshake").await.unwrap();
    let wait_for_close =
        async { while call_method(&host, "a", "readLog").await.unwrap() != json!([1006]) {} };
    tokio::time::timeout(Duration::from_secs(30), wait_for_close).await.unwrap();
}

#[tokio::test]
async fn deploy_and_move_wait_for_handlers_whose_events_are_answered() {
    use pindb_protocol::PartitionHost;
    for (accept, handler) in [
        ("this.ctx.acceptWebSocket(server)", "return this.reply(socket)"),
        ("this.ctx.acceptWebSocket(server)", "this.ctx.waitUntil(this.reply(socket))"),
        ("server.accept(); server.addEventListener('message', () => this.reply(server))", ""),
    ] {
        for is_moved in [false, true] {
            let members = format!(
                "fetch() {{
                   const [client, server] = Object.values(new WebSocketPair());
                   {accept};
                   setInterval(() => {{}}, 1e6);
                   return new Response(null, {{ status: 101, webSocket: client }});
                 }}
                 async reply(socket) {{ await scheduler.wait(200); this.append(1); socket.send('done'); }}
                 webSocketMessage(socket) {{ {handler}; }}"
            );
            let (host, application) =
                (start_durable_object(&members), load_class(&members, &Default::default()));
            let (input, mut output) = open_socket(&host).await;
            input.deliver_message(WebSocketMessage::Text(String::new())).await.unwrap();
            if is_moved {
                host.runtime.close_partition(pindb_runtime::testing::TEST_PARTITION).await.unwrap();
            } else {
                host.runtime.set_application(application);
                assert_eq!(
                    call_method(&host, "a", "readLog").await.unwrap(),
                    json!([1]),
                    "{accept}: {handler}"
                );
            }
            assert_eq!(
                output.receive_frame().await,
                WebSocketFrame::Message(WebSocketMessage::Text("done".into()))
            );
        }
    }
}

#[tokio::test]
async fn deploy_does_not_wait_for_a_loop_that_the_constructor_starts() {
    for statement in [
        "startLoop()",
        "ctx.blockConcurrencyWhile(async () => startLoop())",
        "ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); startLoop(); })",
        "ctx.blockConcurrencyWhile(async () => {}).then(startLoop)",
    ] {
        let members = format!(
            "constructor(ctx, env) {{
               super(ctx, env);
               const startLoop = () => ctx.waitUntil(this.runLoop());
               {statement};
             }}
             async runLoop() {{ for (;;) await scheduler.wait(100); }}"
        );
        let (host, application) = (start_durable_object(&members), load_class(&members, &Default::default()));
        call_method(&host, "a", "readLog").await.unwrap();
        host.runtime.set_application(application);
        let timeout_ms = pindb_runtime::HostConfig::default().deploy_drain_timeout_ms - 1000;
        let call = call_method(&host, "a", "readLog");
        let result = tokio::time::timeout(std::time::Duration::from_millis(timeout_ms), call).await;
        result.expect(statement).unwrap();
    }
}

#[tokio::test]
async fn rollback_of_a_handshake_lists_no_socket_and_ends_other_handshakes_on_a_shared_instance_only() {
    for kind in InstanceKind::ENTITIES {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS} async fetch(request) {{
               const isRefused = request.url.endsWith('/refused');
               if (!isRefused) {{ this.append('started'); await this.waitForRelease(); }}
               const [client, server] = Object.values(new WebSocketPair());
               this.ctx.acceptWebSocket(server);
               server.serializeAttachment('member');
               if (isRefused) throw new Error('refused');
               return new Response(null, {{ status: 101, webSocket: client }});
             }}
             finishHandshake() {{ this.release(); return this.ctx.getWebSockets().length; }}"
        ));
        let key = EntityKey::new("Test", "a").unwrap();
        let (socket, ()) = tokio::join!(host.runtime.open_web_socket(&key, "/".into(), Vec::new()), async {
            wait_for_log(&host, 1).await;
            assert!(host.runtime.open_web_socket(&key, "/refused".into(), Vec::new()).await.is_err());
            assert_eq!(call_method(&host, "a", "finishHandshake").await.unwrap(), 0, "{kind:?}");
        });
        assert_eq!(socket.is_err(), kind.is_shared(), "{kind:?}");
    }
}

#[tokio::test]
async fn socket_that_another_call_accepts_is_listed_until_its_handshake_ends() {
    for (result, final_count) in [("{ status: 101, webSocket: client }", 1), ("{ status: 403 }", 0)] {
        let host = start_class(&format!(
            "server = Promise.withResolvers(); handshake = Promise.withResolvers();
             async fetch() {{
               const [client, server] = Object.values(new WebSocketPair());
               this.server.resolve(server);
               await this.handshake.promise;
               return new Response(null, {result});
             }}
             async acceptSocket() {{ this.ctx.acceptWebSocket(await this.server.promise); }}
             countSockets() {{ return this.ctx.getWebSockets().length; }}
             finishHandshake() {{ this.handshake.resolve(); return this.countAfterTimer(); }}
             async countAfterTimer() {{ await scheduler.wait(1); return this.countSockets(); }}"
        ));
        let key = EntityKey::new("Test", "a").unwrap();
        let (_socket, ()) = tokio::join!(host.runtime.open_web_socket(&key, "/".into(), Vec::new()), async {
            call_method(&host, "a", "acceptSocket").await.unwrap();
            assert_eq!(call_method(&host, "a", "countSockets").await.unwrap(), 1);
            assert_eq!(call_method(&host, "a", "finishHandshake").await.unwrap(), final_count);
        });
    }
}

#[tokio::test]
async fn socket_with_listeners_closes_with_its_instance() {
    for (statement, is_kept) in [
        ("", true),
        ("this.append(1)", false),
        ("this.sql.exec('INSERT INTO')", false),
        ("this.ctx.abort()", false),
    ] {
        let host = start_class(&format!(
            "fetch() {{
               const [client, server] = Object.values(new WebSocketPair());
               (this.socket = server).accept();
               return new Response(null, {{ status: 101, webSocket: client }});
             }}
             fail() {{ {statement}; throw new Error(); }}
             sendMessage() {{ this.socket?.send('text'); }}"
        ));
        let (_input, mut output) = open_socket(&host).await;
        call_method(&host, "a", "fail").await.unwrap_err();
        call_method(&host, "a", "sendMessage").await.unwrap();
        let expected = match is_kept {
            true => WebSocketFrame::Message(WebSocketMessage::Text("text".into())),
            false => WebSocketFrame::Close { code: 1012, reason: "the instance was replaced".into() },
        };
        let frame = tokio::time::timeout(Duration::from_secs(30), output.receive_frame()).await;
        assert_eq!(frame.expect(statement), expected, "{statement}");
    }
}
