# A WebSocket between nodes skipped a message before its close

- **Found by:** a model that tested the Worker and had not written it.
- **Symptom:** A client got messages 1 to 72 and 74 to 80 when a handler threw or the client closed. On a direct socket, the echo of a client's close frame also dropped the replies that were not yet sent.
- **Cause:** The end of one direction of a bridge cancelled the other, which held a message. The listener kept the frames after a close frame only if the entity closed the socket too.
- **Fix:** Each direction runs to its own end, and the listener sends the output until it ends. See [the decision](../stream-endings.md).
- **Test:** `the_end_of_one_direction_drops_no_message_of_the_other`; `tests/applications/worker-streams.test.ts`: "the replies to a client's messages precede the echo of its close frame".
