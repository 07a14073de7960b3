# A large call waited 20 s for a paused node behind a load balancer

- **Found by:** the model that fixed [the same wait without a load balancer](large_body_waits_for_paused_node.md).
- **Symptom:** Through a TCP load balancer, a call of an 11 s method with a 1 MB body waited 20 s for a paused node, and timed out.
  This was a regression from 0.3.0.
- **Cause:** A new connection reaches another node, so its handshake says nothing about the silent one.
- **Fix:** The TypeScript and Python clients write a ping after every 32 KiB of bodies. The answers show an upload's progress through any
  buffers, so 4 s without one ends the upload's time. They do not make the connection responsive: new requests would then queue
  behind the upload. h2 allows one ping at a time and cannot place it inside a body. So the Rust client sends one before each body, and ends
  the time after 3 s without an answer to a ping that no body precedes. A prompt answer to a later ping shows that the body has arrived.
- **Cost:** 17 bytes each way per 32 KiB, or per body in Rust. The copy starts after 3 to 4 s, as a small call's does. A link that stalls
  for that long causes a needless copy.
- **Rejected:** Writing pings into h2's output. It logs a warning for each answer that it does not expect.
- **Still open:** An HTTP proxy answers pings itself, and HTTP/1.1 has none. The Rust client also waits if the node pauses during the upload.
  Treating the answer to a body's last ping as the end of its upload would cover HTTP/2 proxies, unless the slow link is behind the proxy. It was not tried.
- **Test:** `a_large_body_is_copied_from_a_paused_node_behind_a_load_balancer` and `a_slow_upload_without_window_updates_is_not_copied`, in
  all three clients. The Rust client's `a_large_body_is_copied_from_a_paused_node_behind_an_http_proxy` is an expected failure.
