# A call of the same turn ran inside a block

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** Two calls awaited one promise. The read and write of the second ran inside the `blockConcurrencyWhile` callback of the first, which overwrote them.
- **Cause:** A block holds back events, and the second call needed none.
- **Fix:** The callback starts once no other handler has a job left in the turn. Holding those jobs back instead would split their transaction (X1), and could put the block between a read and its write.
- **Limits:** A call that the callback itself wakes still runs in that turn, and a callback inside a savepoint does not wait.
- **Test:** `callback_starts_after_the_other_calls_of_its_turn`.
