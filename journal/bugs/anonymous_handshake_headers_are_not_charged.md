# The headers of anonymous HTTP/2 requests were not charged

- **Found by:** a model that reviewed WebSockets over HTTP/2 and had not written them.
- **Symptom:** 12,000 extended CONNECT requests with 48 KB of headers raised a node by 73 MiB, although their budget is 8 MiB.
- **Cause:** Each was charged 4 KiB, but its HTTP/1.1 connection in memory copies the headers, which HPACK had compressed to a few bytes.
- **Fix:** An anonymous or refused stream is also charged its decompressed head, and a handshake three times that and two buffers.
- **Test:** `anonymous_http2_handshakes_are_charged_for_their_headers`.
