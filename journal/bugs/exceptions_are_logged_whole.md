# Exceptions were logged whole

- **Found by:** a model that tested pindb and had not written it.
- **Symptom:** Large uncaught exceptions wrote 105 MB of log in 8 s.
- **Cause:** Only `console` had a limit, and a dozen other statements log an application's error.
- **Fix:** The log's writer removes the middle of a text line or a JSON field of over 32 KiB, and `pindb logs` keeps 16 KiB of a message.
- **Test:** src/logging/line_limit.rs, and `a_visitor_can_neither_exceed_the_header_limit_nor_log_a_whole_exception` in tests/end_to_end/memory_budget.rs.
