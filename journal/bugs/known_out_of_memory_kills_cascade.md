# One alarm exhausted each successor's memory

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** An alarm that parsed 80 MB with `URLSearchParams` took 3.6 GB. Under a memory limit it killed 4 of 7 nodes, and a killed node records no crash.
- **Cause:** Host functions built values outside the JavaScript heap that were many times as large as their input: query pairs, percent-encoded
  and decoded text, escaped JSON, and copies of one string that many headers or tags shared.
- **Fix:** Query pairs go into the heap one by one. The other values are measured first, and throw a `RangeError` past their limit. A kill
  is still not counted as a crash, because that would quarantine unrelated entities after a power loss.
- **Test:** `host_functions_allocate_little_outside_the_heap` in crates/javascript/tests/javascript/limits.rs; the case `known_out_of_memory_kills_cascade`.
