# Behind nginx, a libSQL query returned a part of its rows without an error

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A node was killed while it sent 600,000 rows. Python's `fetchall()` returned about 3,000 of them.
- **Cause:** Hrana responses above 64 KiB were streamed without a length, to bound their memory. nginx uses HTTP/1.0 by default, in which the end of the connection is then the end of the body.
- **Fix:** A response to HTTP/1.0 has a `Content-Length`. Cost: it is encoded twice. Exports, the only other streamed responses, already had one.
- **Test:** `large_hrana_responses_to_http_1_0_have_a_content_length` in tests/http_api.rs.
