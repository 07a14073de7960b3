# A large call waited 20 s for a paused node behind a load balancer

- **Found by:** the model that fixed [the same wait without a load balancer](large_body_waits_for_paused_node.md).
- **Symptom:** Through a TCP load balancer, a call of an 11 s method with a 1 MB body waited 20 s for a paused node, and timed out.
  This was a regression from 0.3.0.
- **Cause:** A new connection reaches another node, so its handshake says nothing about the silent one.
- **Fix:** The TypeScript and Python clients write a ping before a connection's only upload, and end the upload's time if nothing arrives
  for 4 s. The Rust client sends one before each body, and ends
  the time after 3 s without an answer to a ping that no body precedes. A prompt answer to a later ping shows that the body has arrived.
- **Cost:** At most 17 bytes each way per body. The copy starts after 3 to 4 s, as a small call's does. A link that stalls
  for that long causes a needless copy.
- **Rejected:** [A ping after every 32 KiB](progress_pings_stall_upload.md). Writing pings into h2's output. It logs a warning for each answer that it does not expect.
- **Replaced:** Pings could not cover an HTTP proxy, HTTP/1.1 or a pause during the upload. [One rule for copies](../client-copies.md) uses only a timeout there.
- **Test:** The three tests that start with `behind`, in clients/conformance/copies.test.ts.
