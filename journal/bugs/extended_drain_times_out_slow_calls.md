# A drain beside overlapping long calls times out slow methods (open)

- **Found by:** a model that tested postponed moves and had not written them.
- **Symptom:** Long polls of 20 s without a key overlapped during a drain. A method of 700 ms with a timeout of 10 s got 503 `no_owner`; in 0.3.0 it waited for 5 s.
- **Cause:** The drain [waits 15 s for calls that cannot be repeated](planned_move_ends_long_call.md), and admits only short methods meanwhile. It cannot know how long a call will take.
- **Fix:** None. A wait of 5 s would end calls of 5 to 15 s with a part of their writes committed, which is worse than a refusal without an effect. Keyed or read-only long polls do not extend the drain.
- **Test:** `a_drain_that_ends_its_calls_takes_one_drain_timeout`, an expected failure.
