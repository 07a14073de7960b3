# A cancelled copy in a batch still runs

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A slow read ran two or three more times after it had returned, and a write waited for up to 12 s.
- **Cause:** Its copy shared a batch with the copy of a long poll, and a batch is cancelled only as a whole.
- **Fix:** A copy has a request of its own, unless it goes to a new owner or is a write that leaves an unusable node. Sending those alone too raised a Python client's CPU time for 6,000 ownerless calls from 13 to 18 s. A call on a responsive owner is no longer copied at all.
- **Test:** "a copy is cancelled although its batch has an open call" in clients/conformance.
