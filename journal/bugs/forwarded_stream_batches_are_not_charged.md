# The reader of a stream between nodes held 1 MiB outside the memory budget

- **Found by:** a model that read the code.
- **Symptom:** Paused readers of one entity host took a node from 73 to 195 MiB with nothing charged. The source's own budget then refused further streams, so only several sources can exceed a budget.
- **Cause:** Only the source charged a batch, and the reader could not ask for a smaller one.
- **Fix:** The reader charges its batch. It asks for 64 KiB, unless the stream is busy and it can reserve 1 MiB. A cluster that is mixed with 0.5.0 only charges.
- **Test:** `paused_readers_hold_large_batches_only_within_their_budget` in crates/api/src/streams/tests.rs.
- **Cost:** A body of over 64 KiB takes one more round trip. While a quarter of the request share is in use, a stream advances by 64 KiB in each round trip.
