# Statements' first 2 MiB and grown read buffers were outside the memory budget

- **Found by:** a model that read the code.
- **Symptom:** Each of up to 512 threads that wait for pages could hold 2 MiB. 2,400 idle HTTP/1.1 connections took 105 KiB each after one upload, where 32 KiB are counted.
- **Cause:** A statement's first grant was free. hyper doubles a read buffer whenever a read fills it.
- **Fix:** Only 128 KiB and [the connection's page cache](cold_queries_fill_request_share.md) are free. 16 statements at a time get 2 MiB more from a reserve, and the others from the request share. Beyond a sixteenth of the node's connections, a read never fills a buffer of 16 KiB.
  A head near 64 KiB still grows the buffer, which is a [known issue](../../docs/known-issues.md).
- **Test:** `a_statement_cannot_exceed_its_memory_limit` in crates/storage/tests/statement_memory.rs, and `only_the_first_connections_of_a_node_fill_a_large_read_buffer` in crates/api/src/http_server/connection.rs.
- **Cost:** While the request share is full, a seventeenth concurrent statement that needs more gets `overloaded`.
