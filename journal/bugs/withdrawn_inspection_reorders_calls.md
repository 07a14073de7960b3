# A withdrawn inspection let a call overtake earlier ones

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** An entity was inspected during a long turn. The next call of a connection then ran before its earlier, deferred calls.
- **Cause:** The inspection moved to the front of the inbox and set `Inbox::interruption`, which skips the deferred jobs. When a snapshot had answered it, the job was removed but the mark stayed. A withdrawn deletion could likewise go on stopping turns.
- **Fix:** `Inbox::pop_job` is the only way to remove the first job, and clears the mark. The mark is read and the job taken under one lock.
- **Test:** `a_withdrawn_inspection_lets_no_call_overtake_deferred_ones` in crates/javascript/tests/javascript/call_order.rs.
