# A Hrana response took 200 times the size of its table

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** One `SELECT *` of 3 MB took 700 MiB on the receiving node. Columns did not count toward the response limit.
- **Cause:** The node built a JSON tree of about 800 bytes for each value. The owner counted only values, and reserved nothing.
- **Fix:** The rows stay in the owner's encoding, and become JSON in chunks of 64 KiB as the client reads. Refusing was no option there,
  since the pipeline may have committed. The owner reserves values, columns and error messages as it produces them.
- **Test:** `large_result_is_encoded_in_chunks_and_charged_until_its_end` in crates/api/src/routes/hrana/responses.rs;
  `column_names_count_toward_the_response_limit` in crates/runtime/tests/runtime/memory_limits.rs; the case `hrana_response_exceeds_memory_budget`.
