# A forwarded export was truncated when its owner shut down

- **Found by:** a model that tested shutdowns and had not written the code.
- **Symptom:** A slow download through another node ended before its Content-Length after SIGTERM to the owner.
- **Cause:** The owner exits once its response is in the socket buffers. The forwarding node then saw a failed owner, and discarded the buffered data.
- **Fix:** After the owner has failed, a forwarded body ends only when no data arrives for 2 s. A paused owner thus holds a body 2 s longer.
- **Test:** the tests in crates/api/src/owner_proxy/response_body.rs; the case `forwarded_export_is_cut_at_shutdown`.
