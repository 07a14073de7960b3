# A slow reader on another node lost its stream

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** Messages behind a burst that took a handler two minutes were discarded on an open socket. A body that was read at less than 1 MiB in two minutes failed.
- **Cause:** Only the read of a batch renewed the stream's lease, and it follows the last chunk of the previous batch.
- **Fix:** The message `Renew` (protocol 5) extends the lease: for a socket while it is open, and for a body while chunks are read.
- **Test:** `a_reader_that_needs_longer_than_the_lease_for_a_batch_gets_every_chunk`.
