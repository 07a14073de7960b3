# `fetch` did not keep header values outside ASCII

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A request header `José` was refused, and a Latin-1 byte of a response header became U+FFFD.
- **Cause:** Values were converted as ASCII on sending, and as UTF-8 with replacement on receiving.
- **Fix:** Requests send UTF-8. A response value that is not UTF-8 is read as Latin-1.
- **Test:** `header_value_is_sent_as_utf8` and `response_header_is_read_as_utf8_or_latin1` in crates/javascript/tests/javascript/fetch.rs.
