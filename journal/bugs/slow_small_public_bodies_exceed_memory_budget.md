# Slow small bodies of visitors exceeded the memory budget

- **Found by:** a model that tested the public listener and had not written it.
- **Symptom:** 345 KB of bodies in segments of one byte took a node past 1.5 GiB, with nothing charged.
- **Cause:** Each collected frame kept a read buffer of 8 KiB allocated. The chunks of streamed bodies, of `fetch` responses and of forwarded bodies did the
  same.
- **Fix:** Small chunks are copied. An incomplete small body is charged to the public part of the request share, and so is the window of a streamed HTTP/2 body.
- **Test:** `each_kind_of_traffic_stays_within_the_memory_budget` in tests/end_to_end/memory_budget.rs.
