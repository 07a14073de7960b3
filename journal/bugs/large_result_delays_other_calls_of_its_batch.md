# A call waits for the download of a large result in its batch

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** On a link of 32 Mbit/s, a write timed out behind another entity's result of 24 MB.
- **Cause:** A batch's lines share one stream, and each was written whole.
- **Fix:** With `Pindb-Line-Parts`, which the clients send, a long line leaves in parts as fast as the client reads, and other lines pass it. Repeating the large call alone was rejected, since it would run twice and after its entity's later calls.
- **Cost:** A long line is copied once more on the node and in the client. A batch without a chunk of over 64 KiB takes the former path over HTTP/2.
- **Test:** `an_answer_passes_a_long_line_that_is_in_parts`, `every_line_arrives_once_and_a_short_one_waits_for_no_part`, and "a line is joined from its parts, and other lines pass it" in clients/conformance.
