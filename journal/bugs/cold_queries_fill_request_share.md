# Queries that waited for pages filled the request share

- **Found by:** a model that tested the memory budget and had not written it.
- **Symptom:** After a failover, with the object store at 300 ms and `node.memory_mib=1536`, 22 to 42 of 160 scans got 429, and so could a write to a cached entity. It was a regression of [counting statements' memory](statements_and_read_buffers_are_not_counted.md).
- **Cause:** A statement that had read 128 KiB of pages charged 2 MiB, although it held only its connection's page cache of at most 1 MiB.
- **Fix:** The first 256 pages that a statement reads are not charged, and the rest is charged in steps of 64 KiB. Small steps alone would still charge 1 MiB for each of 384 waiting scans.
- **Test:** `a_statement_cannot_exceed_its_memory_limit` in crates/storage/tests/statement_memory.rs.
- **Cost:** A statement that reads 256 pages can hold 1.25 MiB outside the request share.
