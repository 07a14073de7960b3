# A probe sent every copy to the paused node

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Behind nginx over HTTP/1.1, a call timed out although one of two nodes was healthy.
- **Cause:** A probe preceded each copy, and took the healthy node's turn or held back all calls.
- **Fix:** All three clients probe after a timeout only if another node is usable.
- **Test:** `no_probe_precedes_a_copy_to_the_only_url` in Python and TypeScript, `further_copies_cancel_no_running_one_and_send_no_probe_to_the_only_url` in Rust; the case `health_probe_pins_copies_to_paused_node`.
