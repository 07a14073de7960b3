# The TypeScript client reordered calls with multibyte text

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Of 30 calls with 300 Japanese characters each, the last ran first.
- **Cause:** A batch was limited to 16,384 UTF-16 code units instead of bytes, so it took several frames, and a shorter batch overtook it.
- **Fix:** A request counts its UTF-8 bytes once, and every limit uses that count.
- **Test:** "a new client's calls with multibyte text leave in order, in bounded batches" in the conformance suite, for all three clients.
