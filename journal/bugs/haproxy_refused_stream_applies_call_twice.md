# A call was applied twice behind HAProxy

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** `pindb call` stored two rows when a forwarding node died.
- **Cause:** HAProxy sends REFUSED_STREAM for a request that it has forwarded, and the clients counted that as not sent.
- **Fix:** Any reset stream is `unknown`, and reqwest's own retries are off. An unkeyed request that was really refused now fails
  and is not repeated.
- **Test:** `a_refused_stream_counts_as_sent` and its Python and TypeScript forms; the case
  `haproxy_refused_stream_applies_call_twice`.
